# TensorBoard kept the steps that a rollback had undone

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** After a rollback of a paused run, `tensorboard --logdir` showed 112 later points.
- **Cause:** The node wrote only a restart marker, which TensorBoard's default loader ignores. That loader drops points
  when a tag repeats a step.
- **Fix:** A rollback writes each tag's last remaining point again, or NaN if the process has none.
- **Test:** `test_tensorboard_and_metrics_follow_rollback_and_learning_rate` now also asks the `tensorboard` program.
