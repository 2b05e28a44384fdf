# Repeating a treasurer's command revived a revoked API key

- **Found by:** an independent tester of answers and accounts.
- **Symptom:** `treasury account` ended with an unknown outcome, the founders revoked the key, and the advised repetition made it valid again.
- **Cause:** Each invocation drew a new proposal ID, and the ledger forgot revoked keys.
- **Fix:** The ledger keeps the hashes of revoked keys, and refuses them from every signer. Keying the pending record by the arguments was rejected: it
  covers one directory, but not another machine or a provisioning script that runs again.
- **Cost:** 34 bytes for each revoked key. A key cannot move to another account. The ledger does not know the keys that an earlier release revoked before its last snapshot.
- **Test:** `repeated_accounts::revoked_api_key_never_becomes_valid_again`, for all three ways to revoke.
