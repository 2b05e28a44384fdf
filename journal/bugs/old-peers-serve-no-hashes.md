# A joiner could not read a large dataset from peers of 0.2.0

**Found by** independent testing of 61933e7 (upgrade). The joiner became a replica, enlarged the quorum, trained on nothing, and
copied at most one of 51 shards.

**Cause.** Peers of 0.2.0 refuse requests for block hashes, and a refusal cancelled every pending request to that peer. Without
hashes, each sequence costs its whole shard, and a copy fetched every shard twice.

**Fix.** A refusal cancels one request for hashes, and the other peers are asked for them. While no source has hashes, the node
copies the dataset before it takes work, as 0.2.0 does, and fetches each shard once.

It cannot work at once with such peers: nothing verifies a sequence without its whole shard, and a few steps touch every shard. The
tester's script expected tokens within 45 s, whereas the copy needs at least 160 s at its upload limit. Its adapted copy requires that the
joiner is no replica during the copy, that no copy fails, and that it then trains.

**Test.** `large_dataset_is_copied_before_training_if_no_peer_serves_block_hashes` in `node/src/dataset/tests.rs`.
