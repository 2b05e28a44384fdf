# A gateway that was cut off replayed answers for a revoked key

- **Found by:** independent testing of 33e58c5 (clients), by reading.
- **Symptom:** After `--revoke-keys` had printed `Committed`, a retry with that key got its stored answer from a partitioned gateway.
- **Cause:** A computed answer meets the current ledger in its reservation. A stored answer has none, nor has a retry that joins a running attempt.
- **Fix:** Both wait for a read barrier, and then check the key and its grant of top log-probabilities.
- **Cost:** Such a retry takes one commit and up to 250 ms more. While the gateway cannot commit, it gets a 503 after 10 s.
  `/v1/models` took no barrier at first, and now does (`test_outdated_gateway_lists_no_models_for_a_revoked_key`).
- **Test:** `test_outdated_gateway_replays_nothing_for_a_revoked_key` in `tests/python/test_charges.py`.
