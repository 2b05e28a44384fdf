# A `local` run of 0.3.0 on conversations did not resume without the import's directory

- **Found by:** independent testing of 33e58c5 (the operator's tools).
- **Symptom:** After `DIR/import` was deleted, `local --import --corpus` failed with "the tokens differ", although they were equal.
- **Cause:** The comparison then uses the dataset's own `tokenizer.json`. Under the rules of 0.3.0 it ignored that dataset's manifest, as
  that release did, and so lacked the chat template and the special tokens.
- **Fix:** Under those rules, the tokenizer of the compared dataset itself gets the settings in its manifest.
- **Cost:** None.
- **Test:** `dataset_of_conversations_keeps_its_tokens_and_batches`.
