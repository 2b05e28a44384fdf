# Admission pauses for 10 minutes after many voters have left (open)

**Found by:** It was a documented limit of 61933e7.

**Symptom:** Four of seven voters leave, and one of the rest is down. The run trains, but a joiner gets no certificate
for 10 minutes.

**Cause:** The quorums for a pledge are counted from the largest sizes of the last 10 minutes.

**Fix:** None was tried. The delay keeps a Byzantine coordinator from evicting voters and getting one identity two
stages, as `equivocation::shrunken_voter_set_and_its_predecessor_do_not_both_sign` shows. Ending it early needs a
departure that the leaver signs and the voters verify, and would not help after crashes.

**Test:** `departures::known_issue_joiner_is_admitted_after_most_voters_have_left`, which is expected to fail.
