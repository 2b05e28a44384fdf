# Two restarts and a crash leave a run that confirms nothing

**Found by** the cluster test `devices::mixed_cluster_trains_rotates_survives_a_kill_and_serves`, which passes at 0.3.0.

**Symptom.** With voters V0 to V2 and replicas W0 to W2 of the only other stage, V0 and W0 restart, and W2 is killed before either is verified.
The run trains, but confirms nothing until W2 returns or is removed, although V1, V2 and W1 never stopped.

**Cause.** The [fix for lost promises](ended-generation-confirms-after-disk-loss.md) needs three verified voters, two verified witnesses or all three witnesses.

**Why it stays.** Cut off V1, V2 and W1. V0, W0 and W2 are a previous voter and a majority, so they recover without a warning and confirm
an entry. Restore V0 and W0 from backups, which is one old disk a stage, kill W2 and heal the partition. The five running nodes now have the ledgers,
disks and verification states of the symptom, and only W2 has the entry. Whatever they confirm contradicts it.

| Rejected rule | Why |
| --- | --- |
| Evidence from the processes that kept running | They were cut off, and received nothing of the recovery |
| Comparing the restarted disks with the write counts that peers remember | A backup from the start of the partition has every write that a peer has seen |
| A message of W2 that follows both restarts | It is sound, and is the present verification. Here W2 is dead before a new process can ask |
| A lease: the outage was shorter than a recovery's survey of 3 to 5 s | It is the only difference between the two cases. But the monotonic clock of a suspended machine stops, and suspended voters are a reason to recover. A slower restart would also still wait |
| A warning for each recovery by one voter and bare majorities, and a confirmation by all voters and majorities | The entry is still lost, and it was confirmed after the warning |
| Such a recovery confirms nothing until a third witness or a second voter answers | A run that has lost two voters and one replica a stage for good could never confirm again |

**Test.** In `simulator/tests/scripted/recovery.rs`, the expected failure `known_issue_run_confirms_after_two_restarts_and_a_crash` and its counterexample
`ended_generation_confirms_nothing_after_two_restarts_and_a_crash` end with the same faults. The cluster test [was replaced](../changed-tests.md#the-mixed-device-test).

**Independent check.** Another model compared the argument with `rules_out_recovery`, ran both tests, and found no sound fix. In both, a confirmation quorum
answers and only that rule refuses it. The proof assumes that one voter and bare majorities may recover and confirm. If such a recovery instead waited until the
founders had removed the silent nodes, the symptom could confirm. But a partition that they mistook for a loss would then lose confirmed entries, so that is a
weaker promise.

**A later timeout.** At a load average of about 500 on 32 cores, the cluster test once exceeded its 240 s limit. All 60
steps were saved and confirmed after about 135 s on the software GPU driver, and `local` had not yet printed its
validation. In a rerun, the validation took 17 s after 21 s of training, which fits slowness alone. The test is unchanged.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
A recovery that accepts no loss needs the answers of a quorum, so restarted validators need not rule one out.
The test is `recovery::run_commits_after_two_restarts_and_a_crash`.
