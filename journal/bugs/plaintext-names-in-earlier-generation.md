# The log of an earlier generation kept plaintext names

- **Found by:** independent testing of 61933e7 (upgrades).
- **Symptom:** After a recovery under 0.1.0 and an upgrade, `consensus/raft.log` of the surviving voters still had the
  account names.
- **Cause:** The activation compacts only the present generation's log, and nothing deleted the earlier ones.
- **Fix:** A node deletes them at its start, when its stored ledger shows that they are superseded. Every upgrade
  includes a start.
- **Test:** `forks::lost_voters_follow_a_recovery_whose_sole_voter_has_crashed`.
