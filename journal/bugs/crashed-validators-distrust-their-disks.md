# Crashed validators took their intact disks for old ones

- **Found by:** an independent tester of recoveries.
- **Symptom:** In 2 x 3 with steps of 45 s and eight paying clients, one replica of each stage was killed, and restarted 4 s later, while a second one was lost. Both
  marked their [votes as lost](../lost-votes.md). A majority of each stage ran, but nothing committed, and a recovery needed `--accept-loss`.
- **Cause:** A node concluded that it had run since its disk was written if the ledger showed it as live 100 entries later. But a crashed replica stays live for an eighth of a long
  step, and the clients caused 40 entries a second.
- **Fix:** The rule counts what a client cannot speed up: more than 100 saves, or epochs that must have taken two minutes.
- **Rejected by reading:** The blocks' time, which jumps after a stop of everything. An end of the grace period after 100 entries, which would discard a long step's work under load.
- **Cost:** Under load, a backup must be about three minutes old to expose itself this way, where a few seconds sufficed. An idle run's backup needed 100 entries, and now needs seven epochs of 30 s.
- **Test:** `validator_that_misses_many_entries_within_its_grace_period_trusts_its_disk`, and `validator_notices_a_backup_from_many_steps_or_epochs_ago` for the other direction.
