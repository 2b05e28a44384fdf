# `status` counted a voter that consensus had not added

- **Found by:** independent testing of 62b3678 (churn).
- **Symptom:** A successor replaced a removed voter, and `status` showed 3 of 3. Raft still had only the other two. A wipe of one of them
  1 s later stopped the run until a recovery.
- **Cause:** `status` read only the ledger. Raft's membership follows it once the successor has copied the log.
- **Fix:** A member of stage 0 compares the ledger's reachable voters with Raft's committed membership. A notice names each one that is absent
  from it, is only in the new half of a joint membership, or has a new Raft ID.
- **Rejected:** Lowering the row's counts, which are right for saves and rotations.
- **Limit:** Members of other stages do not know Raft's membership, and show no notice.
- **Cost:** None.
- **Test:** `operators::status_names_a_successor_whose_vote_consensus_does_not_count`, on real processes.
