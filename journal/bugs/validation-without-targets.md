# With long prompts the validation had no target

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** `local` and `reference` trained to the end and then failed, and `reference` wrote no report.
- **Cause:** The held-out block lay within one prompt.
- **Fix:** Whole conversations are held out, a sample without a target is replaced by the first sequence that has one,
  and `reference` writes its report first. If the split has no target at all, as in some datasets of 0.3.0, `local` ends
  with a warning.
- **Test:** `holdout_takes_whole_conversations` in `data/tests/conversations.rs`, and
  `test_run_without_validation_targets_ends_successfully` in `test_dataset_runs.py`.
