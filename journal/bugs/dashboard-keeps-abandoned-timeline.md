# The dashboard's curves kept an abandoned timeline

- **Found by:** independent testing of 61933e7 (dashboard).
- **Symptom:** After an undo the chart had the abandoned steps, a straight line to the restored one and a false
  throughput. A node that was offline during a rollback kept the undone spike.
- **Cause:** A rollback was detected only by a falling token count.
- **Fix:** The curves store their timeline's first epoch and checkpoints. When the timeline changes, only the points up
  to the last shared checkpoint remain, and the steps from there are a gap.
- **Test:** `undo_and_unobserved_rollback_remove_the_abandoned_points` in `gateway/src/history.rs`.
