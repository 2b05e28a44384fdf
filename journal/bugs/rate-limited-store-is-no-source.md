# A store with a rate limit never counted as a source

- **Found by:** independent testing of a81d1ce (datasets), which introduced it.
- **Symptom:** Behind nginx with `limit_req`, the only member with the `--dataset-url` left with exit code 0, and training stopped.
- **Cause:** The store refused some of the scan's 16 concurrent requests. The whole batch was repeated and failed again, and a failed batch also
  withdrew the member's report of any shard.
- **Fix:** Refused requests are repeated one at a time, with a delay that doubles from 50 ms, until none has succeeded for 3 s. A member holds
  shards if the store has served any of the batch.
- **Wrong cause:** A holder that waited for such peers said that none had the `--dataset-url`. It now says that none has verified the dataset
  there, which is also true during a scan and for a damaged store.
- **Cost:** A node notices a store that refuses every request about 3 s later.
- **Test:** `dataset::tests::store_that_refuses_a_part_of_every_batch_is_a_source`.
