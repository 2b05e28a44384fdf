# An import refused a valid `--batch-tokens`

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** `--context-length 100 --batch-tokens 1000` failed, naming a sequence length of 128.
- **Cause:** The configuration was validated with the default model.
- **Fix:** Before the import only the stages and replicas are validated.
- **Test:** `test_model_settings_are_applied_or_refused` in `test_import_options.py`.
