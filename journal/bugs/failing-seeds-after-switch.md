# Three seeds fail after the switch to Tendermint (open)

**Found by** `tests/simulation.rs` at 9e8dc75f. Other commits shift the seeds, so replay them there with `simulate --trace --first-seed N`.

| Seed | Violation | Known so far |
| --- | --- | --- |
| 63 with `--operator-machines` | Consistency: the saved gradient of stage 1 at step 2 has a relative error of 0.87 | **Not diagnosed.** It reproduces. Stage 0 is exact. Stage 1 is unguarded, has ten members and verified work, and four of its six contributors own no shard. A new plan begins at that step. It is unknown whether the switch, the training protocol or the checker is at fault |
| 1098 | Progress: a recovery that accepts a loss never finishes | Not diagnosed. It reproduces. One member of each of two stages runs, and stage 0's holds no version after its crash during the recovery |
| 1667 | Durability: a recovery lacks index 2^40 | The same message as [seed 104009](../ratifications.md#measurements), for which the checker has since changed. Not replayed with that change |
