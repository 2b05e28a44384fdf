# A publication of the saved step served abandoned weights

- **Found by:** two independent testers, of clients' records and of the operator's tools.
- **Symptom:** After a rollback and retraining to step 55, `propose publish --step 55` published the model that the rollback had abandoned.
- **Cause:** Without an epoch, the lookup returned a step's only complete checkpoint even if that was abandoned, which suits only the undo of a rollback.
- **Fix:** A publication needs `--epoch` for an abandoned checkpoint. A rollback needs it while the present timeline's checkpoint of that step is incomplete.
  A release is unchanged, because it selects only among pinned checkpoints.
- **Cost:** A script that publishes an abandoned checkpoint must name its epoch.
- **Tests:** `ledger/src/checkpoints/tests/timelines.rs`.
