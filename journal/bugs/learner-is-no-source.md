# A running holder was never used if it was no replica

**Found by:** Independent testing of 61933e7 (durability and operator tools).

**Symptom:** A member left with the saved version, the other replicas lost their disks, and it returned. The run said
that no replica held the step. The backup procedure ended the same way if the backup was a departed member's.

**Cause:** A returning member is a learner. It is promoted only with a majority of holders, and only replicas were
sources.

**Fix:** While a stage has no available replica, its vetted learners are sources; the ledger's digest verifies them. A
replica with an old disk gives up its base once such a learner has refused its successors and offered the saved version.
Changing the replica set in the rollback would have missed the first case.

**Test:** `holders::returning_learner_is_source_and_last_copy_for_empty_and_old_disks`,
`holders::stage_continues_from_checkpoint_of_departed_member`.
