# One lost promise let an ended generation confirm deposits

**Found by** independent testing of cb327ef (recovery).

**Symptom.** A recovery finished without a warning. Its voter then lost its disk, or got its backup, and started with the two lost
voters. They resumed the old generation, and a deposit printed `Committed`. It vanished when the other stages started. The same
happened with a wiped replica that joined the cut-off side of a partition.

**Cause.** A confirmation quorum can share a single member a stage with a recovery, and that member's promise was only on its own disk.

**Fix.** A restarted process answers `DurableAfterRestart` until it is verified: it has confirmed an entry itself, has made a promise, or
is its member's first process. A confirmation also needs holders that include a verified member of every recovery, or two members of
one stage. Each restarted replica runs one round in the background to become verified. A recovery that a majority of some stage does
not answer now always warns, because that stage's silent replicas and one lost promise are a quorum.

**Cost.** A restarted voter confirms only after half of some other stage has answered once. With a voter absent, and only a bare majority
with a restarted replica in every other stage, nothing is confirmed: that is exactly what the old generation sees in the second
symptom. The new reply needs protocol version 35.

Two tests required a confirmation in that state, so they required the bug: `deposit_that_only_a_bare_majority_holds_is_not_reported` and
`restarted_node_needs_the_quorum_of_a_replaced_set`. Their witnesses are now cut off instead of restarted, with the same quorums.

**Rejected.** Comparing a restarted replica's disk with what running peers remember misses a backup that was taken during the partition.
Dropping the quorum of all voters leaves the second symptom. Distrusting only empty disks leaves backups.

**Test.** In `simulator/tests/scripted/recovery.rs`, `ended_generation_confirms_nothing_with_a_disk_that_has_lost_its_promise`,
`recovery_without_a_majority_of_one_stage_warns` and `replicas_that_restart_one_at_a_time_still_confirm_as_bare_majorities`. The cost is
the expected failure `known_issue_bare_majorities_confirm_after_a_restart_of_a_witness`.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
A recovery that accepts no loss now needs the answers of a quorum, and restarted validators need no verification.
The test is `recovery::ended_generation_commits_nothing_with_a_disk_that_has_lost_its_promise`.
