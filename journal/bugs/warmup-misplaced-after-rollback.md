# A rollback left the warm-up at its old step

- **Found by:** independent testing of 61933e7 (follow-up of leads).
- **Symptom:** After `learning-rate --warmup-steps 100` at step 164 and a rollback to step 100, training resumed at the
  full rate, which fell to 1% at step 165.
- **Cause:** The warm-up's first step was fixed by the proposal.
- **Fix:** Each checkpoint records where the warm-up began on its timeline, and a rollback restores that, or starts the
  warm-up after a checkpoint that predates it.
- **Test:** `warmup_starts_after_a_checkpoint_that_predates_it` in `ledger/src/checkpoints/tests/rollbacks.rs`.
