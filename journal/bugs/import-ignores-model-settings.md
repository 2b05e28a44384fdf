# An import ignored most `[model]` settings

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** `block_layout`, `boundary_width`, `embedding_width` and `rope_theta` in `--config` had no effect and gave
  no message.
- **Cause:** The model's shape replaced all but four fields.
- **Fix:** `block_layout` applies, and any other setting that differs from the model is refused. The comparison of
  configurations had skipped parameters that are absent when unset, also when `local` resumed. The Python harness had
  passed its own shape with imports, and now omits it.
- **Test:** `test_model_settings_are_applied_or_refused` in `test_import_options.py`.
