# An outranked recovery cancelled a newer one

**Found by** simulator seed 2200286 at 4e6d519.

**Symptom.** The founders abandoned a recovery that had warned, and submitted another with a different first voter. That voter started no survey
until the abandoned one had expired after 60 s.

**Cause.** Only the lease ranks recoveries, and a survey takes its own node's lease with its first request. A request of the older recovery that
arrived before that tick renewed the old lease and dropped the new survey. In the seed, this happened at every submission.

**Fix.** A node refuses the request of a recovery that its own survey outranks. It costs nothing.

**Test.** The scripted `recovery::request_of_an_outranked_recovery_does_not_cancel_a_survey_before_its_first_tick`.
