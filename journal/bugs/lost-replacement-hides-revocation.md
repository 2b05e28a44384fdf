# A lost revocation was not repeated if the lost history had replaced a founder

- **Found by:** an independent tester of recoveries, in unreleased code.
- **Symptom:** A history replaced a founder, resealed the names and revoked an account's keys. After `--accept-loss`, six operators returned, and the key stayed valid.
- **Cause:** A replacement renews the keys of sealed names, so the proposal matched no account of the recovered ledger. It was recorded as repeated all the same.
- **Fix:** Such a proposal is not repeated until its name matches. Every node that gives up a ledger also stores the keys which that ledger has revoked, as only
  those of earlier releases did. It claims them once it has no proposal left to claim, which also covers a signer that only the lost history knows.
- **Rejected, by reasoning:** The account's ID beside the proposal. Nobody has signed it, so it needs as many claims as a key, and covers no unknown signer.
- **What stays:** This path needs more than `f` returning operators.
- **Test:** the ledger's `revocation_after_a_lost_replacement_of_a_founder_is_repeated_from_the_missing_keys`.
