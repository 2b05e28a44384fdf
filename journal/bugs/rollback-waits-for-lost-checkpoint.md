# A rollback waited indefinitely for a superseded checkpoint that no replica had

- **Found by:** independent testing of 33e58c5 (operator's tools).
- **Symptom:** Two replicas of a stage had no space for the `superseded` checkpoint. The third was paused for two rotations
  and caught up past that version. After the two restarted with free space, training stayed stopped.
- **Cause:** The ledger took the checkpoint again only once every available replica had restarted. The third had not.
- **Fix:** A replica reports that it lacks the replaced checkpoint, as it does for a pin, and the report counts like a
  restart. The same wait arose when the only holder was unavailable. Such a holder no longer prevents the renewal, provided that
  every stage holds the saved version.
- **Rejected:** Renewing after every fold. A write that takes longer than the rotation interval would never count.
- **Cost:** One ledger field, and one command for each replica that lacks the checkpoint (protocol 35).
- **Tests:** `rollback_renews_a_superseded_checkpoint_that_a_running_replica_has_skipped` in
  `simulator/tests/scripted/undos.rs`, and `pending_rollback_renews_a_superseded_checkpoint_whose_only_holder_is_unavailable`.
