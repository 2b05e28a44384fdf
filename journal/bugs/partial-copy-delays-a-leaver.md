# A newcomer with one shard sometimes could not leave

- **Found by:** `test_new_replicas_train_without_copying_the_dataset`, in one of four runs under load.
- **Symptom:** A newcomer without a `--dataset-url` exited with 1 after SIGINT, because the other members had only unverified URLs.
- **Cause:** Any local shard counted as possibly the only intact copy. The test passed if the node left before its next listing, 2 s later.
  But the background copy had read that shard from the store, through a peer, and had hashed it.
- **Fix:** A member is no holder while another source is live, if it had no shard at its start, has no `--dataset`, and has never seen
  another holder of local shards in the ledger. Once no source is live, it is a holder again.
- **Rejected:** Making the peers hash their stores for a leaver takes longer than the 30 s of a departure for any large dataset.
  Ignoring all background copies would let the only copy of a crashed holder's shards leave.
- **Wrong guess:** My first test kept the copy partial with a corrupt shard in the store. The peers read it for the newcomer, and rightly ceased to be sources.
- **After a restart:** The node had forgotten where its shards came from. `store.json` now counts the shards that were copied under that condition,
  before each is written. A directory with more shards has some of unknown origin. That costs one more synced write for each shard.
- **Tests:** `newcomer_leaves_with_a_partial_copy_of_an_unverified_store`, `restarted_newcomer_leaves_with_a_partial_copy_of_an_unverified_store`,
  `shards_stem_from_a_store_only_if_each_was_copied_from_one` and `newcomer_does_not_leave_with_shards_of_a_lost_member`.
