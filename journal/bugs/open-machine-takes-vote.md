# An operator whose key was also an open member had no vote

**Found by:** Independent testing of 61933e7 (admission).

**Symptom:** An open member was vetted and added a machine. Its stage had three operators and two votes, and stopped
after one crash.

**Cause:** The operator's oldest replica was its voting machine, although an open one cannot vote.

**Fix:** From protocol version 34 a vetted machine comes first. The coordinator sets the replicas again if the recorded
votes differ, which repairs an upgraded run.

**Test:** `holders::vetted_machine_votes_for_operator_whose_key_is_an_open_member`.
