# Checkpoints without holders made an intact one expire

- **Found by:** a lead from independent testing, confirmed in a test of the ledger.
- **Symptom:** After a stage had lost its copies of two of three periodic checkpoints, the next complete one dropped the third, and
  the two unusable ones stayed. A released pin or a superseded checkpoint expired in the same way.
- **Cause:** A checkpoint stays complete once it has been, and expiry counted complete successors.
- **Fix:** From protocol 35, a successor without a holder in some stage is dropped instead of the intact checkpoint.
- **Rejected:** Not counting such successors, which retains more than `checkpoints.periodic_count` and stops checkpoints on a tight
  disk. Dropping them at once, although a backup or an evicted holder may return.
- **Test:** `checkpoints_without_holders_expire_before_an_earlier_one_with_holders`, in `ledger/src/checkpoints/tests/expiry.rs`.
