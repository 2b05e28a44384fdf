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

**Open.** A coordinator that lacks the named revision uses the present plan, so the substitutes get that share and the stage's total is right. It must have
restarted, or skipped that revision while catching up, and have been elected, all between the failure and the save. The error is at most that
replica's share of `max_unsaved_steps` steps. Keeping the history in the ledger would close it; that was not tried.

A review found that the history grew without a bound in a paused or finished run, which saves no step. It now keeps 64 plans for each stage.

**Test.** The scripted tests in `credit`, whose expected failure shows the remainder, and `credit_a_saved_step_to_a_stage_that_has_become_unavailable` and
`credit_a_step_by_the_plan_before_the_entry_that_saves_it` in the ledger.
