# A gateway refused every retry of a chat that it had charged

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** With `n=4` and no `max_tokens`, each retry got a 429 at an idle gateway. At a full one, 48 of 65 retries
  were refused while new requests queued.
- **Cause:** A replay asked for the cache memory of its whole context, although it uses none, and competed with the
  queue without entering it.
- **Fix:** Replays have slots of their own, of equal weight. Queueing them instead would make a stored answer wait for
  computation.
- **Cost:** A gateway can send twice as many choices at once.
- **Test:** `admit_all_choices_or_none_and_count_replays` in `crates/simulator/tests/scripted/serving/charges.rs`.
