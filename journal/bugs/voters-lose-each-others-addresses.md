# Restarted voters on default ports never found each other

**Found by:** Independent testing of 61933e7 (durability and admission).

**Symptom:** After a restart of all nodes, or of stage 0 once the first voters had left, a run without a relay never
resumed.

**Cause:** Each start bound a free port, and a new address spread only by a commit, which needs the voters.

**Fix:** The default port follows from the identity. A member without a coordinator also exchanges signed addresses
with a few peers every 2 s (`participant/voter_search.rs`), in a field of `Introduction` that earlier releases ignore.
That costs up to four requests and four pushes a round, only during an outage. Forwarding `Registration`s was rejected:
two restarts without a commit sign the same count, so nothing orders them.

**Test:** `rejoining::default_port_survives_a_restart_unless_it_is_in_use` and
`rejoining::voters_that_all_change_their_ports_find_each_other_through_another_stage`.
