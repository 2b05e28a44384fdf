# After the eviction of a majority, nothing was confirmed again

- **Found by:** independent testing of 61933e7 (durability).
- **Symptom:** Two of five voters and three of five replicas of the other stage died. The survivors trained, but every
  probe failed, and `status` gave no reason.
- **Cause:** A confirmation needs a quorum of the replaced sets, which were dead. Nothing ended that wait, except a
  restart, which was unsafe.
- **Fix:** `status` names the absent replicas, and a member that the founders remove stops counting. The wait itself
  must stay: the five absent nodes may only be cut off, and with one old disk of a third voter they are a majority of
  every stage, which has to be able to continue. The reproduction's adapted copy therefore requires the reason in
  `status`, removes the two lost voters, and then probes.
- **Rejected:** A timeout, which would confirm exactly the entries that [such a restart
  loses](restart-forgets-replaced-set.md). Forbidding that restart, which would stop a running majority of every stage
  whenever one voter restarts. Confirming with all voters but one, as 0.3.0 did with five: a restart keeps such an entry,
  but a recovery by the absent voter and the evicted majority loses it.
- **Test:** `removal_of_evicted_majorities_lets_the_survivors_confirm` in `simulator/tests/scripted/confirmation.rs`.
  The expected failure `known_issue_survivors_of_an_evicted_majority_confirm_without_the_founders` shows the wait, and
  `restarts::evicted_majority_and_one_old_disk_restart_without_the_entries_of_the_survivors` the restart that requires it.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
The committee follows the evictions.
The test is `validators::survivors_of_an_evicted_majority_commit_without_the_founders`.
