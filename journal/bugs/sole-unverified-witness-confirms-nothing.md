# Removals just after a restart of all nodes leave a run that confirms nothing

- **Found by:** a review of the confirmation rules, with verification disabled. A scripted test that drops the verification requests reproduces it.
- **Symptom:** In a run of two stages, all nodes restart, and two of the three replicas of stage 1 are removed before any process is verified.
  Nothing is confirmed afterwards. `status` advised starting or removing absent replicas, but named none.
- **Cause:** Removed members leave the unretired sets. The only evidence in a set of one is its verified member, and that member needs a
  confirmation to be verified.
- **Fix of the status:** Without an absent replica it names only `propose recover`, which ends the wait.
- **Why the wait stays:** One voter, the survivor and a removed replica could have recovered and confirmed an entry. With old disks on the first two,
  the running nodes have the same state as here. The ledger does not record that the founders have started no recovery.
- **Tests:** In `simulator/tests/scripted/confirmation.rs`, `status_names_only_a_recovery_if_no_absent_replica_can_end_the_wait` and the expected failure
  `known_issue_run_confirms_after_a_restart_and_the_removal_of_all_witnesses_but_one`.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
No process needs a verification any more.
The test is `validators::run_commits_after_a_restart_and_the_removal_of_all_replicas_of_a_stage_but_one`.
