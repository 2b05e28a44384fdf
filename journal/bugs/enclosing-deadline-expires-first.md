# A stalled request could count as cancelled instead of failed

- **Found by:** `interrupted_answer_is_never_reported_as_complete`, which failed 19 of 100 runs on a loaded machine.
- **Symptom:** The client gets its 503, but the backend is told `Cancelled { token_count: 0 }` instead of `Failed`.
- **Cause:** Timers fire at whole milliseconds, and `wait_for_expiry` compares exact times. If the last progress falls just after the request's start, the
  enclosing call wakes for the old expiry, finds the new one passed, and drops the handler before the nested call's timer fires.
- **Fix:** Every poll reads the clock, polls the inner future, and only then compares that time with the expiry. A nested call reads the clock later, so it
  has expired first. The timer only wakes the task.
- **Rejected:** Waiting for the same timer tick in both calls. On a runtime with several threads, that tick can fire between their polls.
- **Test:** `nested_call_expires_first_after_progress_in_the_first_millisecond`.
