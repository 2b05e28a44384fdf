# Checkpoints expired and completed only after a report of files

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** A lower `checkpoints.periodic_count` freed nothing on full disks, so the run stayed stopped. A checkpoint
  that second machines had written stayed unlisted after the votes passed to them.
- **Cause:** Only a report of files or a release ran the expiry, which also decides whether a checkpoint is complete.
- **Fix:** It runs after every entry.
- **Test:** `lower_periodic_count_expires_checkpoints_without_a_report` in `ledger/src/checkpoints/tests/rollbacks.rs`,
  and `random_rollbacks_match_the_model`.
