# A rollback from a checkpointed step lost the replaced model

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** After a finished run was rolled back by ten steps, the next checkpoint deleted its model, and the undo
  was refused.
- **Cause:** The replaced version had a periodic checkpoint, which the rollback moved in front of its ancestors. Expiry
  counted every later list entry.
- **Fix:** Expiry counts only checkpoints with a greater position, and for the replaced version only those taken after
  the rollback. `status` lists that checkpoint as `superseded`. Abandoned checkpoints now stay until enough later ones
  are complete, so a disk can hold up to `periodic_count` more snapshots for a while.
- **Attempts:** Greater positions alone do not suffice: after an undo, the other timeline's checkpoints are greater than
  the replaced version. The model test then found that an undo also dropped the version that it replaced if that was an
  ancestor of the target.
- **Test:** `replaced_periodic_checkpoint_stays_until_later_ones_are_complete` in
  `ledger/src/checkpoints/tests/rollbacks.rs`, and `random_rollbacks_match_the_model`.
