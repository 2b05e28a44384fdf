# Three seeds failed after the switch to Tendermint

**Found by** `tests/simulation.rs` at 9e8dc75f. Other commits shift the seeds, so the first two fixes were checked by applying them there.

| Seed | Violation | Cause | Fix |
| --- | --- | --- | --- |
| 63 with `--operator-machines` | The saved gradient of stage 1 has a relative error of 0.87 | The checker. An extension of the run repeated step 2 from a slightly different parent, which gave equal encoded bytes for other exact sums. The checker masked those values as ambiguous, and compared zeros | It masks only among sums of one parent |
| 1098 | A recovery that accepts a loss never finishes | The product. A quorum had prevoted a save, and all of its holders in stage 0 were then lost. The recovery continued from that locked entry, and waited for its version although the survivors held the parent | With `--accept-loss`, it drops such an entry after 12 s. This has no scripted test yet |
| 1667 | A recovery lacks index 2^40 | Probably that of [seed 104009](../ratifications.md#measurements) | The checker has since changed. The seed was not replayed with that change alone |
