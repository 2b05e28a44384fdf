# A rival recovery made a member of the chosen history exit

**Found by** independent testing of c625012 (recovery). The [recovery proof](ended-generation-continues-after-partition.md) had introduced it.

**Symptom.** Both sides of a partition recovered while a newcomer of one side was down. It restarted, reached only the other side, and exited with 11
and the advice to use a new key. The founders then chose the history that named it.

**Cause.** A proof shows that the node's generation has ended, but not that the run continues the sender's history.

**Fix.** The node always promises, but exits only with evidence that its own side has not recovered: it still had a coordinator, a majority of its
voters is still in its generation, or the sender is live in its ledger and so has left that history.
A node that a fork has stopped also exits, because the later generation is the founders' choice.
Any other node keeps polling, and its first wait reason gives the condition for a new key.

**Cost.** A node whose admission is really lost can wait instead of exiting, if none of the members of stage 0 that it last ran with becomes a voter.

**Test.** The scripted `forks::member_that_has_missed_a_recovery_waits_for_it_after_the_proof_of_another`.
