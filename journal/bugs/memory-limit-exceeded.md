# A node can exceed `--max-memory` (open)

**Found by** the project itself ([memory-budget.md](../memory-budget.md)).

**Symptom.** The budget can be exceeded by a share of the batch above the equal one, by a large dataset manifest, and after a proposal that enlarges the batch.

**Cause.** The limits bound tapes, versions and caches, but a replica keeps the boundary tensors of every microbatch of its share, and the planner does not know its budget.
The manifest is not in the estimate.

**Not fixed.** Reports and plans would need each replica's largest share, and a rule for a stage whose replicas together cannot hold the batch. No attempt was made.
`status` warns when the estimate exceeds the budget.

**Test.** `memory::model::tests::known_issue_selected_limits_fit_the_budget_after_the_batch_has_grown`, on the estimate. The manifest has no test.
