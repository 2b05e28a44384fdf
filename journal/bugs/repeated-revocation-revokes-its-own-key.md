# A repeated revocation revoked the key that its proposal had added

- **Found by:** an independent tester of the core, in unreleased code.
- **Symptom:** The founders ran `account --revoke-keys --api-key-file NEW` on both sides of a fork, and then chose one. The other side
  [repeated its revocation](accepted-loss-revives-revoked-key.md), and the new key got 401 for good.
- **Cause:** The repetition took every key of the account that preceded the accepted loss.
- **Fix:** It keeps the proposal's own `new_key`.
- **What stays:** A key that a separate, later proposal has added on both sides is still revoked, because the signed revocation does not name it.
- **Test:** `repeated_revocation_keeps_the_key_that_its_proposal_has_added` in `crates/ledger`.
