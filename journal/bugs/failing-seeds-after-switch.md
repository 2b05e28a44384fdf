# Failing seeds after the switch to Tendermint

**Found by** `tests/simulation.rs` at 9e8dc75f, and by the [batches](#batches-of-new-seeds) below. Other commits shift the seeds, so the first two fixes were checked by applying them there.

| Seed | Violation | Cause | Fix |
| --- | --- | --- | --- |
| 63 with `--operator-machines` | The saved gradient of stage 1 has a relative error of 0.87 | The checker. An extension of the run repeated step 2 from a slightly different parent, which gave equal encoded bytes for other exact sums. The checker masked those values as ambiguous, and compared zeros | It masks only among sums of one parent |
| 1098 | A recovery that accepts a loss never finishes | The product. A quorum had prevoted a save, and all of its holders in stage 0 were then lost. The recovery continued from that locked entry, and waited for its version although the survivors held the parent | With `--accept-loss`, it drops such an entry after 12 s (`vote_logs::recovery_that_accepts_a_loss_drops_a_locked_save_whose_holders_are_lost`) |
| 1172 (at 54c1b8f3) | A recovery from one survivor a stage takes 42 s, so five steps are not reached within 90 s | The product. A second proposal of the same generation arrived just after the first voter had requested promises, and replaced the running restart. The promises then refused it, and the run stayed stopped until the founders signed the next generation | Only a higher generation replaces a restart that has requested promises. The same seed then recovers in 12.5 s (`signed_restarts::restart_that_has_requested_promises_is_not_replaced_by_another_of_its_generation`) |
| 5006189, 5100503 with `--rare-faults`, and 5101153 with `--overlap-steps --slow-uplinks` | A run never forms | The product. Once three voters needed all three for a quorum, `f` was 2, so a snapshot needed three known signers. A wiped first voter needed its own signature | A majority of a trusted committee suffices (`vote_logs::wiped_first_voter_accepts_a_snapshot_that_the_other_two_have_signed`) |
| 5006097 | A run never forms | The product. Two of three voters had only precommitted the entry that adds the later stages to the committee, which then committed without them. After restarts no peer had that entry, and they could authenticate no snapshot, so the ratification never got their signatures | A validator also trusts the committee of its locked entry, for a snapshot that descends from that entry (`vote_logs::voters_that_have_only_precommitted_a_larger_committee_accept_its_snapshot`) |
| 5020895 with `--overlap-steps` | A paused run saves no step | The simulated founders. They submitted `Resume` only to the last node that had become the coordinator. That was a restarted node with term 1, which then stopped, so they submitted nothing while the coordinator of term 73 committed 200 further entries. The trace has no `Resume` | They fall back to any running coordinator. No checker has changed |
| 1667 | A recovery lacks index 2^40 | Probably that of [seed 104009](../ratifications.md#measurements) | The checker has since changed. The seed was not replayed with that change alone |

Seed 58 with `--byzantine-member` [forked a forming run](old-disk-forks-forming-run.md).

## Batches of new seeds

The goal was 20,000 new seeds, and 9,520 ran. They are release builds of the `simulate` example, in chunks of 200 seeds that cycle
through its flags. No seed violated a promise other than progress. None ran on the code of the release, and none found the
[loss of a skipped generation](recovery-skips-smaller-committee.md), which the first 4,920 had.

| Code | Seeds | Count | Failures |
| --- | --- | --- | --- |
| fdf997dd | 5,000,000 to 5,005,199, every flag | 4,920, of which 120 with `--invalid-input` | None |
| b950e4f3 with the bound on an accepted loss and the aggregation of votes | 5,006,000 to 5,006,399 and 5,100,000 to 5,101,199 | 1,600 | 5006097, 5006189, 5100503, 5101153 |
| b71f4d21 with the fix of those four | 5,010,000 to 5,010,599 and 5,110,000 to 5,110,599 | 1,200 | None |
| 2088741f with that fix | 5,020,000 to 5,021,799 | 1,800 | 5020895 |

Each of the five passes on a later build. Its trace may have shifted, so the evidence for the product's fixes is their scripted tests.

A seed takes 1.1 s of CPU (16 seeds, one run). The profile is flat: allocation 20%, Ed25519 17%, serialization 9%, BLAKE3 8%, zstd 7%,
and the simulator's own code 2%. Votes already skip repeated verification, and no further change was worth its code.
