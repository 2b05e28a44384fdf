# A pending rollback did not report that it needs more replicas

**Found by** independent testing of d1cc991 (disks).

**Symptom.** After a recovery that left one holder of a stage's saved version, a rollback stayed pending for 100 s and completed once volunteers had
joined. Its wait reason said only that the stage had to load and write a checkpoint.

**Cause.** The wait is intended: a rollback is a save, and with one copy a single disk failure would lose both the new version and the one that undoes it.
`describe_rollback_wait` did not compare the available replicas with the quorum.

**Fix.** The wait reason gives both counts, and advises restoring the other replicas or inviting vetted volunteers.

**Cost.** None.

**Test.** The scripted `deferred_recovery::rollback_with_a_sole_holder_reports_that_it_needs_volunteers`.
