# After a rollback, a checkpoint that had failed its check passed it

- **Found by:** an independent tester of clients' records.
- **Symptom:** A checkpoint with a loss of 7.9 became checked after a rollback to a later, healthy one. It could be published, and answered at the next divergence as the best one.
- **Cause:** A rollback forgot the step of the last spike, so the next healthy loss passed every earlier checkpoint, and ranked it by that loss.
- **Fix:** Losses pass no checkpoint before the rollback's target. This also holds for a stored run that has not trained since its rollback.
- **Cost:** None. A checkpoint that 0.5.0 has already passed in this way stays checked, because the ledger no longer shows which it was.
- **Test:** `checkpoint_that_has_failed_its_check_never_passes_after_a_rollback`.
