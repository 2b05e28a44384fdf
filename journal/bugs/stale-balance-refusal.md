# A partitioned gateway refused a funded account for good

- **Found by:** independent testing of cb327ef (the record of requests).
- **Symptom:** After a deposit elsewhere, a partitioned gateway answered `insufficient_quota`, which clients do not retry.
- **Cause:** At `progress_timeout`, a waiting request got the refusal of the local ledger, although its barrier had not committed.
- **Fix:** The timeout reports only a transient refusal, and is otherwise a 503.
- **Test:** `serving::retries::report_timeout_instead_of_quota_of_unsynchronized_ledger`.
