# The scrub reported absent shards as corrupt, and copied them beyond `--max-disk`

- **Found by:** independent testing of 8dfceca (datasets).
- **Symptom:** An intact `--dataset` of 270 MiB was absent for 8 s. The node reported wrong hashes, and copied 128 MiB with `--max-disk 100MB`.
- **Cause:** The scrub of 9e6286a queued an absent file as a corrupt one, and replacements took no space from the copy budget.
- **Fix:** Replacements [reserve their space](dataset-repair-fills-disk.md). The scrub reports an absent file as deleted or resized.
- **Cost:** None. A node with space still copies up to one batch of shards that are absent only briefly.
- **Test:** `dataset::tests::shard_that_is_absent_when_it_is_hashed_is_not_copied_beyond_the_disk_limit`.
