# A learner without data or memory never became a replica

**Found by** independent testing of f03709e (pairs of features).

**Symptom.** A replica that was quarantined as `missing_input` stayed a learner after a graceful restart or an eviction. One more crash
then stopped saves.

**Cause.** The coordinator promoted only members that were current, which a member with a missing input is not. A leaving learner's wait
for its promotion, and a replica's objection to its lead, had the same condition.

**Fix.** All three accept a member that follows the saved version. Before protocol version 34 such a replica would be unavailable and
only raise the quorum, so it is not promoted there.

**Test.** `missing_inputs::learner_without_memory_becomes_a_replica_after_a_departure_or_an_eviction` in the scripted simulator.
