# A voter exited with 0 before Raft had removed it

**Found by:** Independent testing of 61933e7 (durability and admission).

**Symptom:** One of four voters had crashed, and another got SIGTERM. It printed "Left the run", and no coordinator was
elected again.

**Cause:** The leaver exited once the ledger had dropped it. The joint change of Raft follows that entry and needs a
majority of the old voters.

**Fix:** The leaver asks the voters for their membership, with the inquiry that every release answers; its own log never
gets the final entry. It exits once a majority of a non-joint membership without it reports that membership, or once the
others in it answer and are a majority. A voter's departure takes one membership change longer.

**Test:** `departures::leaver_waits_until_consensus_has_dropped_it`,
`voter_changes::tell_removed_voter_of_settled_membership`, and `quorums::voter_leaves_while_another_is_down` with real
processes.
