# A stage of three was not checked while one replica was quarantined

**Found by** independent testing of 61933e7 (training). With one slow replica in quarantine, a replica that flipped the sign
of its weight gradients got no verdict in 250 saved steps.

**Cause.** The challenger required two *available* operators besides the producer, although a quarantined one votes.

**Fix.** It counts live operators, prefers a working checker, and tries a quarantined one after a timeout. If one replica has
all the work, the quarantined ones that receive its sums sample them at the full rate.

With a single working checker, that checker could fail every challenge of an honest producer. Timeouts of tensors then count
against nobody, and a retry is urgent. The challenger of a contribution or a sum is its checker, so those timeouts still
count, unless it has disputed the result. The cost: in such a stage, modified code can decline proofs of tensors unpunished.

**Tests.** `reach_a_verdict_in_a_stage_of_three_with_quarantined_replicas` in `simulator/tests/scripted/verdicts.rs`, and
`quarantine_nobody_for_a_silent_checker_while_the_other_one_is_quarantined` in `withholding.rs`.
