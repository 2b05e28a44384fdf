# Removals of several voters stopped a healthy run

**Found by:** Independent testing of 61933e7 (admission).

**Symptom:** One `submit` removed three of six voters. All were `Committed`, the three exited, and nothing committed
again.

**Cause:** A removed node exits at the entry, and nothing checked that the other voters were a majority.

**Fix:** The coordinator withholds a removal or revocation in stage 0 until the other running voters are a majority in
Raft, in the ledger and in the set that it is proposing, and commits one an entry. Meanwhile it evicts the target as if
it were leaving. The cost: a voter that the ledger cannot spare keeps its stage until a successor joins, and `status`
says so.

**Test:** `departures::half_of_the_voters_are_removed_at_once`,
`departures::removal_waits_until_consensus_has_dropped_its_target`,
`departures::removal_of_needed_voter_waits_for_successor_and_says_so`.
