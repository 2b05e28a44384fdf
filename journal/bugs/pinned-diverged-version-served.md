# New requests got a diverged or abandoned version

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** While two long answers were in progress, 34 of 35 new requests after a divergence pause were answered by
  the diverged step, and all after a rollback.
- **Cause:** With both pins in use, `select_position` gave a new request the newer pinned version, whatever it was.
- **Fix:** Such a version is not selected, also not for a retry, and the request waits for a pin. New requests can
  therefore wait as long as the answers in progress last, and fail after `serving.progress_timeout`. A third pin would
  avoid that, but replicas with a memory limit drop it.
- **Test:** `divergence_after_an_undo_serves_an_ancestor_and_no_pinned_version` in
  `ledger/src/checkpoints/tests/rollbacks.rs`, and `random_rollbacks_match_the_model`.
