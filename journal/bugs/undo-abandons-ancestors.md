# After an undo, the ancestors counted as abandoned

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** A run that diverged after an undone rollback named no checkpoint and answered from the diverged version.
- **Cause:** `is_abandoned` followed from the order of the list, which a rollback rotated.
- **Fix:** Each checkpoint records its retained ancestors. The activation infers them from the positions. That is exact
  for the present timeline and after one rollback; after several, an abandoned checkpoint may get an ancestor of another
  timeline. Ancestors that an earlier undo has abandoned are restored only if they share an epoch with a checkpoint of
  the present timeline.
- **Test:** `divergence_after_an_undo_serves_an_ancestor_and_no_pinned_version` in
  `ledger/src/checkpoints/tests/rollbacks.rs`, the two `activation_` tests, and `random_rollbacks_match_the_model`.
