# Every member downloaded the whole store, and again after each restart

- **Found by:** the project itself, as a cost of [verifying stores](corrupt-shard-counts-as-source.md).
- **Symptom:** While a large dataset had one verified copy, each member with `--dataset-url` downloaded all of it. A restart began again.
- **Cause:** Every member decided alone that the copy needed a successor, and kept its progress only in memory. A member also stopped being a source
  during each batch, so the ledger could not show who was at work.
- **Fix:** Only a failed range withdraws a store. While one verified source is live, only the unverified source with the lowest ID downloads, and
  the next one takes over if its store fails. The progress is in `store.json`, for one URL, and a failed range resets it.
- **Cost:** One download remains, because only hashing shows that a store can replace the last copy. It runs at the speed of the chosen member. While
  no verified source is live, all members download, as before.
- **Tests:** `restarted_members_do_not_download_a_verified_store_again`, `one_member_verifies_a_store_for_the_last_copy` and
  `restart_does_not_make_a_source_of_a_verified_store_that_has_served_wrong_bytes`.
