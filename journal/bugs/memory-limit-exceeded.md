# A node can exceed `--max-memory`

**Found by** the project itself ([memory-budget.md](../memory-budget.md)).

**Symptom.** Memory exceeded the budget after a proposal had raised the batch, with a share above the equal one, and with a large dataset manifest.
In the last two cases `status` gave no warning.

**Cause.** A replica keeps the boundary tensors of every microbatch of its share, but the estimate assumed an equal share of the batch. The manifest was not in it.

**Fix.** A node whose lowest limits cannot hold an equal share of an enlarged batch takes no training work, as with enlarged microbatches. It still votes,
and `status` names the setting. The estimate also follows the node's share in the plans and the shards of its manifests, so the other limits shrink
to make room, and `status` warns if they cannot.

**Cost.** If no replica of a stage can hold the enlarged batch, training waits until the founders lower it, even where the estimate was too high. A replica
with a tight budget and a large share recomputes more tapes and keeps fewer unsaved updates.

A budget near the requirement was still exceeded by a much larger share, until [plans respected the memory](share-exceeds-memory.md). The genesis does not have
the manifest's size, so a node learns only after its admission that its budget is below its need.

**Tests.** `scheduled_changes::founders_can_undo_a_batch_that_exceeds_the_memory_of_every_voter`, `large_datasets::status_says_when_the_manifest_exceeds_the_memory_budget`,
and on the estimate, in `memory::model::tests`, `selected_limits_fit_the_budget_after_the_batch_has_grown` and `selected_limits_leave_room_for_a_larger_share`.

The estimate also omitted the rows that key shift and token shift keep beside a cache, about 3% of it (`peak_covers_the_rows_of_key_shift`).
