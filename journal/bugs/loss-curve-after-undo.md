# After an undo, `local` reported the abandoned timeline's losses

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** The report's `loss_curve` had the losses of the steps that the undo had discarded.
- **Cause:** The log of steps could only be truncated.
- **Fix:** The `rolled_back` event names the checkpoint's epoch, and the log continues from the timeline that contains
  it. TensorBoard drops the points after the last checkpoint that both timelines share.
- **Test:** `undo_restores_the_steps_of_the_first_timeline` in `testbed/src/cluster/save_log.rs`.
