# The upgrade steps omitted the larger memory requirement

- **Found by:** an independent tester of the operator's tools, who upgraded real runs of 0.5.0.
- **Symptom:** With `--max-memory` a quarter above the need of 0.5.0, a run with 3 replicas and a formation size of 12 saved no step after the upgrade.
  `status` named the cause, but the changelog did not.
- **Cause:** 0.5.0 took any share, and could [exceed its budget](memory-limits-stop-training.md). The present estimate refused a share that had peaked at
  228 of 241 MB, and accepted it at 269 MB.
- **Fix:** The changelog's upgrade table has the row. The product is unchanged, because the estimate is an upper bound.
- **Left:** `propose start` does not check memory, so a run that starts with less than half of its formation size can wait for more volunteers.
- **Test:** None.
