# A second rollback to one checkpoint forgot the first one's skip

- **Found by:** independent testing of 61933e7 (reports, and a reading of the code).
- **Symptom:** Repeating `rollback --step 0 --skip-steps 8` repeated the eight batches that it should skip. A pin just
  after a skip also returned to the skipped batches.
- **Cause:** A checkpoint kept the data position that it had when it was taken.
- **Fix:** A rollback stores the new position in its target. Each checkpoint also records the position at each of its
  ancestors, so that an undo restores those of its own timeline. The scripted test of rollbacks asserted the old
  position and now asserts the new one.
- **Test:** `repeated_skips_and_a_later_pin_accumulate` in `ledger/src/checkpoints/tests/rollbacks.rs`, and
  `random_rollbacks_match_the_model`.
