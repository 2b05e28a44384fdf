# A first voter whose clock was ahead at its start blocked the formation

- **Found by:** an independent tester.
- **Symptom:** The run did not form after the clock's correction, and `status` no longer named the start deadline.
- **Cause:** The start compared the deadline with the clock once, and `status` compared it with the present clock.
- **Fix:** A voter that has started after the deadline compares it with the present clock, in one function for votes, recovery reports and `status`. The reason also names the clock.
- **Test:** `rejoining::first_voter_forms_the_run_once_its_clock_is_corrected_to_before_the_deadline`.
