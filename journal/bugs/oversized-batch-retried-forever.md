# A batch that could never fit got a retryable error

- **Found by:** Reading of 61933e7, after independent testing.
- **Symptom:** Choices that together exceed an account's share of an idle gateway got a 429 or 503 on every attempt.
- **Cause:** Each choice was admitted by itself, so the request's own earlier choices looked like load.
- **Fix:** A request's choices are admitted together, and get a 400 if they would not fit an idle gateway.
- **Test:** `admit_all_choices_or_none_and_count_replays` in `crates/simulator/tests/scripted/serving/charges.rs`.
