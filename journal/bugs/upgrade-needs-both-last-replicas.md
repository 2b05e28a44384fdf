# After an orderly stop, one straggler blocked the upgrade

**Found by** an independent tester of restores.

**Symptom.** Ctrl-C shrinks every stage of a 0.4.0 run to two replicas. With eight of nine nodes running, `propose upgrade` was
refused.

**Cause.** The upgrade needed more than half of every stage. Release 0.4.0 confirmed an entry on more than half of a stage, so
half intersects that.

**Fix.** Half of every stage suffices, with [more than half of one](two-halves-upgrade-separately.md).

**Cost.** An even stage no longer tolerates an old disk among those that answer, like an odd one.

**Test.** `committee::tests::upgrade_from_raft_needs_half_of_every_stage`.
