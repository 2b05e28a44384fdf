# `--create` put a new customer into an existing account

- **Found by:** an independent tester of a collective's commands.
- **Symptom:** `propose account bob --create` committed although a treasurer had created `bob`, whose customer then spent the other's deposit.
- **Cause:** With `--data-dir`, the option only skipped the check for misspellings. The ledger refused a creation only if a treasurer had the name.
- **Fix:** `propose` and `treasury` refuse `--create` for an existing name, unless the key shows that the command is a repetition. The ledger refuses
  every creation of an existing name, which covers proposals that were signed without a node.
- **Cost:** A script that adds further keys must omit `--create`.
- **Test:** `repeated_accounts::creation_never_joins_an_existing_account`.
