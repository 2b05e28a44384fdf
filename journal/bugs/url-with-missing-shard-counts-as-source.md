# A `--dataset-url` that lacked some shards counted as a source

- **Found by:** a recorded limit of 4d0488d, reproduced on real processes.
- **Symptom:** The only holder of a whole copy exited with 0, although the store of its peers lacked a shard in the middle of a split.
- **Cause:** The check requested only the first and the last shard of each split. A local file counted if it existed, even if an
  interrupted copy had truncated it.
- **Fix:** A node requests one byte of every shard, 16 at a time, before it counts as a source, and then continues with 16 a minute. A timeout
  repeats the batch, and a missing shard restarts the count. A local file counts only with its expected size.
- **Cost:** One request for each 8 MiB of the dataset after every start. By arithmetic, 5 TB take half an hour at 50 ms a request. If no
  other member has finished that scan, a leaver hands over its vote but exits with 1.
- **Limit:** [Wrong bytes of the right size](corrupt-shard-counts-as-source.md) in a store are found only by a read, because a check would download the dataset.
- **Tests:** `large_datasets::url_that_lacks_one_shard_is_no_source` and
  `dataset::tests::truncated_shard_is_replaced_before_the_copy_counts_as_whole`.
