# A misspelled name in an offline proposal creates an account (open)

**Found by** the project itself ([account-names.md](../account-names.md)).

**Symptom.** Without `--data-dir`, `propose account alicce --api-key-file FILE` creates a second account beside `alice`. Its deposit is spendable by that key.

**Cause.** Names are sealed, so the ledger compares only exact and normalized tags, and an offline proposer has no list of names.

**Not fixed.** Tags for every name within one edit would show members which names are similar, and multiply the size of a name. Requiring `--create` offline
would break the documented way to create an account, and a script that always passes it gains nothing. Neither was built. With `--data-dir` the command refuses the name.

**Test.** `known_issues::known_issue_misspelled_name_in_an_offline_proposal_creates_no_account`.
