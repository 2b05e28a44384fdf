# `status` reported a silent node as not running

- **Found by:** the [review of a changed test](../changed-tests.md#changes-with-protocol-version-36), which had failed under load.
- **Symptom:** For a node that was suspended or silent for 10 s, `status` printed the stored state with `is_running` false. `usage` and the
  other commands that can read a stored ledger printed "No node is running", also for any other error of their queries.
- **Cause:** `query_nodes` discarded its errors, so a timeout equalled a refused connection.
- **Fix:** If no node answers and a query has timed out, found a full backlog or received an invalid frame, the search fails with that error.
  Commands that fall back to the stored ledger still do, and print the error. `export-stage` already made the distinction.
- **Cost:** `status` exits with 1 for a silent node, and shows no stored state.
- **Test:** `lifecycle::suspended_node_is_not_reported_as_stopped`.
