# A machine with a slow processor set the pace of long steps

- **Found by:** the project's [runs at the real size](../whole-collective.md).
- **Symptom:** One or two machines of a stage finished the update 6 to 21 s after the last sum, instead of 2 s, and every step waited for them.
- **Cause:** Passes with fresh weights wait for the update, which takes as long with any share. The planner only made such a machine's share smaller.
- **Fix:** A replica reports the median time of its last three updates, if that is at least 1 s. In a stage with fresh passes, the planner gives the slowest
  ones neither microbatches nor shards if that saves over twice the time that the others need for their work. An idle replica still applies every update, so
  it gets work again once it is faster.
- **Cost:** Such a machine earns nothing for training. The gain at the real size is unmeasured.
- **Open:** At most a third of a stage is idle, because saves need the votes of a majority. More slow machines still set the pace.
- **Tests:** `give_neither_work_nor_shards_to_the_few_replicas_with_much_slower_updates`, which also has the open case, and the scripted
  `slow_steps::replica_with_long_updates_gets_neither_work_nor_a_shard`.
