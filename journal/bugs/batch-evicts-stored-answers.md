# One batch evicted every account's stored answers

- **Found by:** independent testing of cb327ef (the record of requests).
- **Symptom:** After another account's batch of 25,728 tokens with `echo` and 20 top log-probabilities, a retry at the same
  gateway got a new answer.
- **Cause:** The gateway evicted the oldest answer of any account. The manual omitted that alternatives count as tokens.
- **Fix:** The account with the largest part of the exceeded bound loses its oldest answer, as with receipts.
- **Test:** `evict_answers_of_largest_account` in `node/src/serving/replay.rs`.
