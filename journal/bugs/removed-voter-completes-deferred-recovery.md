# A deferred recovery was installed after its voter's removal

**Found by** independent testing of bb19b77 (recovery), as a gap in [that fix](recovery-without-holders-replaces-run.md).

**Symptom.** The founders removed the voter of an ignored generation, whose replicas started within 15 s. Every node adopted that generation, lost
a confirmed deposit and stopped.

**Cause.** The voter's last answer still counted as a running holder of stage 0.

**Fix.** Answers of members that the node's own ledger has removed do not count.

**Test.** The scripted `deferred_recovery::removal_that_the_warning_names_ends_a_deferred_recovery_at_once`.
