# A lead without CPU time kept its role and its work

- **Found by:** an independent tester of training under faults.
- **Symptom:** A stage's lead ran with `nice 19` beside two busy loops. The run stayed at about 30% of its rate, whereas a follower with the same fault lost its work.
- **Cause:** Only a lead judges a lead. It counted a pause only beyond its timeout margin, which those pauses had raised.
- **Fix:** A lead measures its pauses against the median margin of its followers. So a stage in which most machines are overloaded still keeps its lead.
- **Test:** `replace_a_pausing_lead_whose_machine_has_raised_its_timeout_margin`.
- **Still open on real processes.** One rerun of the tester's case had two quarantines instead of none, but 0.45 to 1.75 steps a second against 2.8. That was not traced.
- **No expected failure.** In the scripted cluster, a lead that is stopped for half of each second loses its role, and the run regains its whole rate. One that is stopped for 250 of
  every 300 ms, with a margin of 1 s, halves the rate. But so does such a follower, whereas the real one lost its work, so that may be another cause.
