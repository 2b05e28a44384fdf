# A model with `is_causal: false` was imported

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** Its log-probabilities differed from those of `transformers`.
- **Cause:** The setting was not checked.
- **Fix:** It is refused.
- **Test:** `test_import_refuses_a_model_that_would_answer_differently` in `test_imported_cluster.py`.
