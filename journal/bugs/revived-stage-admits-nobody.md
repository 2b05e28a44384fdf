# A stage that was revived from a departed member's backup admitted nobody

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** One of three stages lost all replicas. The rollback to the restored checkpoint committed, but no newcomer could copy it, so training stayed stopped.
- **Cause:** The lost replicas were a third of the ratified validators, and the restored member was none. Only a signed restart replaces such a committee.
- **Fix:** `propose rollback --data-dir` queries the members if a stage is lost. If they cannot ratify, it follows the rollback with a recovery that accepts no
  loss. With too few keys it prints both proposals, which `sign` and `submit` take as one file.
- **Rejected, by reasoning:** A rollback or a removal that lowers the two thirds. Neither names a history, so both sides of a fork could use it.
- **Cost:** Up to 3 s for the query, and the recovery. Without `--data-dir`, `status` still asks for `propose recover`.
- **Test:** `checkpoints::backup_of_a_departed_member_rescues_a_third_of_the_validators`, on real processes.
