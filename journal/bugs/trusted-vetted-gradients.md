# A modified vetted replica can get a wrong gradient saved (open)

**Found by** the project itself ([check-at-use.md](../check-at-use.md), [verified-work.md](../verified-work.md)). It needs a modified node.

**Symptom.** One vetted replica's offered update is adopted with any gradient. A producer can decline to prove a small share of its results. With the whitened
reduction, a shard owner's own contribution is not checked.

**Why it stays.** After a repair, one replica may be the only one that has finished a step, so requiring two offers deadlocks. A missing proof cannot be told from a lost
message, so only a high rate of them can be punished. Only the producer has its quantization residual, so nobody can recompute its contribution exactly.

**Failed attempts.**

| Change | Result |
| --- | --- |
| Adopt no unsaved update from any replica | The false gradient is refused. But an honest repair in which one replica has finished the step now aborts the attempt (`adopt_a_step_that_only_a_vetted_machine_without_a_vote_has_finished`), and the same replica can still falsify its own contribution |
| An answer cancels 0.05 of an omission instead of at least 0.25 | A producer that declines a tenth of its proofs still keeps its work for 300 steps, and a silent checker gets a replica quarantined (`quarantine_nobody_for_a_silent_checker`) |

**Tests.** `false_offers::known_issue_vetted_replicas_false_gradient_is_refused`, `known_issues::known_issue_replica_that_declines_some_proofs_is_quarantined`.
`verdicts::known_issue_shard_owners_wrong_whitened_contribution_is_detected` shows the own contribution, and `verdicts::detect_a_shard_owners_wrong_contribution` is its control without whitening.
