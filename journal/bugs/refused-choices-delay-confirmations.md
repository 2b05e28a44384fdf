# The refusals of one empty account delayed the balances of others

- **Found by:** independent testing of 6cbcff3 (the API).
- **Symptom:** While 200 to 400 clients without funds sent `n=128`, some got a 503 instead of a 429. Another account's balance took 8 to 11 s, or got a 503.
- **Cause:** Since 759f0b0, each refused choice confirmed the ledger by itself, in the queue in which balances also wait.
- **Fix:** A confirmation counts for all refusals that preceded its start, as it already did for unknown keys. Only one of them is in that queue at a time.
- **Cost:** None.
- **Test:** `refusals_share_a_confirmation_that_began_after_them`.
