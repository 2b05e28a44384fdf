# The retry of a paid answer was refused for its funds

- **Found by:** independent testing of 33e58c5 (clients), by reading.
- **Symptom:** An answer stopped below `max_tokens` and was charged, and other requests spent the account's funds. Its retry at another gateway and
  the same step got `insufficient_quota`, although it would have cost nothing.
- **Cause:** A receipt did not distinguish a complete answer from an interrupted one, so the retry reserved the rest of `max_tokens`.
- **Fix:** From protocol version 36, the settlement and the receipt record the stop, and a retry at that step reserves nothing.
- **Cost:** 13 bytes in each such settlement and receipt. Another epoch can break a tie with the stop token differently. The longer answer then pays
  as far as free funds cover it, and the next retry needs funds again.
- **Test:** `serving::retries::retry_of_stopped_answer_needs_no_funds_at_the_same_step`, and
  `charge_free_funds_for_a_retry_that_exceeds_its_stopped_answer` in the ledger.
