# Nodes that had halted on a fork accepted a recovery without `--accept-loss`

**Found by** an independent tester of forks, on release 0.5.0.

**Symptom.** All nodes halted on a fork, and the owners of one side stopped theirs. A plain recovery committed without a warning. The other side
followed on its return, and deleted a pinned checkpoint.

**Cause.** A report did not say that its node had halted, and a rival restart counted only if its generation exceeded the base's.

**Fix.** A report has `is_halted`, and a rival of the base's own generation is a possible loss. The returning side would now
[halt](recovery-replaces-history-without-proof.md) in any case.

**Cost.** Every fork needs `--accept-loss`, and so voids the unused invitations.

**Test.** `rival_histories::nodes_that_know_of_a_fork_refuse_a_plain_recovery`.
