# `local --import` resumed another model

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** With a used `--data-dir`, the API answered with the stored model. Other `[model]` settings were ignored
  too.
- **Cause:** The resumption copied the stored shape and digests, and never read `--import`.
- **Fix:** It compares the shape, the tokenizer's files and the weights with the stored import, which costs one read of
  both. The stages' digests cannot serve, because they include a random data seed. If the original source or the stored
  import is gone, the run resumes with a warning. Runs of earlier releases still ignore the settings that their import
  ignored.
- **Attempts:** The first fix ignored a tokenizer file that only the new source had. That now applies only to the files
  that the importing release did not copy.
- **Test:** `test_resumption_refuses_another_model_or_context` in `test_import_options.py`.
