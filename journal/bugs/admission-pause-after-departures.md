# Admission pauses for 10 minutes after many voters have left

**Found by:** It was a documented limit of 61933e7.

**Symptom:** Four of seven voters leave, and one of the rest is down. The run trains, but a joiner gets no certificate
for 10 minutes. Independent testing of 62b3678 (churn) met the pause with no voter down, after five voters had become four and
two of four witnesses had left. Five voters need all five answers or a majority of the witnesses. The manual had omitted that case.

**Cause:** The quorums for a pledge are counted from the largest sizes of the last 10 minutes.

**Why it stays:** The delay keeps a Byzantine coordinator from evicting voters and getting one identity two stages, as
`equivocation::shrunken_voter_set_and_its_predecessor_do_not_both_sign` shows.

**Failed attempt:** A leaving voter sent the digest of its pledge records as it exited, and each voter with the same records
lowered its floor for a witnessed quorum by one. That was written and withdrawn, because a leaver can restart. With seven voters,
an honest and a Byzantine one then pledge one stage, with witnesses and the leaver's notice. The leaver restarts, a forged ledger hides that
from the honest voter, and the other six pledge a second stage without witnesses. Only the Byzantine voter has recorded both. This
sequence comes from reading the code, and was not run.

| Repair | Obstacle |
| --- | --- |
| A leaver answers no pledge for 10 minutes | Restarting the voters one by one would cause the same pause. |
| A leaver stores its departure, and its answers need witnesses for 10 minutes | Not built. It adds a stored record and a third kind of answer to the quorum rules. |

No notice helps after evictions, which only the coordinator attests, or after half of the witnesses have left.

**Test:** `departures::known_issue_joiner_is_admitted_after_most_voters_have_left` and
`known_issue_joiner_is_admitted_after_a_voter_and_half_of_the_witnesses_have_left`, which are expected to fail.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
A leaver ratifies the next committee before it exits.
The test is `departures::joiner_is_admitted_after_most_voters_have_left`.
