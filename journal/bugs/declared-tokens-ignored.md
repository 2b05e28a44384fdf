# `prepare` ignored declared tokens that `tokenizer.json` lacks

- **Found by:** independent testing of the data fixes; 61933e7 behaves the same.
- **Symptom:** With ChatML added to `tokenizer_config.json` by hand, `<|im_start|>` became 12 ordinary tokens, and
  documents ended with a line break instead of the declared `eos_token`.
- **Cause:** Tokens outside the vocabulary were skipped, and nothing read `added_tokens.json`.
- **Fix:** A new dataset or import is refused, with the tokens and `save_pretrained` in the message. Existing datasets
  are recognized and repaired as before. Of a class's default tokens, only a missing `eos_token` is refused.
- **Rejected:** Appending the tokens as `transformers` does, because an imported model has no embeddings for them.
- **Test:** `test_declared_token_outside_the_vocabulary_is_refused` and
  `test_existing_dataset_is_repaired_despite_a_missing_declared_token` in `test_prepare.py`.
