//! The checkpoints' part of [`LedgerConverter`].

use super::divergence::HEALTHY_LOSS_RATIO;
use crate::LedgerConverter;

impl LedgerConverter<'_> {
    /// Stops serving the saved version, and marks the checkpoints for which no later loss without a spike has vouched.
    pub fn mark_unchecked_versions(&mut self) {
        let ledger = &mut *self.0;
        ledger.checkpoints.checks = Default::default();
        let spike_step_count = (ledger.checkpoints.loss_trend.filter(|trend| trend.consecutive_spike_count > 0))
            .map_or(0, |trend| trend.consecutive_spike_count.saturating_add(trend.pooled_step_count));
        let lag = ledger.get_config().get_max_depth().saturating_add(spike_step_count);
        let last_checked_step = ledger.get_saved_step().saturating_sub(lag);
        for checkpoint in &mut ledger.checkpoints.retained {
            checkpoint.is_unchecked = checkpoint.saved.position.step > last_checked_step;
        }
        if spike_step_count > 0 {
            ledger.reject_unchecked_versions();
        }
        if ledger.checkpoints.get_served_checkpoint().is_some_and(|checkpoint| checkpoint.is_unchecked) {
            self.serve_best_checkpoint();
        }
    }

    /// Release 0.5.0 has passed the failed checkpoints before a rollback's target, and given them about the target's loss.
    /// The ledger does not show which those are, so no checkpoint with such a loss ranks before the target.
    pub fn prefer_rollback_target(&mut self) {
        let state = &mut self.0.checkpoints;
        let Some(target) = state.find_rollback_target().filter(|target| target.can_answer()) else { return };
        let (target_position, Some(target_loss)) = (target.saved.position, target.get_smoothed_loss()) else { return };
        let served_position = state.divergence.as_ref().map_or(state.fallback_position, |it| it.served_position);
        let mut demotes_served = false;
        for checkpoint in state.retained.iter_mut().filter(|it| !it.is_abandoned && it.saved.position < target_position)
        {
            if checkpoint.checked_loss.is_some_and(|loss| (loss..HEALTHY_LOSS_RATIO * loss).contains(&target_loss)) {
                checkpoint.checked_loss = Some(target_loss);
                demotes_served |= served_position == Some(checkpoint.saved.position);
            }
        }
        if demotes_served {
            self.serve_best_checkpoint();
        }
    }

    fn serve_best_checkpoint(&mut self) {
        let best_position = self.0.find_best_checkpoint();
        match &mut self.0.checkpoints.divergence {
            Some(divergence) => divergence.served_position = best_position,
            None => self.0.checkpoints.fallback_position = best_position,
        }
    }
}
