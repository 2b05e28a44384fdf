# A dataset that had lost its manifest got another digest

- **Found by:** an independent tester of the shared chat renderer.
- **Symptom:** `prepare` on the directory of a conversation dataset of 0.5.0 without its `manifest.json` wrote another dataset, or refused the corpus.
- **Cause:** Only a manifest made it try the rules of earlier releases.
- **Fix:** It takes the newest rules whose shards and tokenizer are all in the directory. A directory that has only full shards is an interrupted
  preparation, and costs no further pass.
- **Remains:** The files cannot tell rules apart that differ only in the manifest, and 0.1.0 stored a tokenizer's settings only there. A dataset
  that has lost a shard too gets the present rules.
- **Test:** `dataset_without_its_manifest_keeps_its_digest` in `crates/data/tests/released_datasets.rs`.
