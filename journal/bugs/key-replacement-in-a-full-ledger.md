# A full ledger refused to replace an account's key

**Found by** independent testing of 61933e7, from reading the code.

**Cause.** At 16,384 keys, `--revoke-keys` with a new key checked the limit before it revoked.

**Fix.** With `SafetyRules` it revokes first.

**Test.** `replace_the_key_of_an_account_in_a_full_ledger` in the ledger.
