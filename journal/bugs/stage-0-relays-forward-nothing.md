# The relays of stage 0 forward no entry

- **Found by:** an independent tester of consensus.
- **Symptom:** with over 32 further machines in stage 0, most of them pulled each entry half a second late, and training fell from 8.6 to 0.3 steps a second.
- **Cause:** a lead sent entries through relays in every stage, but a relay forwards only those of its relaying lead, and stage 0 has none.
- **Fix:** the lead of stage 0 sends to each follower itself. Its validators need no copy, so only further machines count.
- **Test:** `many_machines_in_stage_0_receive_each_entry_without_a_request`. Its check that no relay is used was not run without the fix, and the rest of it passes either way.
- **Rerun:** the tester's script, with 36 further machines, reached 11 steps a second.
