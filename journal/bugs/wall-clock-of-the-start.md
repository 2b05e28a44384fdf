# A node kept the wall clock of its start

**Found by** independent testing of 61933e7, durability.

**Symptom.** After a clock that was 30 days ahead had been corrected, proposals and invitations still expired.

**Cause.** The state machine added monotonic time to the wall clock of the start.

**Fix.** The driver passes the wall clock before every tick. Timeouts still use only monotonic time.

**Test.** `lifecycle::nodes_follow_a_wall_clock_that_is_corrected_after_their_start`.
