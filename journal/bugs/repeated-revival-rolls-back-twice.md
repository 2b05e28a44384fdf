# A repeated `propose rollback` rolled back twice if its recovery had an unknown outcome

- **Found by:** an independent tester of recoveries, in unreleased code.
- **Symptom:** The command committed the rollback, and lost its node during the [added recovery](revived-stage-admits-nobody.md). It advised a repetition, which
  rolled back again and gave up 41 saved steps.
- **Cause:** The rollback's pending record was removed before the recovery began. The advised `--id` was the recovery's, and the rollback's own ended the command early.
- **Fix:** The record stays until both outcomes are known. A confirmed or replayed rollback continues the pending recovery, or asks the members whether one is still
  needed. The error names the rollback's ID.
- **Rejected, by reasoning:** A recovery ID derived from the rollback's. A new attempt may need other voters, and members tell restarts apart by their IDs.
- **Cost:** A repeated rollback queries the members for up to 3 s.
- **Tests:** In the cluster tests' `checkpoints`: `rollback_that_is_repeated_during_its_recovery_applies_once`, `rollback_with_an_executed_id_adds_the_missing_recovery`
  and, for the path without a majority of keys, `rollback_and_its_recovery_pass_through_sign_and_submit`.
