# A retry at another gateway was refused until the first attempt's charge committed

- **Found by:** the project itself, in the switch to Tendermint.
- **Symptom:** The retry of a delivered answer waited, and then got a 429, if the served step had changed meanwhile.
- **Cause:** Concurrent attempts had to share one step, whose pin ends with the last token. The refusal dated from when
  [another step was charged again](overlapping-retry-pays-twice.md), which [it no longer is](retry-at-later-step-pays-again.md).
- **Fix:** Such a retry gets the served step at once, and shares the hold. That requires a hold that covers a whole new request, and room in the key's limit of
  eight steps for every attempt in progress. Any other retry waits, and is answered after the charge.
- **Cost:** None.
- **Tests:** `retry_at_another_gateway_does_not_wait_for_a_delayed_charge`, `overlapping_retry_at_a_later_step_is_answered_and_charged_once`, and the ledger's
  `bound_the_steps_of_overlapping_attempts`.
