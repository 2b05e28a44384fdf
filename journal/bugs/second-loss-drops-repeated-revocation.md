# A second accepted loss gave up a repeated revocation silently

- **Found by:** an independent tester.
- **Symptom:** The key was valid again, and the returning nodes that had the [repetition](accepted-loss-revives-revoked-key.md) neither listed nor repeated it.
- **Cause:** The repetition of a founders' revocation is no execution, and both lists of lost proposals read only the executions.
- **Fix:** They also include the repeated revocations. A node that cannot compare the two ledgers lists all of them.
- **Test:** `repeated_revocation_takes_only_the_accounts_earlier_keys_and_applies_once` in `crates/ledger`.
