# A rollback lost the replaced model after full disks had stopped training

- **Found by:** independent testing of the first fix for rollbacks on full disks (serving). 0.3.0 has it too.
- **Symptom:** Failed writes had made all replicas of a stage unavailable. A rollback committed at once, they deleted the
  saved version, and the undo was refused.
- **Cause:** The ledger takes a stage without available replicas for one that has lost the saved version, and a replica
  counted as prepared after a failed write.
- **Fix:** A replica that holds the saved version is not prepared until it, or two other members, have written that
  checkpoint. The rollback then waits for disk space.
- **Open:** A further replica of that stage that lacks the saved version, and loads the target before it has downloaded
  that version, still completes the rollback alone. The ledger cannot tell unavailable holders from absent ones, and waiting
  for absent ones would block the rollback of a stage that has really lost the version.
- **Tests:** `rollback_waits_for_the_replaced_version_of_unavailable_replicas`, and the expected failure
  `known_issue_rollback_waits_for_full_disks_despite_a_stale_replica`, in `simulator/tests/scripted/deletions.rs`.
