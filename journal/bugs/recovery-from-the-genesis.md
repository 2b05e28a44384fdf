# Two wiped first voters passed a plain recovery from the genesis

**Found by** an independent tester of forks, on release 0.5.0.

**Symptom.** After a power loss, two first voters without directories started first. A recovery without `--accept-loss` began at step 0. The third
voter followed it, and the other six ended their generation.

**Cause.** An empty disk's answer counted toward the quorum that rules out later entries.

**Fix.** At most `f` answers of nodes that have lost their votes count. At the genesis, none counts whose node knows that the run has begun. If
the two have lost that knowledge too, the recovery passes, and the other nodes [halt with their data](recovery-replaces-history-without-proof.md).

| Rejected | Reason |
| --- | --- |
| Every recovery from the genesis needs `--accept-loss` | A run whose third first voter never starts would need it too. Founders would then sign the loss of a whole run where they now lose nothing |

**Cost.** More than `f` wiped validators need `--accept-loss`.

**Test.** `rival_histories::recovery_from_the_genesis_replaces_no_history`.
