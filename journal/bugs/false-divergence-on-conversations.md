# A healthy run on conversations paused as diverged

- **Found by:** independent testing of 61933e7 (training).
- **Symptom:** With short and long replies, the run paused after about 250 steps because the loss "rose" to its normal
  level.
- **Cause:** A batch with a few easy targets had the weight of a full one, and lowered the lowest smoothed loss for
  good.
- **Fix:** The last stage signs the count of ignored targets, and the ledger pools steps until they have 1,024 targets.
  A run on sparse batches therefore pauses some steps later, unless the loss is so high that the pool's result is
  certain. The activation aborts the unsaved steps, because all replicas must sign one form of the record.
- **Test:** `batches_with_few_targets_do_not_lower_the_baseline` in `ledger/src/checkpoints/tests/divergence.rs`, and
  `huge_loss_of_few_targets_is_a_spike`.
