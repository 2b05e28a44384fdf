# One member with a low upload limit stalled the run

**Found by** independent testing of 61933e7 (admission). A joiner with `--max-upload 100kbit` got an equal share, and nothing was
saved for 23 s.

**Cause.** The report guessed that the planner ignored the limit, but it was reported. Fast links report no rate under light
traffic, so the planner assumed the only reported rate for everybody, and all replicas looked equal.

**Fix.** Unless most members report a rate, the others count as at least 100 Mbit/s.

**Test.** `give_no_work_to_the_only_replicas_that_report_a_slow_uplink` in `simulator/tests/scripted/stragglers.rs`.
