# `/v1/balance` showed unconfirmed charges and deposits

- **Found by:** independent testing of cb327ef (the record of requests).
- **Symptom:** The endpoint reported a charge that a restart with one old disk could still lose.
- **Cause:** It waited for a commit, unlike `usage`, which also waits for a confirmation.
- **Fix:** The gateway reads the account, waits until that ledger index is confirmed, and checks that its history still
  contains that entry.
- **Cost:** One more round trip and sync. A run that commits but cannot confirm gives a 503 after 10 s.
- **Attempts:** Confirming the barrier before the read was rejected, because the ledger advances in between.
- **Test:** `test_balance_is_withheld_until_it_is_confirmed` in `tests/python/test_gateway_limits.py`. The check for a
  replaced history has no test of its own.
