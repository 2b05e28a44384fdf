# A divergence selected a checkpoint that a stage had lost

- **Found by:** independent testing of 33e58c5 (the operator's tools), by reading. A ledger test reproduces it; it was not run on real processes.
- **Symptom:** The ledger named a checkpoint without a holder in one stage for answers and for a rollback, although an earlier one was intact.
- **Cause:** A checkpoint stays complete once it has been, and `find_best_checkpoint` compared only losses.
- **Fix:** From protocol version 37, checkpoints with a holder in every stage come first. If there is none, a lost one is still selected, so that
  the diverged version does not answer.
- **Cost:** The selected checkpoint can have a higher loss than one whose evicted holders return later.
- **Later loss:** Up to 0.5.0 the selection did not change if the last holder was lost afterwards. It is now repeated after each entry
  (`divergence_selects_another_checkpoint_once_a_stage_has_lost_the_best`).
- **Test:** `divergence_prefers_a_checkpoint_that_every_stage_holds` in `ledger/src/checkpoints/tests/divergence.rs`, which also shows the bug at
  version 36.
