# A repeated revocation took a key from between two accepted losses

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** An account got a new key after `--accept-loss` had given up its revocation. After a second such recovery, the lost nodes returned and revoked that key too.
- **Cause:** Each accepted loss replaced the one list of keys that a [repetition](accepted-loss-revives-revoked-key.md) revokes.
- **Fix:** The list has the first loss at which each key was valid, and a revocation records its generation. It takes only the keys of the next loss.
- **Cost:** One number for each key and revocation. A lying member can name a later generation, which gives the earlier behavior.
- **Test:** `repeated_revocation_takes_only_the_accounts_earlier_keys_and_applies_once` in `crates/ledger`.
