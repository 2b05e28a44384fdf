# Choices waited for the funds that their own request held

- **Found by:** Independent testing of 61933e7 (clients, and the record of requests).
- **Symptom:** A request whose choices together exceeded the balance waited 30 s and got a retryable 429. Two requests
  at two gateways could each hold a part and both fail.
- **Cause:** Each choice was reserved by itself, and none is settled before all have started.
- **Fix:** A gateway checks the total of a request's choices, net of what retries have paid, and proposes them in one
  lease update. If another gateway's update comes first and only some are granted, the next update releases those. This
  needs no new ledger rule.
- **Test:** `refuse_choices_whose_total_exceeds_quota_without_computing_any`, `run_competing_requests_one_after_another`
  and `count_only_unpaid_choices_of_retry` in `crates/simulator/tests/scripted/serving/charges.rs`.
