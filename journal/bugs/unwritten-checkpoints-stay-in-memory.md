# Checkpoints that did not fit the disk stayed in memory

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** With a full disk and seven checkpoints, a replica peaked at 872 MB under `--max-memory 792MB`.
- **Cause:** A state whose write had failed stayed in memory as long as the ledger retained its checkpoint.
- **Fix:** The replica frees those that are complete without it, except the newest, whose retries show when the disk has space. Until then it downloads no further ones.
- **Cost:** It must download them later. The memory model still counts neither that state nor incomplete checkpoints, which may have no other copy.
- **Test:** `unwritten_checkpoints_leave_the_memory_once_complete_and_are_fetched_later`.
