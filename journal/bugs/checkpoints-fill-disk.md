# Checkpoints filled the disk, and a full disk freed nothing

**Found by** independent testing of 61933e7 (operator's tools). The second half was a recorded limit ([confirmed-reports.md](../confirmed-reports.md)).

**Symptom.** After `checkpoints.periodic_count` was raised, checkpoints took all of `--max-disk`, and no step was saved again. A disk that
refused ledger writes also kept every released checkpoint.

**Cause.** A checkpoint reserved nothing for the stage's segments, and every deletion waited for a ledger write.

**Fix.** The storage thread refuses a checkpoint that would leave less than the working space of the admission check, under `--max-disk` or on the
file system. Training continues, and `status` warns. A node whose ledger writes fail deletes an unneeded checkpoint once other nodes have confirmed the entry.

**Cost.** A nearly full disk holds up to five checkpoints fewer.

**Segments.** If another program filled the disk, two superseded segments stayed until a ledger write succeeded. A recovery may continue from
the stored ledger, which must not name a deleted version, so the older one stays at first. The node deletes the one that begins after the stored
ledger's saved version, once other nodes have confirmed the entry that supersedes it. That makes space for the ledger write, which frees the rest.

**The older segment.** If that freed less than the size of the ledger, the replica stayed stuck. It now deletes that segment too, 2 s after it was
superseded, if other nodes have confirmed the entry. By then their ledgers are synced, so a recovery that reaches any of them needs a later version.
The earlier reason to keep it was weak: a successful ledger write deleted it just as well before the next snapshot was written. The cost is that a
recovery whose survivors all have the older ledger needs a checkpoint. A reserve file was not built, because the other program can take the released space first.

**Tests.** `disk::tests::checkpoints_leave_the_working_space_of_the_stage`,
`deletions::released_checkpoint_is_deleted_from_a_disk_that_is_too_full_for_the_ledger`,
`deletions::full_disk_is_freed_of_a_segment_that_its_ledger_does_not_name`,
`deletions::full_disk_is_freed_of_a_superseded_segment` and `deletions::full_disk_keeps_a_segment_whose_successor_is_unconfirmed`.
