# A step without targets was reported with a loss of 0

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** The loss curve and the checkpoints showed 0.0, so such a checkpoint looked best.
- **Cause:** A version record has no loss only for a rotation, so 0 stands for a step without targets, and it was
  reported as it is.
- **Fix:** Events and the status omit that value. The ledger is unchanged.
- **Test:** `test_step_without_targets_has_no_loss` in `test_dataset_runs.py`.
