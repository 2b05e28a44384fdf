# `local --import --corpus` refused to resume without the import's directory

- **Found by:** independent testing of 62b3678 (the operator's tools).
- **Symptom:** After `DIR/import` was deleted, which the manual allows, the same command failed with "the tokens differ".
- **Cause:** The comparison took its tokenizer from that directory, and used byte tokens if it was absent.
- **Fix:** It takes the stored dataset's tokenizer then.
- **Test:** `test_resumption_compares_the_corpus_after_the_import_is_deleted`.
