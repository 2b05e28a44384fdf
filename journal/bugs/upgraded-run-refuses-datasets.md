# A run of 0.1.0 could not change its dataset

- **Found by:** independent testing of 61933e7 (upgrades).
- **Symptom:** `propose dataset` refused every output of the new `prepare` for its tokenizer.
- **Cause:** Releases derive different settings from one tokenizer's files.
- **Fix:** `--tokenizer DATASET` takes that dataset's tokenizer unchanged, and the refusal says so.
- **Test:** `dataset_of_conversations_keeps_its_tokens_and_batches` in `data/tests/released_datasets.rs`.
