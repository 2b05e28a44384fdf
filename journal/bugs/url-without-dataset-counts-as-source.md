# Any `--dataset-url` counted as a source of every dataset

- **Found by:** independent testing of 33e58c5 (the operator's tools).
- **Symptom:** The only holder of a later dataset above 256 MiB exited with 0, because its peers had a URL with only the first
  dataset. Training stopped with "404 Not Found".
- **Cause:** A node with a URL reported itself as a source, and made no copy, without asking the store for that dataset.
- **Fix:** A node without a whole copy requests one byte of the first and the last shard of each split, and compares their sizes. It
  is a source only while that succeeds. After 403, 404, 410 or a wrong size it copies the dataset as if it had no URL.
  A timeout or a server error starts no copy.
- **Cost:** Up to four requests a minute for each dataset, and one every 10 s while the check fails. During an outage of the only store,
  its nodes wait to leave. A copy that has started continues if the store gets the dataset later.
- **Remainder:** The check sampled shards. It now [covers all](url-with-missing-shard-counts-as-source.md).
- **Tests:** `large_datasets::url_counts_as_a_source_only_once_it_serves_the_dataset` and
  `large_datasets::node_copies_a_large_dataset_that_its_url_lacks`.
