# The working-space check stopped checkpoints and blocked a rollback

- **Found by:** independent testing of the [working-space check](checkpoints-fill-disk.md), which introduced it.
- **Symptom:** On disks with space for the retained checkpoints but not one more, no checkpoint completed again, a rollback
  waited indefinitely, and only that stage's replicas warned.
- **Cause:** A checkpoint expires only after its successor is complete, and the check refused the successor.
- **Fix:** A rollback's two checkpoints may use the working space, and so may one periodic checkpoint whose completion makes
  another file of the node expire. Every node's `status` names the stage once periodic checkpoints are dropped as incomplete.
- **Cost:** Such a checkpoint takes one snapshot of the working space until the earlier one expires. A disk that cannot hold
  `checkpoints.periodic_count` checkpoints still gets no new one, because the ledger does not drop a complete checkpoint for an
  incomplete one.
- **Tests:** `rollback_and_replacement_checkpoints_may_use_the_working_space` and
  `every_node_warns_of_dropped_periodic_checkpoints`, in `simulator/tests/scripted/deletions.rs`.
