# All voters and bare majorities confirm nothing after a restart of every node

**Found by** independent testing of e41ee72 (recovery).

**Symptom.** After a power failure, all voters and two of three replicas of every other stage returned. The run trained, but confirmed no
probe or deposit, even after the absent replicas were evicted and replaced. Release 0.3.0 confirms.

**Cause.** The [fix for lost promises](ended-generation-confirms-after-disk-loss.md) leaves every restarted process unverified.

**Why it stays.** Let one voter and two replicas of every other stage recover and confirm a deposit. Restore that voter and one of each
pair from a backup, which is one old disk a stage, and leave the other of each pair off. All running disks now equal those of the power
failure, and a confirmation in the ended generation would be lost. Evictions and newcomers are entries of that generation, so they occur
in both cases. Only an absent replica or the founders can tell the cases apart.

**Rejected.** Accepting all voters with a majority of every stage confirms in both cases. It would be sound only if every recovery needed
two previous voters or more than a bare majority of some stage, and recoveries exist for the losses that leave fewer.

**What changed.** `status` advised starting "an absent replica" without naming one, although a returning voter does not help, and it omitted the
remedy that needs no recovery. It now names the absent replicas by stage. Starting or removing those of one stage ends the wait, and so does a recovery.

**Test.** In `simulator/tests/scripted/recovery.rs`, `each_remedy_in_the_status_lets_restarted_voters_and_bare_majorities_confirm`, the expected
failure `known_issue_all_voters_and_bare_majorities_confirm_after_a_restart_of_every_node`, and its counterexample
`ended_generation_confirms_nothing_with_all_voters_and_one_old_disk_a_stage`.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
A recovery that accepts no loss needs the answers of a quorum, so restarted validators need not rule one out.
The test is `recovery::all_voters_and_bare_majorities_commit_after_a_restart_of_every_node`.
