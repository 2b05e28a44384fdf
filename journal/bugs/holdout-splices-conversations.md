# The holdout cut conversations

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** 20% of the validation targets followed another conversation's prompt, or none.
- **Cause:** The token stream was cut at fixed blocks.
- **Fix:** Whole conversations are held out at the same rate. A corpus needs at least two.
- **Test:** `holdout_takes_whole_conversations` in `data/tests/conversations.rs`. `released_datasets.rs` checks that a
  dataset of 0.3.0 is still recognized and repaired.
