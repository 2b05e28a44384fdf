# A lost revocation is not repeated if its signer was replaced after the recovery

- **Found by:** an independent tester.
- **Symptom:** The revoked key stayed valid after the nodes with the revocation had returned. Their `status` listed it.
- **Cause:** `lacks_revocation` verifies against the present founders and the present treasurer.
- **Open:** Storing the signers at the accepted loss would be unsound. A proposal does not prove when it was signed, so a replaced key, which may be stolen,
  could revoke every earlier API key through any member. A sound fix needs a proof that the lost history has committed the proposal, which was not tried.
- **Test:** the expected failure `known_issue_lost_revocation_of_a_replaced_signer_is_repeated` in `crates/ledger`.
