# An overlapping retry got another answer and paid twice

- **Found by:** Independent testing of 61933e7 (clients, and the record of requests).
- **Symptom:** A retry that overlapped a stalled stream, or was the ninth overlapping attempt, waited for the earlier
  ones and was then charged in full for a later step.
- **Cause:** Every attempt was a generation of its own. A fully generated answer pins no version, and at most eight
  attempts inherit one.
- **Fix:** A gateway runs one generation for each idempotency key, and its attempts read the same tokens. It charges the
  furthest attempt when one completes or the last ends. At another gateway, an attempt that has waited for a step that
  it cannot get was refused with a 429 if the earlier one was charged, [until that became needless](retry-overlapping-charge-is-refused.md). Keeping the version pinned for a stalled client
  was rejected, because two such clients would keep all new answers from the saved step. Storing unpaid answers was
  rejected, because replays are free.
- **Test:** `test_retries_that_overlap_a_stalled_stream_share_its_answer_and_charge` in
  `tests/python/test_gateway_limits.py`, and `overlapping_retry_at_a_later_step_is_answered_and_charged_once` in
  `crates/simulator/tests/scripted/serving/retries.rs`.
