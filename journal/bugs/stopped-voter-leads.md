# A voter that a fork had stopped could be elected

- **Found by:** a reading of 61933e7.
- **Symptom:** Such a leader would ignore its election, and the run would have no coordinator.
- **Cause:** The protocol stopped, but its consensus member kept campaigning.
- **Fix:** The node withdraws its member's candidacy until it has replaced its history. The member still votes.
- **Test:** `elect_only_voters_that_are_candidates` in `consensus/tests/cluster/replication.rs`.
