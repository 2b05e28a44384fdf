# One key's stalled uploads blocked other accounts

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** About one in 16 other accounts waited 30 s and got a 503.
- **Cause:** API keys were hashed to 16 shared budgets.
- **Fix:** Each key with uploads in progress has a budget of 4 MiB, within a total of 64 MiB.
- **Test:** `stalled_uploads_do_not_delay_other_keys` in `crates/gateway/tests/failures.rs`.
