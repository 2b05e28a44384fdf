# `export-stage` failed on a node that had stopped during training

- **Cause:** It required the version that the stored ledger names. A leaving or lagging node follows the ledger for longer than its stage.
- **Fix:** It exports the newest version on disk that the entries of `ledger.log` have saved. If the log's snapshot is later than all
  versions, it exports the oldest, because a node retains the last saved version that it has held.
- **Rejected:** The newest version on disk can belong to a step that the others computed again after the departure.
- **Test:** `controls::stopped_node_exports_a_saved_version_that_precedes_its_ledger`.
