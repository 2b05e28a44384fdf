# A member whose shards were deleted could neither leave nor be revoked

- **Found by:** independent testing of a81d1ce (datasets), which introduced it.
- **Symptom:** After all members of a finished run had deleted their shards, `revoke-machine` timed out, and a leaver exited with 1.
- **Cause:** A node stopped looking for shards once it had found one.
- **Fix:** It keeps looking, and withdraws its report when none is left.
- **Cost:** Each dataset's directories are read up to the first shard every 2 s.
- **Test:** `large_datasets::member_is_no_holder_once_its_shards_are_deleted`.
