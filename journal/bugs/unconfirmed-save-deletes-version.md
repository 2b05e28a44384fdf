# An unconfirmed save deleted the confirmed version

**Found by** independent testing of 61933e7 (core), in 3 of 3 runs.

**Symptom.** Two cut-off voters saved a rotation and deleted the previous bases. One returned with an old disk, the run resumed from the
confirmed version, and its last holder, after setting its history aside, no longer had it. Stage 0 was lost for good.

**Cause.** Bases, segments and archives were deleted once the superseding entry was durable on the deleting node. A restart may lose
such an entry. Every stage had the fault, because one replica may be the only one that has both seen a save and kept its disk.

**Fix.** `replica/deletion.rs` is the one rule for all three kinds of file: a vetted member also waits until it has confirmed the entry.
A replica whose saved position moves backward within a generation reads its segments again, because it has released that version from memory.

A run can train while nothing can be confirmed, for example after the eviction of majorities, and waiting would then fill the disks and
keep every epoch's bases. A save that needed an entry 16 indices later shows that a majority of every stage has synced the entry, so it
substitutes for the confirmation. It says nothing about a replaced replica set, so the versions that such a set has saved stay until it is retired.

**Cost.** Each vetted replica asks its stage for a confirmation once per rotation and per segment, and the old bases stay one round trip
and one sync longer. If a request is unanswered, it is repeated after 2 s, to more stages. Without confirmations a disk holds a few more
segments, and a few more epochs' bases.

**Rejected.** Waiting only at stage 0, as the report suggested. Blocking a new segment until the old one's deletion is confirmed, which would stop
a run that cannot confirm after eight steps.

**Tests.** `deletions::*` in the scripted simulator.
