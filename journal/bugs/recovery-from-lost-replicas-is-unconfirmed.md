# A recovery from the checkpoint of replicas that were found lost is not confirmed

**Found by** independent testing of 1ece698 (recovery). It also occurs without the [deferral of recoveries](unconfirmed-recovery-replaces-healthy-run.md).

**Symptom.** A recovery from minorities deactivates the silent replicas, and its own holders are then lost. The silent replicas return with only a
checkpoint. A second recovery starts its generation, but is not confirmed within 58 s, and a rollback does not finish within 30 s.

**Cause.** The returned replicas were inactive, but still in the replica set. Their answers gave the stage a quorum, so the second recovery deactivated
nobody. The generation's first witness set has only active replicas, which were the lost ones, and retiring it needs its own quorum.

**Fix.** If no majority of a stage's witnesses answers, the recovery deactivates the silent replicas and activates those that have promised, unless they
are suspended or removed (`Survey::replace_lost_witnesses`). Only the first voter computes that ledger, so this needs no protocol version.

**Cost.** Those replicas regain access without a request. A stage without a quorum was already exempt from pacing.

**Test.** The scripted `deferred_recovery::recovery_from_a_checkpoint_of_lost_replicas_is_confirmed`, which also completes the rollback.
