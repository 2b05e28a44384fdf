# An eviction during a grace period was refused again and again

**Found by** a reader of the coordinator's code.

**Symptom.** With steps of several minutes, a validator is cut off from stage 0 and its own stage. The coordinator then changed four times in 70 s.

**Cause.** Witnesses tell the coordinator whose eviction they would refuse, but only for members that are not live. A grace period kept the member live beyond its eviction timeout.
The refusal replaced the coordinator, which restarted the grace period.

**Fix.** A grace period ends when the eviction is due. A validator is evicted only after the ledger has listed it as not live for 1.5 s.

**Test.** `refused_evictions::coordinator_stays_although_an_eviction_is_due_within_a_grace_period`.

The same reader suspected that rolling outages stop the ledger after early evictions. That did not occur with a quarter of 16 validators cut off for 20 s at a time
(`evictions::ledger_commits_throughout_rolling_outages_of_a_quarter_of_the_validators`).
