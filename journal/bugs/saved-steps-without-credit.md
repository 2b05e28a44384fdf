# Saved steps earned an absent stage no credit

**Found by** independent testing of 61933e7, the clients' record.

**Symptom.** A stage finished eight steps and was paused before they were saved. It lacked their tokens for good.

**Cause.** Credit follows the plan as it is at the save, and a plan without an active share has no owners.

The same cause gave a failed replica's finished steps, up to `max_unsaved_steps`, to its substitutes. A new plan for a depleted stage starts at the first
unsaved step, so it also redivided the finished steps of every other stage.

**Fix.** With `SafetyRules`, a step of an absent stage is credited to the planned owners. With `LongRunRules`, the coordinator keeps a stage's plan as it is
when the stage's certificate arrives. If that plan has changed by the save, the save lists each member's tokens. The ledger ignores changes of the plan
within the entry of the save.

That left a failure that is recorded between the end of a reduction and the arrival of its certificate, and a change of the coordinator after the failure.
In both cases the substitutes got the share. With `LongRunRules`, the signed record of an update now names the revision of its reduction, and every member
of stage 0 keeps the replaced revisions of unsaved steps in memory. I had first ruled that out, because a replica that adopts an update would not know the
revision and the votes would split. That was wrong: an offer carries the whole record. Two revisions that give the same digest do split the votes, which at
worst aborts the attempt at once, like different digests. Listing each member's tokens in the record would need no history, but would add about 100 bytes to a heartbeat at 20 replicas.

**Cost.** One more field in each acknowledgement of an update, about 12 bytes before compression.

A review found that the history grew without a bound in a paused or finished run, which saves no step. It keeps 64 plans for each stage.

**A remainder.** A coordinator that had restarted, or skipped the named revision while catching up, used the present plan, so the substitutes got that share.
From protocol version 36 the ledger keeps the replaced revisions, with the same bound, and the history in memory is gone. A failure adds one stage's plan and a
new plan those of all stages, until `max_unsaved_steps` further steps are saved or the attempt is aborted. A run that stays at version 35 has no history.

**Ruled out.** Independent testing of 17a57dc asked whether the activation of version 35 splits the votes of a stage of two, if only one record names its revision.
The activation aborts the attempt, so both replicas compute the step again.

**Test.** The scripted tests in `credit`, and `credit_a_saved_step_to_a_stage_that_has_become_unavailable` and
`credit_a_step_by_the_plan_before_the_entry_that_saves_it` in the ledger.
