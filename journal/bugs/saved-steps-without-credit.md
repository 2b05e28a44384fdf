# Saved steps earned an absent stage no credit

**Found by** independent testing of 61933e7, the clients' record.

**Symptom.** A stage finished eight steps and was paused before they were saved. It lacked their tokens for good.

**Cause.** Credit follows the plan as it is at the save, and a plan without an active share has no owners.

**Fix.** With `SafetyRules`, such a step is credited to the planned owners. If only some replicas are absent, their substitutes still get the
credit, because an acknowledgement does not name the plan's revision. That moves at most `max_unsaved_steps` of one share within the stage,
and the manual states it.

**Test.** `tests::credit_a_saved_step_to_a_stage_that_has_become_unavailable` in the ledger.
