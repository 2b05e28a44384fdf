# Two pauses of a stage of three started their handovers together

- **Found by:** the rerun of an independent tester's script for memory limits.
- **Symptom:** When the third replica returned, both deferred pauses began at once, and requests got a 503 for a second.
- **Cause:** Each node saw one spare replica. Only a cancelled handover had a random delay.
- **Fix:** After a shortage, and at the first attempt in a stage of up to four, replicas start 2.5 s apart in the order of their IDs.
- **Failed attempt:** 1 s apart. The first replica was the lead, and its successor reported both departures together.
- **Cost:** A pause or a restart for new limits in such a stage starts up to 7.5 s later, and one after a shortage up to 18 s later. In a larger stage,
  replicas with one schedule still start together, and cancel if too few remain.
- **Test:** `unconfirmed_pauses::replicas_that_can_pause_at_the_same_moment_leave_two_available`.
