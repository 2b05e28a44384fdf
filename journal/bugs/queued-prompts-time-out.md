# Queued prompts timed out on a healthy cluster

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** A batch whose prompts took more than 30 s in all got a 503 every time.
- **Cause:** `progress_timeout` ran while a prompt waited for the prompt window.
- **Fix:** That time does not count while any request advances, so a stopped pipeline still fails all requests in time.
  Progress also restarts the HTTP timeout of 120 s.
- **Test:** `suspend_timeout_of_queued_prompts` and `end_queued_prompts_if_pipeline_is_stopped` in
  `crates/simulator/tests/scripted/serving/progress.rs`, and `progress_restarts_the_token_timeout`.
