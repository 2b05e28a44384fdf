# A ramp of scheduled changes stopped rotation

- **Found by:** an independent tester of training.
- **Symptom:** With a change in each of 40 steps, no rotation was saved.
- **Cause:** The save of the step before a change cancels the rotation that waits for it. The coordinator saw that abort and the save in one entry, and the save
  cleared the flag that makes the next rotation fold the saved version.
- **Fix:** A save that has cancelled a rotation keeps the flag.
- **Cost:** That rotation discards the part of a step that has run since the change.
- **Test:** `rotations_continue_while_every_step_has_a_scheduled_change`, which saw no rotation in 38 s before the fix.
