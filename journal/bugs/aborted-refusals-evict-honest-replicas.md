# Refusals in aborted attempts evicted honest replicas

- **Found by:** the reproduction from independent testing of 61933e7 (training), repeated on 967a107.
- **Symptom:** With 16 steps in flight and a low `containment.max_gradient_rms`, an honest replica was suspended in 3 of 9
  runs, each after 15 to 20 correct pauses.
- **Cause:** Several steps in flight exceeded the limit at once. Their senders lost their shares, and the attempt was aborted
  before the refusals of any one step could pause the run. The next attempt used newer weights, so its tensors passed. The
  reports stayed, and the third against one replica evicted it.
- **Fix:** From protocol 36, a run with overlapped steps also compares a stage's reports of the last 100 steps. While they name
  a quorum of its voting replicas, they do not count. While they name two or more, an eviction takes 12 reports.
- **Measured** with real processes at limits of 0.06, 0.07 and 0.12, which were chosen because each had shown an eviction in its
  one run before the fix: none in 12 runs after it.
- **Cost:** Two faulty replicas of one stage are evicted after 12 reports each instead of 3. The rule was later narrowed, because
  [false reports prevented an eviction](false-reports-prevent-eviction.md).
- **Limit:** Three aborted attempts within 100 steps that each refuse only the same replica [still evicted it](sole-refused-sender-is-suspended.md).
- **Rejected,** by reading: discarding the reports of every aborted attempt, because a faulty replica's refusals abort attempts
  too. Pausing on the refusals of different steps would stop a run that still trains.
- **Test:** `refusals_of_several_replicas_in_aborted_attempts_evict_nobody`, which also shows the evictions of protocol 35, and
  `minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps` in `simulator/tests/scripted/containment.rs`.
