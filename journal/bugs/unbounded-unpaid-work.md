# An account could occupy the cluster without paying

- **Found by:** Independent testing of 61933e7 (clients); the variant with retries by reading.
- **Symptom:** Plain requests that were closed before their response slowed training 50-fold, with no charge. Repeating
  a paid, keyed stream and cancelling it before its last token had it computed again for free.
- **Cause:** Only written tokens are charged, a retry pays once, and nothing counted the rest.
- **Fix:** Each gateway keeps a leaky bucket of an account's computed but uncharged tokens
  ([limits](../details/serving.md#unpaid-work)). Its limit grows with the account's charged tokens, so that a paying
  customer can cancel large batches. An account that has paid little and cancels a large batch waits one second for each
  64 tokens above its limit. Charging undelivered tokens was rejected.
- **Test:** `refuse_account_until_its_cancelled_work_has_drained` and `bound_free_retries_by_charged_tokens` in
  `crates/simulator/tests/scripted/serving/charges.rs`.

## Each gateway and restart gave another allowance

- **Found by:** the project itself, from the design.
- **Fix:** The buckets are in the ledger. A lease update reports the gateway's unpaid tokens, and a counter of drained tokens that each gateway advances by its monotonic
  clock. The ledger takes the maximum, so concurrent reports drain once. A gateway that sees a report limits its lead over that counter to 2 s, or it would drain
  the tokens that a restarted gateway has just added.
- **Rejected:** Wall-clock times, because one wrong clock would block an account or disable the limit. Reporting the time since the last report loses the latency
  of each commit, so frequent reports would drain nothing. Messages between gateways do not survive a restart of all.
- **Cost:** While a bucket is not empty, the gateways commit a small update every 5 s. Another gateway learns of a cancellation one commit later.
  A false report can block an account at all gateways, so the excess is capped at one day's drain.
- **Test:** `unpaid_work_counts_at_all_gateways_and_after_their_restart`.
