# `--create` put a new customer into an existing account

- **Found by:** an independent tester of a collective's commands.
- **Symptom:** `propose account bob --create` committed although a treasurer had created `bob`, whose customer then spent the other's deposit.
- **Cause:** With `--data-dir`, the option only skipped the check for misspellings. The ledger refused a creation only if a treasurer had the name.
- **Fix:** `propose` and `treasury` refuse `--create` for an existing name, unless the key shows that the command is a repetition. The ledger refuses
  every creation of an existing name, which covers proposals that were signed without a node.
- **Retest:** An independent tester of this fix showed that two concurrent `treasury account --create` both committed, because only the
  command compared the names. A treasurer now signs `CreateAccount`, which the ledger refuses for an existing name.
- **Cost:** A script that adds further keys must omit `--create`.
- **Test:** `repeated_accounts::creation_never_joins_an_existing_account` and `concurrent_creations_give_an_account_one_key`.
