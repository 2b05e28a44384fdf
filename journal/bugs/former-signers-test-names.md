# A replaced founder or a removed treasurer could test account names (partly open)

- **Found by:** the project itself ([account-names.md](../account-names.md)).
- **Symptom:** Both could test a guess against every name, also one that was created years later.
- **Cause:** A sealed name contains its author's tag keys, and an appointment has one founder's. Those keys depended only on the pair of founders, so they never changed.
- **Fix:** `propose replace-founder` signs a new action, which adds a counter to the derivation of all tag keys. The earlier action remains for stored ledgers. An account keeps its name from before the
  last renewal, so that a proposal or a lost revocation from then still finds it.
- **Cost:** Between the replacement and `reseal-names`, a proposal for an account needs `--data-dir`. A founder with an outdated `founder-changes.txt` finds no later account, and none after two replacements. The ledger stores the names that existed then twice. A replacement by 0.5.0 has renewed nothing.
- **Inherent:** The names from a signer's own time. A founder could decrypt them, and a treasurer can keep that ledger, so new account IDs would hide nothing
  (`known_issue_replaced_founder_cannot_test_account_names`).
- **Open:** A treasurer's removal renews nothing (`known_issue_removed_treasurer_cannot_test_later_names`). The founders can do so by replacing one of their keys. Renewing at every removal was rejected on
  paper: each would require `reseal-names` and a new `founder-changes.txt` before the next account, which the procedures of 0.5.0 do not have.
- **Tests:** `keys_from_before_a_founders_replacement_test_no_later_name` and `deposit_from_before_a_renewal_of_the_keys_reaches_its_account_once`.
