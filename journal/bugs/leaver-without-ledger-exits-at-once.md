# A member that had lost its ledger exited with 0 while it held a stage

- **Found by:** independent testing of 62b3678 (churn), by reading: an applicant exits at once on SIGTERM, whatever its directory holds.
- **Symptom:** With all other nodes down, a replica and a first voter started with one corrupt byte in `ledger.log`. On SIGTERM both printed
  "Left the run". The reported trigger, a new invitation, [no longer makes a member an applicant](new-invitation-ignores-ledger.md),
  and that node exited with 1.
- **Cause:** The rules of a departure read the ledger. An applicant has none, and a first voter falls back to the genesis, which has no saved version.
- **Fix:** A node that has a stored stage and no ledger with a saved version first rejoins, and then leaves by the usual rules. A node
  without a stored stage still exits at once.
- **Cost:** Such a node exits with 1 after 30 s if it cannot reach the run.
- **Test:** In `rejoining.rs`, `member_with_a_stage_and_a_corrupt_ledger_does_not_leave_before_it_has_rejoined`. The tests beside it cover a new
  invitation and an empty disk, and pass without the fix.
- **A remainder**, from independent testing of 17a57dc (departures): a first voter with checkpoint files, but no segment and no ledger, still exited with 0,
  because the genesis lists no checkpoint. Any archive that it started with now counts, as it does for an applicant. The test is
  `holders::member_with_only_checkpoints_and_no_ledger_does_not_leave_before_it_has_rejoined`.
