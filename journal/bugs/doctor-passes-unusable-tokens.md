# `doctor` passed tokens that could not join

- **Found by:** a model that founded a run with only the guides.
- **Symptom:** It found no problem with a spent or revoked token, or with one that a replaced founder had signed.
- **Cause:** It had only the original genesis, so it counted the signatures.
- **Fix:** It asks the token's contacts, which run the checks of a join against their ledgers. The newest ledger decides. The query has no bearer
  signature, so a contact cannot spend the invitation. A contact verifies the signatures first, so a stranger learns nothing about the members.
  With `--data-dir`, the node that has spent a token can still use it.
- **Cost:** One more round trip.
- **Test:** `doctor::reports_a_spent_a_revoked_and_a_wrongly_signed_token`.
