# A rollback on full disks lost the replaced model

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** With no space for a snapshot in one stage, a rollback printed `Committed`, the replicas deleted the
  replaced version, and the undo was refused.
- **Cause:** A replica counted as prepared after a failed write, and the ledger did not ask for holders of the
  superseded checkpoint. A stage whose voting machines were down also counted as having lost the saved version, although
  its second machines had it.
- **Fix:** A stage that holds the saved version is prepared only once two of its members have written that checkpoint,
  and `status` says so. If restarts lose the unwritten version after a fold, the ledger takes the checkpoint again. A
  rollback now waits for disk space, or for a vote to pass to a second machine.
- **Test:** `rollback_waits_until_every_stage_has_written_the_replaced_version` in
  `simulator/tests/scripted/checkpoints.rs`, and
  `pending_rollback_renews_a_superseded_checkpoint_that_restarts_have_lost`.
