# `prepare --tokenizer FIRST_DATASET` failed for a dataset of byte tokens

- **Found by:** independent testing of f175d61 (the operator's tools).
- **Symptom:** The documented command for a further dataset exited with 1, because `tokenizer.json` did not exist.
- **Cause:** `--tokenizer` always read that file, which a dataset of byte tokens lacks.
- **Fix:** A directory without that file, whose manifest names no tokenizer, selects byte tokens.
- **Cost:** None.
- **Test:** `dataset_of_byte_tokens_is_accepted_as_a_tokenizer` in `crates/data/tests/tokenizers.rs`.
