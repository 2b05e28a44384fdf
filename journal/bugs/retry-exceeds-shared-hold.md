# After the context grew, an overlapping retry was undercharged

- **Found by:** independent testing of 967a107 (clients).
- **Symptom:** A chat without `max_tokens` ran at one gateway, the context grew from 128 to 512, and its retry at another gateway delivered 490 tokens.
  The ledger charged 106, also to an account with a quota of 200.
- **Cause:** Both attempts have one body, but the retry's default limit is higher. It joined the first attempt's hold unchecked, and a charge never exceeds its hold.
- **Fix:** From protocol version 36, an attempt whose limit exceeds the hold and the paid tokens waits for the other attempts, and then reserves its own funds.
- **Cost:** That retry waits, and gets a 429 if the earlier attempt was charged. The next retry runs.
- **Attempts:** Enlarging the hold was not built: it keeps the prices of the first attempt, while a request's funds are checked at the present ones.
- **Test:** `serving::retries::retry_with_a_higher_limit_does_not_share_a_smaller_hold`.
