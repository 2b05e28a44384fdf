# A rollback lost the replaced model after full disks had stopped training

- **Found by:** independent testing of the first fix for rollbacks on full disks (serving). 0.3.0 has it too.
- **Symptom:** Failed writes had made all replicas of a stage unavailable. A rollback committed at once, they deleted the
  saved version, and the undo was refused.
- **Cause:** The ledger takes a stage without available replicas for one that has lost the saved version, and a replica
  counted as prepared after a failed write.
- **Fix:** A replica that holds the saved version is not prepared until it, or two other members, have written that
  checkpoint. The rollback then waits for disk space.
- **Second fix:** A further replica that lacked the saved version still completed the rollback alone, because the ledger
  cannot tell unavailable holders from absent ones. The stage's report can, so the coordinator drops `CompleteRollback` while it
  lists a holder that has yet to write the checkpoint. No ledger rule changes.
- **Rejected:** Waiting for absent holders, which would block the rollback of a stage that has really lost the version.
- **Tests:** `rollback_waits_for_the_replaced_version_of_unavailable_replicas` and
  `rollback_waits_for_full_disks_despite_a_stale_replica`, in `simulator/tests/scripted/deletions.rs`.
