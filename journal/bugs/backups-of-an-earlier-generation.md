# Backups from before a recovery or an upgrade counted as intact

- **Found by:** an independent tester of recoveries.
- **Symptom:** 3 x 3 upgraded, trained, and stopped. Five nodes were restored from the backups that the manual recommends before an upgrade, and started with a lagging one.
  After 30 s they committed on a fork that lacked a deposit and twelve steps. Newer backups were refused.
- **Cause:** The [check of a disk](../lost-votes.md) skipped every ledger of another generation.
- **Fix:** The same rules apply across generations, once the ledger has an entry after the restart. They count rotations, because a restart skips epoch numbers.
- **Test:** The cases with a recovery in `validator_notices_a_backup_from_many_steps_or_epochs_ago`.
