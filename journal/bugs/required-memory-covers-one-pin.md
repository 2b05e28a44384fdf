# With little memory, one long answer makes others fail (open)

- **Found by:** an independent tester of limits.
- **Symptom:** With 1.25 times the stated need, 7 of 9 short requests failed during a long answer.
- **Cause:** The ledger pins two versions for answers, but the required memory covers one. A replica keeps the older.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_short_request_is_answered_with_the_required_memory`. It sets that limit directly, so
  a fix that raises the required memory has to change the test too.
