# A URL with wrong bytes let the last copy of a large dataset leave

- **Cause:** Above 256 MiB, a store counted as a source once its shards had the right sizes.
- **Fix:** Such a member reports the dataset as both supplied and partial. It then replaces only members of its own kind.
  It hashes the store once a single verified source remains.
- **Cost:** With one local copy, each member with a URL downloads the dataset until the first has finished, and a restart
  forgets the result.
- **Rejected:** Hashing after every start makes every member download everything. Never counting an unverified store keeps
  all of stage 0 from leaving a run that has only a URL.
- **Failed:** Counting only live sources stopped the hashing as soon as the last one began to leave.
- **Remainder:** A partial copy's holder without a URL starts no verification at its peers, so it needs `--dataset-url` to leave.
- **Tests:** `last_local_copy_waits_until_every_shard_at_the_url_is_intact`.
