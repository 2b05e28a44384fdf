# A misspelled name in an offline proposal created an account

- **Found by:** the project itself ([account-names.md](../account-names.md)).
- **Symptom:** Without `--data-dir`, `propose account alicce --api-key-file FILE` created a second account beside `alice`.
- **Cause:** Names are sealed, so the ledger compares only exact and normalized tags, and an offline proposer has no list
  of names. One command meant both "add a key" and "create an account".
- **Fix:** From protocol version 35, the ledger refuses a new name that its proposer has not compared, unless it is the
  run's first. An offline `--create` sends the new command `CreateSealedAccount`, which states the intent.
- **Cost:** Scripts that create accounts offline need `--create`, and must omit it before version 35. As with
  `--data-dir`, a name is not checked for a misspelling if `--create` is given.
- **Attempts:** Tags for every name within one edit were rejected, because they show members which names are similar.
- **Test:** `known_issues::misspelled_name_in_an_offline_proposal_creates_no_account`, and
  `billing::misspelled_name_neither_creates_nor_changes_account` on real processes.
