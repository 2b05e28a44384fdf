# The last intact copy of a checkpoint or a dataset could leave

- **Found by:** the project itself ([corrupt-shard-counts-as-source.md](corrupt-shard-counts-as-source.md)).
- **Symptom:** With one flipped bit in each other holder's file of a pin, its last holder left with exit code 0.
- **Cause:** A departure trusted the ledger's record. Nothing read a checkpoint after its write, and a scrub of a dataset takes days.
- **Fix:** If at most three holders would remain, an exit, a pause or a removal asks them to hash their copies, and waits for one that is intact. A holder
  that finds damage replaces its copy as before. Checkpoints are also read every six hours.
- **Large datasets** are hashed only if one copy would remain, and not for a removal, which must not wait for hours. Two copies would have to lose the same
  shard within one scrub. A large object store is not downloaded again.
- **Cost:** Such a departure reads each checkpoint once on each remaining holder. If that outlasts Ctrl-C, the node exits with 1, so a check of over 5 s stays
  valid for 100 times its duration, and at most a day. An evicted leaver uploads nothing, so after damage it must be started once more.
- **Tests:** `copy_checks::last_intact_checkpoint_is_copied_before_its_holder_leaves_or_is_removed` and
  `check_for_a_departure_passes_only_once_every_shard_is_intact`. The scrub of checkpoints has none.
