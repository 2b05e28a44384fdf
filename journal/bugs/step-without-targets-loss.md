# A step without targets was reported with a loss of 0

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** The loss curve and the checkpoints showed 0.0, so such a checkpoint looked best.
- **Cause:** A version record has no loss only for a rotation, so 0 stands for a step without targets, and it was
  reported as it is.
- **Fix:** Events and the status omit that value. The ledger is unchanged.
- **Test:** `test_step_without_targets_has_no_loss` in `test_dataset_runs.py`.
- **Intermittent failures of that test:** They were the test's own. Its first form compared the report's shortest decimal of an
  `f32` with the status's widened `f64`, and so passed only if timing left no checkpoint with a loss: it fails 11 of 20 runs. The
  present form passed 150 of 150 runs, up to six at once on four loaded cores.
