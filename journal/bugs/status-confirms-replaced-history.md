# `status` reported an abandoned index as confirmed

**Found by** independent testing of f03709e (recovery).

**Symptom.** During a recovery, `status --json` showed an index that the recovery gave up as `confirmed_ledger_index`.

**Cause.** The command read a status, waited for any confirmed index at least as high, and then marked the first status as confirmed.
`export-stage`, and the saved step of the dashboard and `/metrics`, compared steps of two statuses in the same way.

**Fix.** A status has a `history_id`, which changes when the node restarts or replaces its history. All three compare it.

**Test.** `status_does_not_confirm_a_replaced_history_by_its_index` in `cli/tests/cluster/proposals.rs`, and
`report_no_sample_of_a_replaced_history_as_confirmed` in `node/src/confirmed_progress.rs`. The change of `export-stage` has no test of its own.
