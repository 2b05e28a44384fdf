# A stolen treasurer's key used up accounts for good

- **Found by:** the project itself ([treasurer.md](../treasurer.md)).
- **Symptom:** With the default quota it could take 1,000 of the 4,096 accounts.
- **Cause:** No account was ever deleted.
- **Fix:** In a full ledger, a new account replaces one that a treasurer has created and that has no key, no funds, no setting and no amount in any statement. The next treasurer or the founders revoke the
  thief's keys, which frees its accounts.
- **Cost:** The empty rows of such an account in closed statements lose their name.
- **Inherent:** The thief can also revoke any API key, and add one to a treasurer's account and spend its balance. Replacing a customer's leaked key without the founders takes exactly those two
  commands, and the ledger cannot tell the thief's signature from the treasurer's. Requiring one of the account's keys would fail the customer who has lost it.
- **Test:** `full_ledger_reclaims_only_a_treasurers_accounts_without_keys_and_history`.
