# A plain response with top log-probabilities exceeded the memory limit

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** A response of 89 MiB raised a gateway from 166 to 1,235 MiB, and blocked its HTTP thread for 3 to 4.5 s.
- **Cause:** All choices were built as one `serde_json::Value`.
- **Fix:** Choices are serialized one at a time, without a tree for `logprobs`. The same request now goes from 164 to
  204 MiB (one run). `Content-Length` stays, so each choice is serialized twice.
- **Test:** `test_plain_response_is_not_held_in_memory` in `tests/python/test_gateway_limits.py`.
