# A failover failed all answers whose caches took 30 s to rebuild

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** After one replica was killed, 12 of 12 streams with long prompts ended in an error.
- **Cause:** No result of a rebuild counted as progress, and the rebuilds queued for one prompt window.
- **Fix:** The wait for the window does not count. A result is progress if it is the furthest since the last token, or
  belongs to one of the first three rebuilds since then; the furthest alone would fail a long prompt that breaks near
  its end. A rebuild that repeats forever still times out.
- **Test:** `continue_answers_whose_rebuild_exceeds_progress_timeout` in
  `crates/simulator/tests/scripted/serving/progress.rs`.
