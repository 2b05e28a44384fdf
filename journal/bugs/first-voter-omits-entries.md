# The first voter of a recovery can omit committed entries (open)

- **Found by:** the project itself, from the design.
- **Symptom:** Without `--accept-loss`, a lagging honest replica followed a recovery that lacked a committed proposal.
- **Cause:** Only the first voter sees the members' reports, so a follower can compare the new ledger only with its own.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_first_voter_cannot_omit_the_entries_after_the_signed_ledger`. It rewrites the
  reports that the first voter receives.
