# Checkpoints that did not fit the disk stayed in memory

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** With a full disk and seven checkpoints, a replica peaked at 872 MB under `--max-memory 792MB`.
- **Cause:** A state whose write had failed stayed in memory as long as the ledger retained its checkpoint.
- **Fix:** The replica frees those that are complete without it, except the newest, whose retries show when the disk has space. Until then it downloads no further ones.
- **Second fix:** Incomplete ones still had no bound. They now count in the memory model, and a replica keeps as many as its limit allows, at least one. A
  periodic one yields to a pin, and those of a rollback are always kept.
- **Cost:** It must download them later. If no replica of a stage has the disk or the memory for a further pin, that pin fails.
- **Tests:** `unwritten_checkpoints_leave_the_memory_once_complete_and_are_fetched_later` and
  `unwritten_checkpoints_stay_within_their_limit_and_a_pin_replaces_a_periodic_one`.
