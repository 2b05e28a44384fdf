# After a rollback, a checkpoint that had failed its check passed it

- **Found by:** an independent tester of clients' records.
- **Symptom:** A checkpoint with a loss of 7.9 became checked after a rollback to a later, healthy one. It could be published, and answered at the next divergence as the best one.
- **Cause:** A rollback forgot the step of the last spike, so the next healthy loss passed every earlier checkpoint, and ranked it by that loss.
- **Fix:** Losses pass no checkpoint before the rollback's target. This also holds for a stored run that has not trained since its rollback.
- **Cost:** None.
- **Test:** `checkpoint_that_has_failed_its_check_never_passes_after_a_rollback`.

## Checkpoints that 0.5.0 has already passed (partly open)

The ledger keeps no past spike, so it does not show which checkpoints those are. But each got the smoothed loss just after the rollback, which is at
least 0.8 times the target's after one step.

- **Fix:** The conversion raises every such loss before the last target to the target's, and the newer checkpoint wins a tie. A run that has already diverged selects again.
- **Cost:** A healthy checkpoint whose loss is up to a fifth below the target's is no longer the best one, and can expire.
- **Rejected, by reasoning:** Marking all checkpoints before the target as unchecked. No later loss can pass them again, so every healthy pin among them could
  no longer be published, and published ones would stop answering. An exact fix must score each again, and gateways check only the saved version.
- **Open:** Such a checkpoint stays checked, so the founders can publish or restore it, and it answers if the later ones are lost. The fix also misses it if it is
  the newest retained one from before the rollback, or if a later rollback's target has a much higher loss.
- **Tests:** `checkpoint_that_release_0_5_0_has_wrongly_passed_does_not_answer_at_a_divergence`, and the expected failure
  `known_issue_checkpoint_that_release_0_5_0_has_wrongly_passed_cannot_be_published`. Both replay under the earlier rule, because no fixture has a rollback.
