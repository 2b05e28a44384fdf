# A checkpoint in the working space could stop a stage

- **Found by:** independent testing of 33e58c5 (the operator's tools) and 17a57dc (checkpoint expiry), by reading the code.
- **Symptom:** In the simulator, a stage whose disks had space for two snapshots, but not for a full log too, stopped saving.
- **Cause:** Some checkpoints may use the [working space](working-space-stops-checkpoints.md): a refused pin during a rollback, and a periodic one
  that is pinned while incomplete. The log still grew to its full length. The next snapshot then did not fit, and only that frees the log.
- **Fix:** The storage thread reports the free space, and a replica begins a segment before a record takes the space of its snapshot. A rollback
  exempts only the checkpoint that undoes it, not also a refused pin of an earlier epoch.
- **Rejected:** Refusing or deleting those checkpoints. That blocks a rollback or cancels a pin even where the stage has enough space.
- **Cost:** Such a disk writes snapshots more often, up to one a step. Each stored version costs one `statvfs`.
- **Tests:** `deletions::stage_trains_on_disks_without_space_for_a_full_log`, and
  `rollback_does_not_need_an_incomplete_pin_that_a_fold_has_passed` in the ledger.
