# Memory was purged constantly if `MemAvailable` was unreadable

**Found by** the review of 0.3.0.

**Cause.** The check compared two `Option`s, and `None` is less than every value.

**Fix.** It needs both values.

**Test.** `process_tuning::tests::purge_only_if_little_memory_is_known_to_be_available`.
