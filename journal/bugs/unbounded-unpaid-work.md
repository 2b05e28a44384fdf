# An account could occupy the cluster without paying

- **Found by:** Independent testing of 61933e7 (clients); the variant with retries by reading.
- **Symptom:** Plain requests that were closed before their response slowed training 50-fold, with no charge. Repeating
  a paid, keyed stream and cancelling it before its last token had it computed again for free.
- **Cause:** Only written tokens are charged, a retry pays once, and nothing counted the rest.
- **Fix:** Each gateway keeps a leaky bucket of an account's computed but uncharged tokens
  ([limits](../details/serving.md#unpaid-work)). Its limit grows with the account's charged tokens, so that a paying
  customer can cancel large batches. An account that has paid little and cancels a large batch waits one second for each
  64 tokens above its limit. The bucket is in memory, so a restart empties it. Charging undelivered tokens was rejected.
- **Test:** `refuse_account_until_its_cancelled_work_has_drained` and `bound_free_retries_by_charged_tokens` in
  `crates/simulator/tests/scripted/serving/charges.rs`.
