# A run without the ledger's majority and one stage's saved version could not continue

**Found by:** It was a documented limit of 61933e7.

**Symptom:** A rollback needs the ledger, and a recovery was refused without the saved version.

**Cause:** The recovery accepted only a holder of the saved version.

**Fix:** After 40 s, and if there is no fork, it accepts a running vetted member that may hold a complete checkpoint.
The saved version stays the run's until the founders roll back, so a holder that returns first loses nothing.

**Test:** `holders::run_without_ledger_majority_and_saved_version_continues_from_checkpoint`.
