# Without training data, restarts ended all answers

- **Found by:** an independent tester of backups and upgrades.
- **Symptom:** During a data outage, restarts of one stage made every request fail. So did the upgrade of a finished run whose shards had been deleted.
- **Cause:** The served version exists only in memory, and only training data can check its successor.
- **Fix:** After 10 s without a check, the newest checked checkpoint that every stage holds [answers](../checked-versions.md#a-durable-substitute). In a finished
  run, `propose resume` then accepts the last step. `status` gives the error of a check that keeps failing.
- **Cost:** Answers come from an older step until the data returns.
- **Tests:** `checked_checkpoint_answers_after_restarts_without_the_training_data`, and `ledger/src/checkpoints/tests/substitutes.rs`.
