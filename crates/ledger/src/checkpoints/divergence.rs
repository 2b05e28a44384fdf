//! Detects that training has diverged, and pauses it while good checkpoints remain.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Checkpoint;
use super::loss_trend::{LossSample, LossTrend, MAX_LOSS, MIN_SAMPLE_TARGET_COUNT, bound_loss};
use crate::Ledger;
use crate::version::Position;

/// A checkpoint is healthy while its loss is below that of the best one times this factor.
pub(super) const HEALTHY_LOSS_RATIO: f32 = 1.25;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Symptom {
    Loss { loss: f32, min_smoothed_loss: f32 },
    RefusedTensors { sender_stage_index: usize, reporter_stage_index: usize },
}

/// Why the ledger has paused the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Divergence {
    /// The first step that showed the symptom.
    step: u64,
    symptom: Symptom,
    /// The best checkpoint at the time of the pause.
    pub(super) served_position: Option<Position>,
}

impl fmt::Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "training has diverged at step {} and is paused: ", self.step)?;
        match self.symptom {
            Symptom::Loss { loss, min_smoothed_loss } => {
                write!(formatter, "the loss rose from {min_smoothed_loss:.3} to {loss:.3}")?
            }
            Symptom::RefusedTensors { sender_stage_index, reporter_stage_index } => {
                let (tensors, parameter) = match reporter_stage_index.cmp(&sender_stage_index) {
                    std::cmp::Ordering::Greater => ("activations", "max_activation_rms"),
                    std::cmp::Ordering::Less => ("activation gradients", "max_gradient_rms"),
                    std::cmp::Ordering::Equal => ("weight gradients", "max_weight_gradient_norm"),
                };
                write!(
                    formatter,
                    "the {tensors} of several replicas of stage {sender_stage_index} exceed containment.{parameter} \
                     or are not finite"
                )?;
            }
        }
        if let Some(Position { step, .. }) = self.served_position {
            write!(formatter, "; step {step} answers requests, and `propose rollback --step {step}` restores it")?;
        }
        Ok(())
    }
}

impl Ledger {
    /// Records the mean `loss` of the saved step's `target_count` targets. Returns whether the last sample is a spike.
    pub(super) fn record_training_loss(&mut self, loss: f32, target_count: u64) -> bool {
        let config = self.get_config().checkpoints.clone();
        let (step, mut loss) = (self.get_saved_step(), bound_loss(loss));
        if let Some(sample) = self.complete_sample(loss, target_count) {
            loss = sample.compute_mean();
            let sequence_count = sample.target_count.div_ceil(self.get_config().model.sequence_length as u64);
            let trend = self.checkpoints.loss_trend.get_or_insert(LossTrend::new(loss));
            trend.add_sample(loss, sequence_count, (step + 1).saturating_sub(sample.first_step), &config);
            let is_spike = trend.consecutive_spike_count > 0 || loss >= MAX_LOSS;
            self.check_versions_by_loss(sample.first_step, loss, is_spike);
        } else if step != self.total_steps {
            return self.checkpoints.loss_trend.is_some_and(|trend| trend.consecutive_spike_count > 0);
        }
        let fallback_position = self.checkpoints.fallback_position.take();
        let is_spike = |trend: &LossTrend| trend.consecutive_spike_count > 0 && config.divergence_step_count > 0;
        let Some(trend) = self.checkpoints.loss_trend.filter(is_spike) else { return false };
        let LossTrend { smoothed_loss, min_smoothed_loss, consecutive_spike_count, pooled_step_count, .. } = trend;
        let first_step = (step + 1).saturating_sub(consecutive_spike_count).saturating_sub(pooled_step_count);
        let is_trend_high = smoothed_loss > trend.compute_limit(&config);
        // After the last step, a spike cannot subside.
        let is_repeated = consecutive_spike_count > 1 && step < self.total_steps;
        if consecutive_spike_count >= config.divergence_step_count || (step == self.total_steps && is_trend_high) {
            self.pause_diverged_run(first_step, Symptom::Loss { loss, min_smoothed_loss });
        } else if is_trend_high || is_repeated {
            self.checkpoints.fallback_position = fallback_position.or_else(|| self.find_best_checkpoint());
        }
        true
    }

