# A simulated loss left no holder of a pending save

**Found by:** The simulator's default seed 1506.

**Symptom:** No progress after lost majorities: no recovery finished.

**Cause:** In the fault, not in the product. It keeps one holder of the saved version in each stage. A later save was
already proposed, and the lost voters committed it when they returned. Only lost machines had its last stage.

**Fix:** If the previous generation commits such a save, one of its holders returns too. The progress check is unchanged,
and a survivor that loses a version afterwards still fails it.

**A second form:** Seed 148 with a Byzantine member destroyed all five recorded holders in the instant of the first save. The
survivor had a copy from before its restart, which the save did not count, and never learned of the save. It deleted that file
to write the same version again. A holder now also returns when such a node deletes a file. A recorded holder, or a node
that knows the save, still fails the check. Overwriting the file instead was rejected: it needs the space of another snapshot.

**A third form:** In seed 1989, a replica that the save did not count restarted with a corrupt basis file, rejected its segment and
downloaded the version. Rewriting the basis file made that segment readable again, so the fault took the replica for a holder and
destroyed both recorded ones. It then deleted the rejected segment before writing its snapshot. A holder now also returns if the
deleting machine is no recorded holder and has had a file corrupted since the save.

**Test:** Seeds 1506 and 1989 in `keep_every_promise_on_a_thousand_seeds`, and seed 148 in `keep_every_promise_with_a_byzantine_member`.
