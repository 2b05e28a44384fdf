# An honest replica that alone exceeded a containment limit was suspended

- **Found by:** a recorded limit of c5a8402. It has not been seen on real processes since that commit.
- **Symptom:** With overlapped steps, three refused tensors of one replica, each within 100 steps of the last, suspended it for 16 epochs.
- **Cause:** An abort can follow a refusal, and the next attempt computes the step on newer weights. No substitute then computes the refused
  tensor, but the report counted as if one had.
- **Fix:** The ledger records the step of each incident, and forgets it if the attempt ends before that step is saved. The third report suspends
  only if two earlier ones were confirmed by such a save, in which a substitute has done the same work within the limits.
- **Limit:** Unconfirmed reports still suspend at the twelfth, or else a faulty replica that also causes aborts would stay for ever.
- **Cost:** Such a replica stays for nine more incidents. The ledger stores up to 12 steps for each reported member.
- **Failed attempt:** The limit of 12 reports for every sender of an overlapped run also kept a faulty replica whose work a substitute had repeated.
- **Tests:** `containment::sole_sender_of_tensors_that_no_peer_has_recomputed_is_not_suspended`, which was an expected failure, and its counterexample
  `minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps`.