    /// Adds the saved step to the pending sample, and returns that once further targets cannot change its judgment much.
    fn complete_sample(&mut self, loss: f32, target_count: u64) -> Option<LossSample> {
        let empty_sample = LossSample { first_step: self.get_saved_step(), nats: 0.0, target_count: 0 };
        let mut sample = self.checkpoints.pending_sample.take().unwrap_or(empty_sample);
        sample.nats += f64::from(loss) * target_count as f64;
        sample.target_count = sample.target_count.saturating_add(target_count);
        let config = self.get_config();
        let required_count = MIN_SAMPLE_TARGET_COUNT.min(config.training.batch_tokens as u64);
        let exceeds_limit = |trend: LossTrend| {
            sample.nats > f64::from(trend.compute_limit(&config.checkpoints)) * required_count as f64
        };
        if sample.target_count >= required_count || self.checkpoints.loss_trend.is_some_and(exceeds_limit) {
            return Some(sample);
        }
        self.checkpoints.pending_sample = Some(sample).filter(|sample| sample.target_count > 0);
        None
    }

    /// Of the checkpoints that have passed a check, returns the one with the lowest smoothed loss.
    /// One that some stage has lost comes last, because it can neither answer nor be restored.
    pub(super) fn find_best_checkpoint(&self) -> Option<Position> {
        let candidates =
            self.checkpoints.list_ancestors().filter(|checkpoint| checkpoint.is_complete && !checkpoint.is_unchecked);
        let get_loss = |checkpoint: &Checkpoint| checkpoint.get_smoothed_loss().unwrap_or(MAX_LOSS);
        let is_lost = |checkpoint: &Checkpoint| {
            let lacks_holder = |stage_index| self.get_checkpoint_holders(checkpoint, stage_index).next().is_none();
            (0..self.get_stage_count()).any(lacks_holder)
        };
        let best = candidates.rev().min_by(|first, second| {
            is_lost(first).cmp(&is_lost(second)).then(get_loss(first).total_cmp(&get_loss(second)))
        });
        best.map(|checkpoint| checkpoint.saved.position)
    }

    /// Returns the last checked checkpoint whose loss is near that of the best one. After a slow divergence, it has more
    /// training than the best one.
    pub(super) fn find_last_healthy_checkpoint(&self) -> Option<Position> {
        let best = self.checkpoints.find_checkpoint(self.find_best_checkpoint()?)?;
        let max_loss = HEALTHY_LOSS_RATIO * best.saved.training_loss?;
        let is_healthy = |checkpoint: &&Checkpoint| {
            checkpoint.is_complete
                && !checkpoint.is_unchecked
                && checkpoint.saved.training_loss.is_some_and(|loss| loss < max_loss)
        };
        self.checkpoints.list_ancestors().rev().find(is_healthy).map(|checkpoint| checkpoint.saved.position)
    }

    pub(super) fn pause_diverged_run(&mut self, step: u64, symptom: Symptom) {
        let served_position = self.checkpoints.fallback_position.take().or_else(|| self.find_best_checkpoint());
        self.reject_unchecked_versions();
        self.checkpoints.divergence = Some(Divergence { step, symptom, served_position });
        self.set_schedule(self.total_steps, true);
    }

    /// Losses on different datasets are not comparable.
    pub(crate) fn forget_losses(&mut self) {
        let discarded_trend = self.checkpoints.loss_trend.take();
        (self.checkpoints.pending_sample, self.serving.validation) = (None, None);
        for checkpoint in &mut self.checkpoints.retained {
            (checkpoint.loss_trend, checkpoint.checked_loss) = (None, None);
        }
        self.request_baseline(discarded_trend);
    }

    /// Executes the founders' `resume`. One that cancels a rollback accepts nothing, so a diverged run stays paused.
    pub(crate) fn resume_training(&mut self) {
        // An entry of an earlier release does both.
        if self.checkpoints.rollback.is_none() || self.has_raft_rules() {
            self.dismiss_divergence();
        }
        self.cancel_rollback(None);
        self.set_schedule(self.total_steps, self.checkpoints.divergence.is_some());
    }

    /// The founders accept the saved version, and its loss as the new baseline.
    fn dismiss_divergence(&mut self) {
        if self.checkpoints.fallback_position.is_some()
            || self.checkpoints.divergence.is_some()
            || self.awaits_acceptance()
        {
            self.accept_saved_version();
        }
        let state = &mut self.checkpoints;
        if state.fallback_position.take().is_some() {
            (state.loss_trend, state.pending_sample) = (None, None);
        }
        if state.divergence.take().is_some() {
            (state.loss_trend, state.pending_sample, state.refusals, state.step_refusals) = Default::default();
        }
    }
}
