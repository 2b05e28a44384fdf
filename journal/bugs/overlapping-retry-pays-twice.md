# An overlapping retry got another answer and paid twice

- **Found by:** Independent testing of 61933e7 (clients, and the record of requests).
- **Symptom:** A retry that overlapped a stalled stream, or was the ninth overlapping attempt, waited for the earlier
  ones and was then charged in full for a later step.
- **Cause:** Every attempt was a generation of its own. A fully generated answer pins no version, and at most eight
  attempts inherit one.
- **Fix:** A gateway runs one generation for each idempotency key, and its attempts read the same tokens. It charges the
  furthest attempt when one completes or the last ends. At another gateway, an attempt that has waited for a step that
  it cannot get is refused with a 429 if the earlier one was charged. Keeping the version pinned for a stalled client
  was rejected, because two such clients would keep all new answers from the saved step. Storing unpaid answers was
  rejected, because replays are free.
- **Test:** `test_retries_that_overlap_a_stalled_stream_share_its_answer_and_charge` in
  `tests/python/test_gateway_limits.py`, and `refuse_overlapping_retry_instead_of_charging_it_for_later_step` in
  `crates/simulator/tests/scripted/serving/retries.rs`.
