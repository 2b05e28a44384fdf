# A large skip made the ledger undecodable

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** After a batch size of 2^38 tokens and `--skip-steps 16777216`, every proposal failed with "the ledger
  snapshot is inconsistent".
- **Cause:** The skipped sequences were added without a bound, and decoding refuses a data position of 2^56.
- **Fix:** A rollback that would pass 2^55 sequences is refused, its completion saturates there if the batch size has
  risen meanwhile, and a change of settings that leaves a malformed ledger is refused.
- **Test:** `skip_cannot_overflow_the_data_position` in `ledger/src/checkpoints/tests/rollbacks.rs`.
