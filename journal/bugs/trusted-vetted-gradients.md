# A modified vetted replica can get a wrong gradient saved (open)

**Found by** the project itself ([check-at-use.md](../check-at-use.md), [verified-work.md](../verified-work.md)). It needs a modified node.

**Symptom.** One vetted replica's offered update is adopted with any gradient. A producer can decline to prove a small share of its results. With the whitened
reduction, a shard owner's own contribution is not checked.

**Why it stays.** After a repair, one replica may be the only one that has finished a step, so requiring two offers deadlocks. A missing proof cannot be told from a lost
message, so only a high rate of them can be punished. Only the producer has its quantization residual, so nobody can recompute its contribution exactly.

**Tests.** `false_offers::known_issue_vetted_replicas_false_gradient_is_refused`, `known_issues::known_issue_replica_that_declines_some_proofs_is_quarantined`.
The own contribution has no test.
