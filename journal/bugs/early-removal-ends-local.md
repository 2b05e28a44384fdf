# A removal in the first second ends `local`

- **Found by:** `verdicts::remove_exactly_the_faulty_nodes_and_cancel_their_credit`, once, on a loaded machine.
- **Symptom:** "the node in ... failed (exit status: 11): the identity was removed from the run, because it disputed correct targets in step 1", 1.2 s after the start.
- **Cause:** `Supervisor::handle_tick` treats every exit as fatal until a status poll has shown the run as initialized. The false accuser was removed before that poll.
- **Fix:** a removal is never a failure of the formation. `local` warns, or replaces the node if it was the gateway.
- **Test:** `verdicts::local_continues_after_a_removal_before_its_first_status` suspends `local` until a node has been removed.
