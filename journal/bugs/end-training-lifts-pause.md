# A rollback after `pause` and `end-training` trained again

- **Found by:** independent testing of 61933e7 (reports).
- **Symptom:** The run retrained the undone steps and served them, although nobody had proposed `resume`.
- **Cause:** `end-training` lifts the pause so that `extend` continues, and a rollback leaves steps to train.
- **Fix:** The ledger remembers the lifted pause, and a rollback restores it. `extend` continues as before.
- **Test:** `only_extend_lifts_the_pause_of_an_ended_run` in `ledger/src/checkpoints/tests/rollbacks.rs`.
