# A recovery with `--accept-loss` can revive a revoked key (open)

- **Found by:** an independent tester.
- **Symptom:** The key stays valid even after the nodes that have the revocation return.
- **Cause:** They only [list](lost-proposals-are-not-listed.md) it for the founders.
- **Not fixed:** A plain repetition would also revoke the account's later keys, so a fix has to name the revoked ones.
- **Test:** the expected failure `known_issue_lost_revocation_takes_effect_once_a_node_that_has_it_returns`.
