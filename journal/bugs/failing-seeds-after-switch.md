# Failing seeds after the switch to Tendermint

**Found by** `tests/simulation.rs` at 9e8dc75f. Other commits shift the seeds, so the first two fixes were checked by applying them there.

| Seed | Violation | Cause | Fix |
| --- | --- | --- | --- |
| 63 with `--operator-machines` | The saved gradient of stage 1 has a relative error of 0.87 | The checker. An extension of the run repeated step 2 from a slightly different parent, which gave equal encoded bytes for other exact sums. The checker masked those values as ambiguous, and compared zeros | It masks only among sums of one parent |
| 1098 | A recovery that accepts a loss never finishes | The product. A quorum had prevoted a save, and all of its holders in stage 0 were then lost. The recovery continued from that locked entry, and waited for its version although the survivors held the parent | With `--accept-loss`, it drops such an entry after 12 s (`vote_logs::recovery_that_accepts_a_loss_drops_a_locked_save_whose_holders_are_lost`) |
| 1172 (at 54c1b8f3) | A recovery from one survivor a stage takes 42 s, so five steps are not reached within 90 s | The product. A second proposal of the same generation arrived just after the first voter had requested promises, and replaced the running restart. The promises then refused it, and the run stayed stopped until the founders signed the next generation | Only a higher generation replaces a restart that has requested promises. The same seed then recovers in 12.5 s (`signed_restarts::restart_that_has_requested_promises_is_not_replaced_by_another_of_its_generation`) |
| 5006189, and 5100503 with `--rare-faults` | A run never forms | The product. Once three voters needed all three for a quorum, `f` was 2, so a snapshot needed three known signers. A wiped first voter needed its own signature | A majority of a trusted committee suffices (`vote_logs::wiped_first_voter_accepts_a_snapshot_that_the_other_two_have_signed`) |
| 5006097 | A run never forms | The product. Two of three voters had only precommitted the entry that adds the later stages to the committee, which then committed without them. After restarts no peer had that entry, and they could authenticate no snapshot, so the ratification never got their signatures | A validator also trusts the committee of its locked entry, for a snapshot that descends from that entry (`vote_logs::voters_that_have_only_precommitted_a_larger_committee_accept_its_snapshot`) |
| 1667 | A recovery lacks index 2^40 | Probably that of [seed 104009](../ratifications.md#measurements) | The checker has since changed. The seed was not replayed with that change alone |

Seed 58 with `--byzantine-member` [forked a forming run](old-disk-forks-forming-run.md).
