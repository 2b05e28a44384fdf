# Restarted members never followed the resolution of their fork

**Found by** independent testing of 33e58c5 (recovery).

**Symptom.** Both sides of a partition recovered, and reported the fork once it had healed. After a restart of all nodes, the founders chose a
history. The other side stayed stopped and asked for another recovery.

**Cause.** A stopped node sent its notices only to the voters of its own ledger. The chosen side asked only the voters that its last recovery had
dropped, which were none. Without the restart, the survey had reached them over the remaining connections.

**Fix.** [Both sides poll](ended-generation-continues-after-partition.md) the members of stage 0. A node that a fork has stopped always counts as
having no coordinator. The first version went by the last contact, which a fork freezes, and left two of six newcomers running.

**Cost.** None beyond that of the polls.

**Test.** The scripted `forks::restarted_voter_of_a_fork_follows_the_recovery_of_the_other_history`, and for the frozen contact, which a restart hides,
`forks::follower_that_a_fork_has_stopped_polls_for_the_next_generation`. `forks::restarted_nodes_of_a_fork_follow_the_recovery_of_the_other_side` runs the
sequence on real processes, but has no newcomers and also passes without the fix.
