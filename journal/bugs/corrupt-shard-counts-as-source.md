# A shard with wrong bytes of the right size counted as a source (open for large datasets in object stores)

- **Found by:** a recorded limit of a81d1ce.
- **Symptom:** A node with such a shard, on its disk or at its `--dataset-url`, reported a whole copy, so the holder of the only intact one could leave.
- **Cause:** Only reads verified the bytes, and nothing reads a later dataset or a distant shard. A store also stayed a source after a read had
  found wrong bytes in it.
- **Fix for local copies:** A node hashes its copy after each start, and replaces the corrupt shards, before it counts as a source. Training does
  not wait. The periodic listing compares modification and change times, and a batch with a changed file is hashed again. A disk fault changes
  no timestamp, so a scrub hashes one more batch of 16 shards a minute.
- **Fix for stores:** A node without a copy hashes a dataset of up to 256 MiB there. For any dataset, a range that has failed verification is
  read again until it is intact, and the store is no source meanwhile.
- **Cost:** One thread reads the local datasets once after each start. By arithmetic, 1 TB takes half an hour at 500 MB/s. A leaver that needs
  this node as its successor waits meanwhile, or exits with 1. A `chmod` or `touch` of every shard has the same effect. The scrub reads up to
  128 MiB a minute for each dataset. A node without space downloads a small dataset after each start, and a corrupt range every 10 s.
- **Limit:** Detection takes one listing interval for a write, and one cycle of the scrub for a disk fault, which is 5 days for 1 TB. A departure
  therefore has the remaining copies [hashed again](last-intact-copy-leaves.md).
- **Open:** In a store, the unread shards of a dataset above 256 MiB are checked by size. Stores do not report BLAKE3 hashes, so only a download
  verifies them. A restart also discards the ranges that have failed. A departure deletes no file, so the leaver's directory can repair the store.
- **Failed attempt:** Hashing stores of every size. Each member then downloaded every shard after its start, and
  `large_datasets::trains_on_ranges_from_an_unreliable_http_server_without_copying_shards` failed. By arithmetic, 5 TB take 4.6 days at
  100 Mbit/s, during which no member with that URL could leave.
- **Not tried:** Hashing the store only when the last local copy leaves. The ledger would have to distinguish local sources from URLs, and the
  download would still exceed a departure's 30 s.
- **Tests:** In `dataset::tests`, `store_with_wrong_bytes_is_no_source_until_it_is_repaired`,
  `store_of_a_large_dataset_is_no_source_once_a_read_has_found_wrong_bytes` and
  `shard_that_is_overwritten_after_it_was_hashed_is_found_without_a_read` fail without the fixes.
  `shard_with_wrong_bytes_is_replaced_before_the_node_is_a_source` and `scrub_finds_a_corrupt_shard_whose_timestamps_are_unchanged` were not run
  without them. `store_with_wrong_bytes_in_an_unread_shard_of_a_large_dataset_is_no_source` was an expected failure.
