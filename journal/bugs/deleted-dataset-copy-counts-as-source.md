# A deleted copy of a scheduled dataset counted as a source

- **Found by:** independent testing of 967a107 (datasets).
- **Symptom:** A volunteer deleted the shards of a later dataset, and the only other holder exited with 0. Conversely, a `--dataset` that
  received its last shard after the manifest never counted.
- **Cause:** A node listed its files only when it opened a dataset or after a failed read, and nothing reads a later dataset.
- **Fix:** It lists them every 10 s. The interval is at least 100 times the duration of a listing.
- **Cost:** At most 1% of a thread for each dataset. A deletion is unknown until the next listing.
- **Tests:** In `dataset::tests`, `deleted_shard_is_replaced_without_a_read` and
  `node_without_disk_space_copies_nothing_and_is_a_source_once_it_is_given_every_shard`.
