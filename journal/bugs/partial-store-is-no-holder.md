# A member whose store lacked a whole batch of shards reported none

- **Found by:** independent testing of d1cc991 (datasets), by reading the code.
- **Symptom:** The member was no holder, although its store served the other shards, so its departure did not wait.
- **Cause:** The scan repeats a batch with a missing shard, and only that batch decided. For one missing shard, the
  [fix for rate limits](rate-limited-store-is-no-source.md) had already corrected this. It remained if all 16 were missing.
- **Fix:** The scan then also requests the shard before that batch: the last one that it has found, or after a start the last of the manifest.
- **Cost:** One more request every 10 s while a store lacks a whole batch.
- **Limit:** A store that lacks those 17 shards counts as empty. A search of all shards would
  [delay revocations](store-outage-blocks-revocation.md), and no data leaves with a member that has only a URL.
- **Test:** `dataset::tests::store_that_lacks_some_shards_still_holds_the_others`.
