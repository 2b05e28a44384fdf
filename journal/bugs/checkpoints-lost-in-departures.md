# Graceful departures took the last copies of checkpoints

**Found by:** Independent testing of 61933e7 (operator tools).

**Symptom:** The members of a stage were replaced one at a time on slow links. Each exited with 0, and a pinned
checkpoint ended without a holder.

**Cause:** A leaver waited only for holders of the saved version, and newcomers fetched the oldest checkpoint last.

**Fix:** A leaver waits until two other operators hold each of its pinned checkpoints, and one each other complete
checkpoint. The coordinator does not evict the last source. Newcomers fetch those checkpoints first, and one whose
sources are silent for 9 s last. On slow links a leaver may now exit with 1 after 30 s.

**Test:** `holders::leavers_wait_for_copies_of_pinned_checkpoint`.
