# A first voter with an old disk sealed a repeated recovery again

- **Found by:** an independent tester of the fix for [reused IDs](reused-recovery-id-forks-run.md).
- **Symptom:** Generation 1 confirmed a deposit with four nodes, which went down. The first voter was restored from a backup, and the advised repetition
  began a second generation 1 without `--accept-loss`.
- **Cause:** The first voter exempts its own restart from those that may have continued among silent nodes. That assumes that it remembers its seal.
- **Fix:** If the first round shows a promise to this restart that the first voter's disk lacks, the exemption does not apply. The repetition then needs the
  answers of all possible validators, or `--accept-loss`.
- **Rejected, by reasoning:** Refusing the generation as used. One lying member could then block every recovery, also one that accepts a loss. Never exempting
  a repetition would need `--accept-loss` after every interrupted recovery with a silent replica.
- **Cost:** A first voter that crashes after another member's promise and before the write of its own is treated like a restored one. A tester of this fix showed that
  in 4 of 4 runs with a disk that stalled for a second, and in an upgrade. With a silent replica, the run then stops until that returns or the founders accept a loss.
  No deposit was lost, so the fix stays. Asking the others only after the first voter's own promise should remove this cost, but was not tried
  (`known_issue_first_voter_that_crashes_before_its_promise_repeats_the_restart`).
- **Open:** A backup from between the first voter's promise and its seal cannot be told from an interrupted attempt.
- **Tests:** In the scripted `reused_restart_ids`: `restart_that_a_restored_first_voter_repeats_gives_up_no_committed_entry` and
  `known_issue_first_voter_with_a_backup_from_its_recovery_seals_once`.
