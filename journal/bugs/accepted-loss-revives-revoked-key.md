# A recovery with `--accept-loss` revived a revoked key

- **Found by:** an independent tester.
- **Symptom:** The key stayed valid even after the nodes that have the revocation had returned.
- **Cause:** They only [listed](lost-proposals-are-not-listed.md) it for the founders. A plain repetition would also revoke the account's later keys.
- **Fix:** The ledger keeps each signed revocation, and the keys that were valid at the last accepted loss. A member with a lost revocation proposes
  `RepeatRevocation`, which every node verifies. It revokes the treasurer's key, or those of the account's keys that precede the loss, once. It has none of the
  proposal's other effects, so the founders' proposal stays listed.
- **Cost:** The ledger has the whole proposal for each revocation, and 32 bytes for each key at the loss. After an accepted loss, a member can also submit a
  revocation that was signed and never submitted, even if it has expired.
- **What stays:** Nobody can know of a revocation until a member that has it returns. A node that has to exit only lists it.
- **Tests:** `lost_revocations::lost_revocation_takes_effect_once_a_node_that_has_it_returns`, and the ledger's
  `repeated_revocation_takes_only_the_accounts_earlier_keys_and_applies_once` and `only_the_treasurers_lost_revocation_is_repeated`.
