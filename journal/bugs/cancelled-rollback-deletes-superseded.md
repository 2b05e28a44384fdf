# A cancelled rollback deleted the superseded checkpoint

- **Found by:** independent testing of 61933e7 (operator's tools, and a reading of the code).
- **Symptom:** A cancelled undo, or any cancelled rollback after further training, deleted the model that the previous
  rollback had replaced. So did a second rollback after a recovery.
- **Cause:** `begin_rollback` changed the target's kind and dropped the older superseded checkpoint, and a cancellation
  restored neither. After a recovery the saved version's checkpoint had too few holders, so its second copy counted as a
  new superseded version.
- **Fix:** Both changes happen in `complete_rollback`, and a cancellation drops the checkpoint that its rollback added.
  A second copy does not take the place of a trained version. A pending rollback needs one more snapshot on disk.
- **Test:** `cancelled_rollbacks_keep_the_superseded_checkpoint` in `ledger/src/checkpoints/tests/rollbacks.rs`,
  `second_copy_of_a_checkpoint_does_not_replace_the_superseded_one`, and `random_rollbacks_match_the_model`.
