# The prompt window favored accounts with low IDs

- **Found by:** Reading of 61933e7, after independent testing.
- **Symptom:** With more accounts than chunks in the window, some accounts' prompts were sent last every time.
- **Cause:** Ties between accounts with nothing in flight went to the lowest client ID.
- **Fix:** Ties go to the oldest request.
- **Test:** `send_prompts_of_equally_served_accounts_in_order_of_arrival` in
  `crates/simulator/tests/scripted/serving/progress.rs`.
