# A cancelled dataset copy raised the budget of `--max-disk`

- **Found by:** independent testing of d1cc991 (datasets), by reading the code.
- **Symptom:** After a full disk had cancelled the copy of a small dataset, a large one could exceed `--max-disk` by that size.
- **Cause:** A small dataset is copied regardless of the budget, which saturated at 0, but its cancellation refunded every absent shard.
  Shards that were queued as corrupt and then deleted were refunded too, and had never been charged.
- **Fix:** The budget is signed, and a copy refunds at most the bytes that it has reserved and not written.
- **Cost:** None.
- **Test:** `dataset::tests::cancelled_copy_of_a_small_dataset_does_not_raise_the_disk_limit`.
