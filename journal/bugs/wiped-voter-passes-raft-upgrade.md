# One wiped first voter let a run of 0.4.0 upgrade from a ledger of its formation

- **Found by:** an independent tester of recoveries.
- **Symptom:** A wiped first voter and one that had been offline since the formation passed `propose upgrade` at step 0. The other seven nodes halted.
- **Cause:** A restart counted up to `f` members that had lost their votes, but the majorities of releases up to 0.4.0 tolerate none.
- **Fix:** Such an upgrade counts none. In every restart, a member that has only the genesis counts as one that has lost its votes.
- **Test:** `upgrades::wiped_voter_does_not_count_toward_an_upgrade_from_raft`.
