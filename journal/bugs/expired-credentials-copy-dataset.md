# A temporary 403 from S3 made every member of stage 0 store the whole dataset

**Found by** an independent tester of clients and connectors.

**Symptom.** After 70 s of `InvalidAccessKeyId`, each voter downloaded and kept 260 MiB that it should read on demand.

**Cause.** Every 403 counted as a missing object, after which a node copies as if it had no store.

**Fix.** Only `AccessDenied`, or a 403 without an error code, counts so. Another code, such as that of a wrong clock, is retried and shown
in `status`. A temporary `AccessDenied` still starts a copy, because S3 gives the same answer for a missing key.

**Test.** `refused_credentials_do_not_mean_a_missing_file` in `crates/node/src/dataset/http_source.rs`.
