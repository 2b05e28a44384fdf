# The old disk of a recovery's sole voter forked the run

- **Found by:** independent testing of 61933e7 (durability).
- **Symptom:** Restored from a backup and started first, the voter elected itself, reported a stale step as confirmed,
  and stopped all nodes at a fork.
- **Cause:** With no other voter in its membership, the restart rule asked nobody, and one voter was a confirmation
  quorum.
- **Fix:** A restarted sole voter needs the quorum of witnesses, and stage 0 confirms alone only with at least two
  voters. A sole voter that restarts without that quorum now waits for it or for another recovery.
- **Test:** `withhold_vote_of_sole_voter_without_witnesses` in `consensus/tests/cluster/disk_faults.rs`.
  `replay_commands_from_real_directory` asserted the old restart, and now answers the request for witnesses.
