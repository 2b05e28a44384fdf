# `contacts.json` of an earlier run stopped a new run from forming

**Found by:** Independent testing of the rejoining fixes. No release has the bug.

**Symptom:** A first voter reused a directory in which the file remained. It reported a lost ledger, and no coordinator
was elected.

**Cause:** The file's existence alone meant that the run had begun.

**Fix:** The file holds the run ID, and a node ignores and replaces that of another run. An unreadable file still counts
as this run's, because a second history is worse than a run that does not form.

**Test:** `rejoining::contacts_of_another_run_do_not_prevent_formation`.
