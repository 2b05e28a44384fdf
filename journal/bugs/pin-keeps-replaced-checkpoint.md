# A pin of an incomplete periodic checkpoint took the working space

- **Found by:** intermittent failures of `disks::training_continues_after_a_rollback_on_disks_that_pins_have_filled` (about one run
  in eight under load).
- **Symptom:** After a pin and a rollback, every replica had six checkpoints on a disk with space for five beside its segments.
- **Cause:** A replica writes a periodic checkpoint into the [working space](working-space-stops-checkpoints.md) if its completion
  makes another expire. A pin of that step changed its kind before it was complete, so nothing expired.
- **Fix:** From protocol 35 a pending pin records that its checkpoint was periodic, and counts as such until it is complete. The
  result is that of a pin that arrives a moment later.
- **Cost:** One flag in the ledger. Such a pin leaves one periodic checkpoint fewer, as a pin of a complete one always did.
- **Errors of the test:** It sized the disk by the first archive in the directory. That was sometimes the checkpoint of step 0, which
  has no momentum, so the disk had 7 snapshots instead of 10.5 and the pin or the training timed out. It also chose the rollback's target
  while a later checkpoint could still complete and expire it. It now counts the listed checkpoints on each disk, because a stage
  with two holders for each may rightly list more than any of its disks has.
- **Wrong guess:** That the retry timer of refused checkpoints starved the pin. A listing of the disks showed the small limit instead.
- **Tests:** `periodic_checkpoint_that_is_pinned_before_its_completion_replaces_the_oldest` in
  `ledger/src/checkpoints/tests/expiry.rs`, and the test above.
