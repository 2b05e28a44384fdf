# Saved steps earned an absent stage no credit

**Found by** independent testing of 61933e7, the clients' record.

**Symptom.** A stage finished eight steps and was paused before they were saved. It lacked their tokens for good.

**Cause.** Credit follows the plan as it is at the save, and a plan without an active share has no owners.

The same cause gave a failed replica's finished steps, up to `max_unsaved_steps`, to its substitutes. A new plan for a depleted stage starts at the first
unsaved step, so it also redivided the finished steps of every other stage.

**Fix.** With `SafetyRules`, a step of an absent stage is credited to the planned owners. With `LongRunRules`, the coordinator keeps a stage's plan as it is
when the stage's certificate arrives. If that plan has changed by the save, the save lists each member's tokens. The ledger ignores changes of the plan
within the entry of the save.

**Open.** If a failure is recorded between the end of a reduction and the arrival of its certificate, or the coordinator changes after the failure, the
substitutes get that share. The stage's total is right. The exact revision would have to be in the signed record, but a replica that adopts or replays an
update does not know it, so the votes for one version would split.

**Test.** The scripted `credit::credit_finished_steps_to_replicas_that_fail_before_the_save`, and `credit_a_saved_step_to_a_stage_that_has_become_unavailable` and
`credit_a_step_by_the_plan_before_the_entry_that_saves_it` in the ledger. The expected failure in `credit` shows the remainder.
