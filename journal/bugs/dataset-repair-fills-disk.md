# Repairs of a large `--dataset` filled the node's disk

- **Found by:** independent testing of f175d61 (the operator's tools).
- **Symptom:** Two voters had a `--dataset` of preallocated files with wrong bytes. They copied shards until their disks were full, and training stopped.
- **Cause:** Only absent files were charged to the copy budget. The replacement of a shard of `--dataset` is also a new file in the node's own directory.
- **Fix:** Each such replacement reserves its space first. Without space it stays queued, and the node reads the shard remotely and is no source.
  It leaves the queue once the file in `--dataset` is intact.
- **Cost:** While a replacement does not fit, the node hashes one queued shard every 10 s, and its other copies of that dataset wait behind it.
- **Test:** `dataset::tests::corrupt_shard_of_the_given_directory_is_replaced_only_within_the_disk_limits`.
