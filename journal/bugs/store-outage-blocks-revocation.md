# A machine without any shard could not be revoked while its object store failed

- **Found by:** independent testing of 967a107 (datasets). 4d0488d introduced it.
- **Symptom:** While the only store answered 503, or lacked the dataset of an old pin, `revoke-machine` timed out and leavers exited with 1.
- **Cause:** The ledger treated every former source as the holder of a partial copy, including one that only had a URL.
- **Fix:** From protocol 36 the member's [own report](partial-dataset-holder-leaves.md) says whether it has one.
- **Cost:** The only member with a URL can leave with 0 while its store fails. No data leaves with it, but another member then needs that URL.
- **Test:** `large_datasets::member_without_shards_is_no_holder_while_its_store_fails`.
