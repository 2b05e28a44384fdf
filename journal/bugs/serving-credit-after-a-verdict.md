# A member with a verdict earned for answers that settled later

- **Found by:** an independent review, by reading.
- **Symptom:** It got work credit and the serving part of the charge, unlike for [steps](credit-for-steps-saved-after-a-verdict.md) and for holding.
- **Cause:** A settlement's route was checked only for its stages.
- **Fix:** The ledger omits such a member from the route, whose others share its part.
- **Cost:** None.
- **Test:** `replica_with_a_verdict_earns_nothing_for_an_answer_that_settles_later`.
