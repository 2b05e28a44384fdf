# A rollback kept both its target and the checkpoint that replaced it

- **Found by:** one failure of `disks::training_continues_after_a_rollback_on_disks_that_pins_have_filled` in CI, without its message.
- **Symptom:** After a rollback, a replica had six checkpoints on a disk with space for five beside its segments. A larger stage could then not save.
- **Cause:** A replica writes a periodic checkpoint into the [working space](working-space-stops-checkpoints.md) if its completion makes the
  oldest one expire. A rollback to that oldest one could begin before the completion. The target then stayed, and the superseded version came on top.
- **Fix:** A rollback drops an incomplete checkpoint that would have replaced its target. If that one is pinned, the next periodic one expires instead.
  The replay of earlier releases' entries drops nothing.
- **Cost:** A checkpoint that the rollback would have abandoned is gone, even if the rollback is cancelled.
- **Reproduction:** The test passed 212 of 212 times under CPU load, and on a memory file system. With each checkpoint's `fsync` delayed by up to 1.5 s, it failed
  once in 13 runs, in this way. That CI's failure was the same one is likely, but not proved.
- **Wrong guesses:** A race between two `propose` commands on their pending records, and the logs' new reserves.
- **Left:** If the replicas of a stage hold different subsets, one that lacks the target can still write it as a sixth. No run showed that.
- **Test:** `rollback_to_the_checkpoint_that_an_incomplete_one_replaces_keeps_only_one_more` in the ledger, which fails without the fix.
