# A shard with wrong bytes of the right size counted as a source (open for object stores)

- **Found by:** a recorded limit of a81d1ce.
- **Symptom:** A node with such a shard reported a whole copy, so the holder of the only intact one could leave.
- **Cause:** Only reads verified the bytes, and nothing reads a later dataset or a distant shard.
- **Fix:** A node hashes its local copy after each start, and replaces the corrupt shards, before it counts as a source. Training does not wait.
- **Cost:** One thread reads the local datasets once after each start. By arithmetic, 1 TB takes half an hour at 500 MB/s. A leaver that needs
  this node as its successor waits meanwhile, or exits with 1.
- **Open:** A `--dataset-url` is still checked by size, because every member would otherwise download the dataset that it has no space for, after
  every start. Stores do not report BLAKE3 hashes. A local file that changes after it was hashed is found only by a read or at the next start.
- **Tests:** In `dataset::tests`, `shard_with_wrong_bytes_is_replaced_before_the_node_is_a_source`, which was not run without the fix, and the
  expected failure `known_issue_store_with_wrong_bytes_is_no_source`.
