# An ended generation kept confirming after a partition had healed

**Found by** independent testing of 33e58c5 (recovery), as two gaps in [an earlier fix](fork-unreported-after-partition.md).

**Symptom.** The founders recovered on one side of a partition. After it had healed, both sides printed `Committed` for deposits, and no
node warned. It took either a second recovery on the same side, or enough newcomers on the other side to form its majorities. Fewer
newcomers stopped, but advised another recovery.

**Cause.** Only the recovered side asked, and only the voters that its last recovery had dropped. A second recovery drops nobody. A node also
ignored a peer that its ledger did not name, so the newcomers took the original members' change of generation for crashes.

**Fix.** Both sides ask. A coordinator of any generation polls the inactive members of stage 0, and a member without a coordinator polls any.
Peers that only one ledger names use a `RecoveryProof`: the founders' proposal, and the voter chain from there to the sender. A recipient that
the sender's ledger names fetches that ledger. Any other syncs a promise and exits.

| Rejected option | Reason |
| --- | --- |
| Offer the new ledger to the old one's members, or to any peer of an earlier generation | It has the balances, and the sender cannot verify an admission in another history |
| Accept the founders' proposal alone | Every member sees the proposal of a refused recovery, and could stop the run with it |
| Exit without a promise | Restarted newcomers would resume the generation until their next poll |
| Poll the dropped voters of every recovery | It fixes only the first gap |

**Cost.** Every coordinator dials up to 16 departed members of stage 0 every 5 s; `propose remove` ends that for one. Any peer can obtain the
last recovery's proposal and up to 256 changes of the voters. The proof is a new message, sent from protocol version 35. A modified node that a
signed but unused recovery names can end the generation, as it [could with a forged ledger](voter-forges-ledger.md).

The sides stay unaware of each other if no running member of stage 0 is in both ledgers, or if all those follow the recovered side, none of
them has been its voter, and the other side has replaced them. The expected failure
`forks::known_issue_generation_ends_without_a_shared_member_of_stage_zero` shows the first case. It differs from the passing
`generation_ends_through_the_only_shared_member_of_stage_zero` only in the loss of that member. The second case is by argument.

**Test.** In the scripted `forks`: `second_recovery_still_tells_the_voters_that_the_first_has_dropped`,
`members_that_only_an_ended_generation_has_admitted_exit_without_the_new_ledger`,
`dropped_voters_follow_a_generation_whose_voters_they_do_not_know` and
`recovered_voter_detects_another_recovery_whose_voters_it_does_not_know`.
`unused_recovery_ends_a_generation_only_through_a_voter_that_it_names` sends forged proofs.

In simulator seed 1115 the ended generation admits a joiner, which now exits. The simulator counted every such exit as a violation. It now accepts one
if the run has a later generation whose ledger lacks that identity.
