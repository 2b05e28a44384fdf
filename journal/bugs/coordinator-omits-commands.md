# A coordinator can omit revocations (open)

- **Found by:** the project itself, from the design.
- **Symptom:** A revocation that was submitted every second for three minutes never committed, while steps were saved.
- **Cause:** Validators object only to a coordinator that saves nothing. Commands bypass the engine's pool, which would detect an
  omission.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_coordinator_that_omits_a_revocation_is_replaced`.
