# A committed recovery that was repeated with its `--id` was reported as not applied

- **Found by:** an independent tester of the core.
- **Symptom:** Through a node without a pending record, the identical command printed "has not been applied and needs another --id". That advice signed a second loss.
- **Cause:** The command took the generation and the ledger from a new query, so its action differed from the executed one.
- **Fix:** `propose recover` and `propose upgrade` first look for the ID among the ledger's restarts, and then in the
  [query's latest restart](reused-recovery-id-forks-run.md). If the options match, they use that action.
- **Second cause:** A tester of this fix repeated the command in the last 3 s before the seal. The query's reports then preceded the promises, and its next generation
  followed the seal. The command now reads the ledger's restarts again after the query. Only that tester's script has shown this race.
- **Tests:** `repeated_restarts::repeated_recovery_is_confirmed` and `repeated_upgrade_is_confirmed`.
