# One name got two accounts after a founder was replaced

**Found by** independent testing of 61933e7, twice: the clients, and the operator's tools.

**Symptom.** An account's creation was signed before `replace-founder` and submitted after `reseal-names`. The new founder could not read the
name and created it again. Deposits were split, and `--revoke-keys` left a key valid.

**Cause.** The ledger cannot see for which founders a name is sealed. It checked only the author and the number of slots.

**Fix.** After a replacement, a sealed name ends with the number of replacements. With `SafetyRules` the ledger stores only a name with the present number,
also in a resealing. `propose account` refuses to create an account while it cannot read every name, which covers names that are already stored.

A new command variant would have needed the proposer to know the run's protocol version offline. Old nodes treat the suffix as part of the
ciphertext, but the commands of 0.3.0 cannot read it. The first fix wrote it in every protocol version, which independent testing of f8b012b found; it is now omitted below
version 34, if the command has the ledger or `SHAPESHIFT_MAX_PROTOCOL_VERSION`. Accounts that are already duplicated stay so.

**Test.** `proposals::account_that_was_sealed_for_earlier_founders_is_not_created`.
