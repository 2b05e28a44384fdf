# After an upgrade, a rollback repeated the batches that an earlier one had skipped

- **Found by:** independent testing of 62b3678 (upgrades).
- **Symptom:** After `rollback --step N --skip-steps 5` on 0.3.0, further training and an upgrade, `rollback --step N` trained on
  the five skipped batches.
- **Cause:** The conversion recorded the skip in its target only if no step had been saved since the rollback.
- **Fix:** The activation of protocol 35 records it in the newest ancestor from before the present timeline.
- **Limits:** 0.3.0 does not record what the conversion would need in three cases, which keep its behavior: the skips of earlier
  rollbacks, a target in a run with scheduled changes of its data, and a pinned target with `checkpoints.periodic_count` later
  checkpoints, which cannot be told from an older pin.
- **Test:** `conversion_keeps_the_skip_of_the_last_rollback` in `ledger/src/checkpoints/tests/conversion.rs`.
  The three limits have `known_issue_conversion_keeps_the_skip_of_an_earlier_rollback`, `known_issue_conversion_keeps_a_skip_after_a_scheduled_change`
  and `known_issue_conversion_keeps_the_skip_at_an_old_pinned_checkpoint` there.
