# Voters that left at the same time stopped the run

**Found by:** Independent testing of 61933e7 (durability and admission).

**Symptom:** Three of six voters, or the old machines of two of three operators, got SIGTERM together. No vote moved,
all exited with 1, and the rest had no majority.

**Cause:** A change of the voters must keep a majority of those who sign it. The set without all leavers did not, and no
smaller step was tried.

**Fix:** If the final set is sound, the coordinator reaches it in steps that each keep a majority. Plain removal of one
leaver at a time was rejected on paper: it stalls when four of seven leave, and would shrink a stage whose members all
stop.

**Test:** `departures::half_or_more_of_the_voters_leave_at_once`,
`departures::all_operators_replace_their_machines_at_once`.
