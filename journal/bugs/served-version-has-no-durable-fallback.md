# Without training data, restarts ended all answers

- **Found by:** an independent tester of backups and upgrades.
- **Symptom:** During a data outage, restarts of one stage made every request fail. So did the upgrade of a finished run whose shards had been deleted.
- **Cause:** The served version exists only in memory, and only training data can check its successor.
- **Fix:** After 10 s without a check, the newest checked checkpoint that every stage holds [answers](../checked-versions.md#a-durable-substitute). In a finished
  run, `propose resume` then accepts the last step. `status` gives the error of a check that keeps failing.
- **Cost:** Answers come from an older step until the data returns.
- **Tests:** `checked_checkpoint_answers_after_restarts_without_the_training_data`, and `ledger/src/checkpoints/tests/substitutes.rs`.

## One dead replica hid the loss

- **Found by:** an independent tester of clients' requests.
- **Symptom:** If one of a stage's three replicas did not return from the restart, every request got a 503 until its eviction.
- **Cause:** A node tries an unreachable replica last, and reported only the last failure. The gateway does not count that one as a loss, so that an outage discards no served version.
- **Fix:** If most of the tried replicas have answered, and one of them lacks the version, the node reports that refusal.
- **Rejected, by reasoning:** Counting an unreachable stage as a loss. An outage of 10 s would then replace an intact version with an older checkpoint.
- **Limit:** If half of a stage is dead, the checkpoint still answers only after the evictions.
- **Tests:** `checked_checkpoint_answers_although_one_replica_does_not_return_from_the_restarts`. `served_version_outlasts_the_outage_of_a_majority_that_holds_it` guards the other direction.
