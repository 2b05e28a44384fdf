# A lost revocation was not repeated if its signer was replaced after the recovery (partly open)

- **Found by:** an independent tester.
- **Symptom:** The revoked key stayed valid after the nodes with the revocation had returned. Their `status` listed it.
- **Cause:** The repetition verified it against the present founders and the present treasurer.
- **Fix:** Each returning member signs that its ledger has executed the revocation. The ledger repeats it once more than `f` vetted operators have.
- **Rejected:** Storing the signers at the accepted loss. A proposal does not prove when it was signed, so a replaced key, which may be stolen, could revoke
  every earlier API key through any member.
- **Cost:** The ledger keeps up to 256 digests for each operator whose claims are pending.
- **Still open:** Fewer members only list it. One would need the entry's certificate, which a node that has taken a snapshot never had. That was not built.
- **Tests:** `lost_revocation_of_a_replaced_signer_is_repeated`, and the expected failure
  `known_issue_one_member_repeats_the_lost_revocation_of_a_replaced_signer`, in `crates/ledger`.
