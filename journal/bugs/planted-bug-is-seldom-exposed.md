# The simulator seldom exposed a planted bug

**Found by** `catch_a_rollback_by_a_bare_majority` at 967a107, which caught `ReportUnconfirmed` in 2 of 40 seeds and requires 3.

**Cause.** The bug shows only if a bare majority of the voters commits an entry, one of them gets an old disk, and the others stay absent. In the traced
seeds, another fault stopped that majority, the first phase ended soon after an election, or no voter got an old disk. With so few exposures, any
shift of the seeds could fail the test.

**Fix.** Runs with this planted bug get no independent faults, always the worst case of the sequence, and a first phase of at least 5 s. The
test's seeds and limit, the checker and all other runs are unchanged.

**Control.** Independent testing of bb19b77 noted that these faults never ran without the planted bug, so they could have caused the violations themselves.
`keep_every_promise_when_a_restart_loses_unconfirmed_entries` runs them on the same 40 seeds, and finds none.
