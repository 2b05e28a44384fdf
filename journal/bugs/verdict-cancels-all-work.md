# One verdict ended the revenue from all of an operator's past work

**Found by** the review of 0.3.0.

**Symptom.** One hardware fault on one machine cost an operator its whole share of later revenue, from weeks of checked work.

**Fix.** With `SafetyRules`, a verdict cancels as much work as the whole stage does in 100 steps, twice as long as a persistent error stays
undetected. The third verdict cancels everything. Work that an earlier verdict has cancelled stays cancelled.

**Test.** `tests::cancel_the_work_of_a_hundred_steps_after_a_verdict` in the ledger.
