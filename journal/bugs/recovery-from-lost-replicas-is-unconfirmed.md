# A recovery from the checkpoint of replicas that were found lost is not confirmed (open)

**Found by** independent testing of 1ece698 (recovery). It also occurs without the [deferral of recoveries](unconfirmed-recovery-replaces-healthy-run.md).

**Symptom.** A recovery from minorities deactivates the silent replicas, and its own holders are then lost. The silent replicas return with only a
checkpoint. A second recovery starts its generation, but is not confirmed within 58 s, and a rollback does not finish within 30 s.

**Likely cause,** not traced: those replicas stay inactive, so their stages have no witnesses and no available replica.

**Not fixed.** No fix was attempted. A recovery could activate the replicas that have answered it, as it does its voters.

**Test.** The expected failure `deferred_recovery::known_issue_recovery_from_a_checkpoint_of_lost_replicas_is_confirmed`.
