# After a rollback, checkpoints took the space of the stage's segments

- **Found by:** independent testing of cb327ef (operator's tools).
- **Symptom:** With `--max-disk` at the size that admission requires and with pins, a rollback stopped training.
- **Cause:** Three kinds of file could take the [working space](working-space-stops-checkpoints.md), and each expires only after
  further training. Pins could take the space that admission counts for the superseded checkpoint, which then used the working
  space. `replaces_held_checkpoint` counted abandoned checkpoints as successors, so it exempted files that replaced none.
  A real replacement stayed if another stage did not complete it.
- **Fix:** A checkpoint leaves space for a superseded one, unless the node has one. The exemption uses the ledger's rule of expiry.
  A replica that cannot write its segments withdraws and deletes its incomplete periodic checkpoints. For
  `checkpoints.periodic_count` above 3, admission counts the successors that are complete before the first expiry after a rollback.
  A refused file no longer delays the others: with one retry timer for all, a pin was always tried while a replacement had its space.
- **Cost:** A disk of exactly the required size holds one pin beside the periodic checkpoints instead of two. With that pin and a
  superseded checkpoint it may get no further periodic one until the founders release the pin; `status` says so.
- **Rejected:** Counting four pins in admission, which needs 24 more bytes for each parameter on every volunteer's disk. Deleting
  abandoned checkpoints early, which the manual promises to keep.
- **Tests:** `disks::training_continues_after_a_rollback_on_disks_that_pins_have_filled` on real processes,
  `deletions::incomplete_checkpoint_yields_its_space_to_the_segments` in the simulator, and
  `checkpoint_replaces_a_held_one_exactly_if_its_completion_drops_one` in the ledger.
