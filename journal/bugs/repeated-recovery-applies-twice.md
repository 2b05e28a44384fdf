# Repeating a recovery after an unknown outcome started a second one

- **Found by:** an independent tester of restores and upgrades.
- **Symptom:** The advised repetition of `propose recover --accept-loss` began generation 2, and voided the invitations of generation 1. A
  repeated `propose upgrade` asked for a later generation, and was refused although the first could still commit.
- **Cause:** Both commands took the generation and the ledger from a new query, so their action never matched the pending record.
- **Fix:** They look for a pending restart with the user's options before any query, and submit its terms again. A record whose generation another
  restart has used is ignored, and so is an upgrade whose voters no longer answer.
- **Cost:** One more read of the node's ledger.
- **Test:** `repeated_restarts::repeated_recovery_is_confirmed` and `repeated_upgrade_is_confirmed`.
