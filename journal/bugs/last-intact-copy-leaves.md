# The last intact copy of a checkpoint or a dataset could leave

- **Found by:** the project itself ([corrupt-shard-counts-as-source.md](corrupt-shard-counts-as-source.md)).
- **Symptom:** With one flipped bit in each other holder's file of a pin, its last holder left with exit code 0.
- **Cause:** A departure trusted the ledger's record. Nothing read a checkpoint after its write, and a scrub of a dataset takes days.
- **Fix:** If at most three holders would remain, an exit, a pause or a removal asks them to hash their copies, and waits for one that is intact. A holder
  that finds damage replaces its copy as before. Checkpoints are also read every six hours.
- **Large datasets** are hashed only if one copy would remain, and not for a removal, which must not wait for hours. Two copies would have to lose the same
  shard within one scrub. A large object store is not downloaded again.
- **Failed attempt:** Hashing the last copy of a large dataset for a removal too. The validators cannot see that a hash is running, so they take the wait for an
  [omitted removal](coordinator-omits-commands.md). With the reply withheld in the scripted simulator, they replaced the coordinator three times in 139 s, and 1 TB takes half an hour.
  Excusing that wait would let a dishonest coordinator delay its own removal for good, whenever one other member has the dataset.
- **Rejected, by arithmetic:** Hashing for an exit that leaves two copies. In a stage 0 of three, every Ctrl-C would exit with 1 from about 15 GB on, and a pause would wait for the
  hash. Copies with different corrupt shards repair each other, and no departure deletes a file. For a store, see [the earlier attempt](corrupt-shard-counts-as-source.md).
- **Expected failures:** `known_issue_last_intact_copy_of_a_large_dataset_is_not_removed` and `known_issue_last_intact_copy_of_a_large_dataset_stays_beside_two_corrupt_copies`.
  The simulator has no shard files, so they drop the reply of each check that would read a large dataset.
- **Cost:** Such a departure reads each checkpoint once on each remaining holder. If that outlasts Ctrl-C, the node exits with 1, so a check of over 5 s stays
  valid for 100 times its duration, and at most a day. An evicted leaver uploads nothing, so after damage it must be started once more.
- **Tests:** `copy_checks::last_intact_checkpoint_is_copied_before_its_holder_leaves_or_is_removed` and
  `check_for_a_departure_passes_only_once_every_shard_is_intact`. The scrub of checkpoints has none.
