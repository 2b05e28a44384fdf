# A healed partition destroyed the only quorum

- **Found by:** independent testing of 61933e7 (the record of clients' requests).
- **Symptom:** Voter B restarted with an old disk and resumed with C on the evidence of witnesses. When the partition to
  A healed, the run stopped for good: two of three voters had lost their logs.
- **Cause:** A remembered B's lost writes and answered `Outdated`, so B took a new Raft ID, while A discarded its own
  log because of the fork.
- **Fix:** A restart on the evidence of witnesses raises the stored count of writes by 2^32 for each such restart. Once
  the member has voted in a later term, it answers `Outdated` with a new session. Before that it still obeys, because
  A's entries can then be saved.
- **Rejected:** Comparing terms in `Outdated`, which changes the wire format.
- **Test:** `keep_raft_id_when_a_peer_remembers_writes_of_a_lost_history` in `consensus/tests/cluster/disk_faults.rs`.
