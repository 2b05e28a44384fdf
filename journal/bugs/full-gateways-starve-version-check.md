# Full gateways never checked a version

- **Found by:** An independent tester of answers, in 0.5.0.
- **Symptom:** Under sustained load the last step was never served, and after two restarts no request was answered.
- **Cause:** A check does not queue, and the queue took every free slot at once.
- **Fix:** The check, and one validation or probe, start regardless of the slots. They count toward them, so the queue
  yields.
- **Cost:** A gateway can exceed its slots by two.
- **Test:** `score_at_a_full_gateway` in `crates/simulator/tests/scripted/serving/capacity.rs`.
