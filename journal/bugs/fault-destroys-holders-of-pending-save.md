# A simulated loss left no holder of a pending save

**Found by:** The simulator's default seed 1506.

**Symptom:** No progress after lost majorities: no recovery finished.

**Cause:** In the fault, not in the product. It keeps one holder of the saved version in each stage. A later save was
already proposed, and the lost voters committed it when they returned. Only lost machines had its last stage.

**Fix:** If the previous generation commits such a save, one of its holders returns too. The progress check is unchanged,
and a survivor that loses a version afterwards still fails it.

**Test:** Seed 1506 in `keep_every_promise_on_a_thousand_seeds`.
