# A temporary 403 from S3 made every member of stage 0 store the whole dataset

**Found by** an independent tester of clients and connectors.

**Symptom.** After 70 s of `InvalidAccessKeyId`, each voter downloaded and kept 260 MiB that it should read on demand.

**Cause.** Every 403 counted as a missing object, after which a node copies as if it had no store.

**Fix.** Only `AccessDenied`, or a 403 without an error code, counts so. Another code, such as that of a wrong clock, is retried and shown
in `status`. S3 answers `AccessDenied` for a missing key too, so from a store that has served the dataset, also to an earlier process,
it counts as a missing object only after an hour. A copy that has started is cancelled once the store serves the refused batch.

**Cost.** If such a store really loses a shard, its members read from their peers for an hour before they copy. A node whose very first requests are denied
copies until the denial ends, and keeps those shards.

**Tests.** In `dataset`, `refused_credentials_do_not_mean_a_missing_file`, `denial_by_a_store_that_has_served_the_dataset_starts_a_copy_only_after_a_timeout`
and `copy_ends_once_the_store_serves_the_dataset`.
