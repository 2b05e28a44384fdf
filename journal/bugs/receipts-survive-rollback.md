# Old idempotency keys got new answers for free after a rollback

- **Found by:** Reading of 61933e7, after independent testing.
- **Symptom:** After a rollback and training to the same step again, a retry got the new weights' answer on its old
  receipt.
- **Cause:** A receipt named only the step.
- **Fix:** From protocol version 34, receipts, holds and reservations also record the account's number of rollbacks. A
  retry after a rollback pays in full unless its gateway has stored the answer, also if the rollback restored the same
  weights. Clearing the receipts' steps at the rollback would have missed the answers in progress.
- **Later:** From protocol version 35, [a key pays once](retry-at-later-step-pays-again.md). An answer after a rollback needs
  funds, and counts toward the key's limit of eight steps.
- **Test:** `charge_step_again_after_rollback` in `crates/ledger/src/metering/tests.rs`, and
  `rollback_ends_the_discount_for_retries` in `crates/ledger/src/checkpoints/tests/rollbacks.rs`.
