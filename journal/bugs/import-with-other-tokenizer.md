# A run accepted another tokenizer than its imported model's

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** Without `prepare --tokenizer`, the API answered wrong text with status 200.
- **Cause:** Only the size of the vocabulary was checked.
- **Fix:** An import records a digest of the vocabulary in `imported_model`, which `init`, `local` and `reference`
  compare. For the output of an earlier `import`, `init` reads the tokenizer beside `--config`. Added tokens and the
  chat template may differ, because a base model needs them for instruction tuning; `init` warns about that if the
  import's files are beside `--config`.
- **Test:** `test_init_refuses_another_tokenizer` and `test_run_refuses_another_tokenizer` in `test_import_options.py`.
