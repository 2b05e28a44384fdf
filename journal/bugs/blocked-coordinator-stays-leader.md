# A coordinator with a blocked disk stayed the leader

**Found by** independent testing of f175d61, in the core.

**How it showed.** While writes to the coordinator's directory blocked, the whole run stopped, although every stage had
a majority with working disks.

**Cause.** The event loop blocked in a write to `events.jsonl`. Consensus and the network have other threads, which
kept sending heartbeats, so no voter campaigned.

**Fix.** Each tick of the loop renews the member's candidacy for 30 s plus the timeout margin. Without it, the member
steps down and does not campaign. Writing the history on another thread would have covered only this one call, and a
killed process must have recorded every event before its last message. The timeout is long so that an overloaded loop
causes no elections.

**Test.** `replace_a_leader_whose_candidacy_is_not_renewed`. On real processes with delayed writes, a training and a
paused run both continued under another coordinator.

**Cost.** Such a fault still stops the run for about 30 s.
