# Pins of lost versions blocked new requests

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** After two replicas of a stage restarted, new requests failed for 30 s although training had resumed.
- **Cause:** Two answers that could not finish kept both pins until their timeout, so new requests got a lost version.
- **Fix:** While two superseded versions are pinned, an answer ends after three failures if the last shows that a stage
  lacks holders of its version. With one pin it still waits for a holder that may only be paused. A third pin was
  rejected, because replicas with little memory would drop it.
- **Test:** `release_pins_of_lost_versions_for_new_answer` in `crates/simulator/tests/scripted/serving/progress.rs`.
