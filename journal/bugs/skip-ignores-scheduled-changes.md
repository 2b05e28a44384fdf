# `--skip-steps` ignored scheduled changes

- **Found by:** independent testing of 61933e7 (reports).
- **Symptom:** With a change of dataset or batch size among the skipped steps, 15 of 20 skipped batches were trained on
  again.
- **Cause:** The skip multiplied its count by the batch size and mixture of the step after the checkpoint.
- **Fix:** It follows the schedule, step by step for the first 65,536 steps, so that a mixture's rounding is exact.
- **Test:** `skip_follows_the_scheduled_datasets_and_batch_sizes` in `ledger/src/checkpoints/tests/rollbacks.rs`.
