# Failing seeds after the switch to Tendermint (two open)

**Found by** `tests/simulation.rs` at 9e8dc75f. Other commits shift the seeds, so the first two fixes were checked by applying them there.

| Seed | Violation | Cause | Fix |
| --- | --- | --- | --- |
| 63 with `--operator-machines` | The saved gradient of stage 1 has a relative error of 0.87 | The checker. An extension of the run repeated step 2 from a slightly different parent, which gave equal encoded bytes for other exact sums. The checker masked those values as ambiguous, and compared zeros | It masks only among sums of one parent |
| 1098 | A recovery that accepts a loss never finishes | The product. A quorum had prevoted a save, and all of its holders in stage 0 were then lost. The recovery continued from that locked entry, and waited for its version although the survivors held the parent | With `--accept-loss`, it drops such an entry after 12 s. This has no scripted test yet |
| 1667 | A recovery lacks index 2^40 | Probably that of [seed 104009](../ratifications.md#measurements) | The checker has since changed. The seed was not replayed with that change alone |

Two others fail at 54c1b8f3. Each has an expected failure, which the next change of the protocol will probably shift. Both causes are read from the traces, and not confirmed.

| Seed | Violation | Probable cause |
| --- | --- | --- |
| 58 with `--byzantine-member` | **Two different entries follow entry 39** | While the run forms, three voters validate, so `q = 2` and `f = 0`. Entry 40 adds a fourth, after which the simulator allows one old disk. That disk returned to the earlier committee, and formed a quorum with a voter that had been cut off. This exceeds the bound of that committee, but the bound is weak: a forming run should need all of three voters, or four |
| 1172 | Five steps are not reached within 90 s | With one survivor a stage, the recovery took 42 s from the first proposal that accepted a loss, and a rollback followed. The run was training at the timeout. The delay is not explained |
