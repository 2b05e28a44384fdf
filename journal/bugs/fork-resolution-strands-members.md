# Restarted members never followed the resolution of their fork

**Found by** independent testing of 33e58c5 (recovery).

**Symptom.** Both sides of a partition recovered, and reported the fork once it had healed. After a restart of all nodes, the founders chose a
history. The other side stayed stopped and asked for another recovery.

**Cause.** A stopped node sent its notices only to the voters of its own ledger. The chosen side asked only the voters that its last recovery had
dropped, which were none. Without the restart, the survey had reached them over the remaining connections.

**Fix.** [Both sides poll](ended-generation-continues-after-partition.md) the members of stage 0. A node that a fork has stopped always counts as
having no coordinator. The first version went by the last contact, which a fork freezes, and left two of six newcomers running.

**Cost.** None beyond that of the polls.

**Test.** The scripted `forks::restarted_voter_of_a_fork_follows_the_recovery_of_the_other_history`. A test on real processes with six replicas a
stage and no newcomers also passed without the fix, and was dropped.
