# A retry at another gateway is refused until the first attempt's charge commits (open)

- **Found by:** the project itself, in the switch to Tendermint.
- **Symptom:** The retry of a delivered answer gets a 429 if the served step has changed meanwhile.
- **Cause:** A retry that has overlapped an attempt at another step is refused once that attempt is charged (`overlapped_step` in
  `serving/lease.rs`).
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_retry_at_another_gateway_waits_for_the_charge`.
