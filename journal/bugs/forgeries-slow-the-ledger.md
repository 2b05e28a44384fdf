# Repeated forgeries slow the ledger

- **Found by:** the simulation with a lying coordinator. Seeds 3, 20, 32, 33 and 59 of 60 miss the deadline for progress. None violates another promise before that.
  An earlier commit with adaptive timeouts failed seed 13 alone. Release 0.5.0 passed all 60, although it did not yet require an admission.
- **Symptom:** In seed 3, one of three voters is dead, and no coordinator answers for the last 22 s.
- **Cause:** Not traced. Probably the refused rounds raise the adaptive timeouts, so that each turn of the dead voter lasts much longer.
- **Open.** No fix was tried. If that is the cause, a round that ends in a refusal should not raise the timeouts.
- **Test:** `known_issue_run_progresses_in_time_while_every_coordinator_forges`. `keep_every_promise_with_a_lying_coordinator` expects exactly these five failures.
  Any change of the protocol's timing changes the list, so fix this first.
