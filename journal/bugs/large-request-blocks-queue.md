# One large request, even without funds, blocked the queue

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** At a gateway that was 70% free, a request for two tokens waited for three times `progress_timeout`.
- **Cause:** Funds were checked only after admission, and a queued request that did not fit stopped all admissions, so
  that it could not starve.
- **Fix:** A request that the ledger refuses waits for its read barrier without a slot. Smaller requests pass a large
  one as far as it fits beside all younger ones.
- **Cost:** None.
- **Test:** `refuse_an_unfunded_request_without_a_slot` and `let_small_requests_pass_a_large_one_without_starving_it` in
  `crates/simulator/tests/scripted/serving/capacity.rs`.
