# A cancelled pin let a rollback commit without a checkpoint of the replaced model

- **Found by:** independent testing of 33e58c5 (operator's tools). The cancellation of lost pins, 90c17fb, introduced it.
- **Symptom:** The founders pinned and rolled back at one position while a stage had no space for a checkpoint. After a
  rotation its voting replicas restarted. The pin was cancelled, the rollback printed `Committed`, every stage deleted the
  replaced model, and the undo was refused.
- **Cause:** The rollback relied on the pin and added no `superseded` checkpoint. `settle_pins` dropped the pin before the
  renewal, which also waited for a second machine, or for a replica that had skipped the version. Every guard of the rollback
  looks at the replaced checkpoint, so all passed once there was none.
- **Fix:** While a rollback is pending and the saved step has no checkpoint, the ledger adds a `superseded` one. It does so
  at the end of `expire_checkpoints`, which also covers the drop of a periodic checkpoint without holders.
- **Rejected:** Adding it after the entry, with the renewal. A later command of the same entry can complete the rollback.
- **Cost:** Such a rollback waits for disk space, like any other (protocol 35).
- **Tests:** `rollback_can_be_undone_after_the_cancellation_of_the_pin_that_it_relied_on` in
  `simulator/tests/scripted/undos.rs`, and `entry_that_cancels_the_pin_of_the_replaced_version_cannot_complete_the_rollback`.
