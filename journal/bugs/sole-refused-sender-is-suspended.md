# An honest replica that alone exceeds a containment limit is suspended (open)

- **Found by:** a recorded limit of c5a8402. It has not been seen on real processes since that commit.
- **Symptom:** With overlapped steps, three refused tensors of one replica, each within 100 steps of the last, suspend it for 16 epochs.
- **Cause:** A refusal can abort the attempt, and the next one computes the step on newer weights. No substitute computes the refused tensor,
  so nothing shows that it was correct. The ledger receives the same entries as for a faulty machine.
- **Rejected,** by reading: ignoring the reports of aborted attempts, which never evicts a faulty replica, and a higher limit, which only
  moves the threshold for both. A fix needs a peer to recompute the tensor on the aborted attempt's weights and inputs, which is a new protocol.
- **Failed attempt:** The limit of 12 reports for every sender of an overlapped run. The expected failure passed, but its counterexample failed,
  because a faulty replica also stayed after three reports. Both tests give the ledger the same input, so no ledger rule passes both.
- **Test:** the expected failure `containment::known_issue_sole_sender_of_tensors_that_no_peer_has_recomputed_is_not_suspended`. Its
  counterexample `minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps` applies the same reports, so a fix must add
  the peer's verdict to both.
