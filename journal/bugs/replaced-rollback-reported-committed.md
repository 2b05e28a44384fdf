# A replaced rollback was reported as committed

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** Two overlapping `propose rollback` commands both printed `Committed`, and only the second took effect.
- **Cause:** The ledger kept one cancellation without a proposal ID, and the next rollback cleared it.
- **Fix:** A pending rollback has its proposal's ID, and the ledger keeps the reason for each cancelled one, at about 60
  bytes each. The command waits only for its own rollback.
- **Test:** `random_rollbacks_match_the_model`, and `replaced_rollback_is_reported_as_cancelled` in
  `cli/tests/cluster/checkpoints.rs`.
