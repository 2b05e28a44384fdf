//! The checkpoints' part of [`LedgerConverter`].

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
            let best_position = ledger.find_best_checkpoint();
            match &mut ledger.checkpoints.divergence {
                Some(divergence) => divergence.served_position = best_position,
                None => ledger.checkpoints.fallback_position = best_position,
            }
        }
    }
}
