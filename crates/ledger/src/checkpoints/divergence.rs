//! Detects that training has diverged, and pauses it while good checkpoints remain.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Checkpoint, CheckpointConfig};
use crate::feature::Feature;
use crate::version::Position;
use crate::{Ledger, MemberId};

/// The weight of a step in the smoothed loss.
const SMOOTHING_WEIGHT: f32 = 0.2;
/// In nats. A low loss varies by a large factor between batches.
const MIN_SPIKE_HEIGHT: f32 = 1.0;
/// Replaces a loss that is not finite.
const MAX_LOSS: f32 = 1e30;
/// Refused tensors from this many replicas of one stage, or from its quorum, are not due to their hardware.
const MAX_FAULTY_SENDER_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LossTrend {
    smoothed_loss: f32,
    min_smoothed_loss: f32,
    consecutive_spike_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Symptom {
    Loss { loss: f32, min_smoothed_loss: f32 },
    RefusedTensors { sender_stage_index: usize, reporter_stage_index: usize },
}

/// Why the ledger has paused the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Divergence {
    /// The first step that showed the symptom.
    step: u64,
    symptom: Symptom,
    /// Of the checkpoints on which a step has run without it, the one with the lowest smoothed loss.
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
    /// Returns whether `loss`, that of the saved step, is a spike.
    pub(super) fn record_training_loss(&mut self, loss: f32) -> bool {
        let CheckpointConfig { divergence_loss_ratio, divergence_step_count, .. } = self.get_config().checkpoints;
        let (step, loss) = (self.get_saved_step(), if loss.abs() < MAX_LOSS { loss } else { MAX_LOSS });
        let initial_trend = LossTrend { smoothed_loss: loss, min_smoothed_loss: loss, consecutive_spike_count: 0 };
        let trend = self.checkpoints.loss_trend.get_or_insert(initial_trend);
        trend.smoothed_loss += SMOOTHING_WEIGHT * (loss - trend.smoothed_loss);
        trend.min_smoothed_loss = trend.min_smoothed_loss.min(trend.smoothed_loss);
        let limit = (trend.min_smoothed_loss * divergence_loss_ratio).max(trend.min_smoothed_loss + MIN_SPIKE_HEIGHT);
        let is_spike = loss > limit && divergence_step_count > 0;
        trend.consecutive_spike_count = if is_spike { trend.consecutive_spike_count.saturating_add(1) } else { 0 };
        let LossTrend { smoothed_loss, min_smoothed_loss, consecutive_spike_count } = *trend;
        // After the last step, a spike cannot subside.
        if is_spike
            && (consecutive_spike_count >= divergence_step_count || (step == self.total_steps && smoothed_loss > limit))
        {
            self.pause_diverged_run(
                (step + 1).saturating_sub(consecutive_spike_count),
                Symptom::Loss { loss, min_smoothed_loss },
            );
        }
        is_spike
    }

    /// Compares a report of an invalid tensor with the others of this step. Returns whether they exonerate `sender`.
    pub(crate) fn diagnose_refusal(&mut self, reporter: MemberId, sender: MemberId) -> bool {
        if !self.is_active(Feature::Checkpoints) || !self.is_quorum_replica(reporter) {
            return false;
        }
        if self.checkpoints.divergence.is_some() || !self.is_quorum_replica(sender) {
            return self.checkpoints.divergence.is_some();
        }
        let [reporter_stage_index, sender_stage_index] = [reporter, sender].map(|id| self.members[&id].stage_index);
        self.checkpoints.refusals.insert((reporter, sender));
        let refusals =
            self.checkpoints.refusals.iter().filter(|(_, id)| self.get_member_stage(*id) == Some(sender_stage_index));
        let senders = BTreeSet::from_iter(refusals.clone().map(|(_, sender)| *sender));
        let explains_all = |member_id| refusals.clone().all(|pair| pair.0 == member_id || pair.1 == member_id);
        if self.count_quorum_members(&senders) < self.get_quorum_size(sender_stage_index).min(MAX_FAULTY_SENDER_COUNT)
            || explains_all(sender)
        {
            return false;
        }
        if explains_all(reporter) {
            // Another replica takes the reporter's work, and accepts or refuses the same tensors.
            self.set_availability(reporter, false);
        } else {
            self.admission.containment.forget_incidents();
            self.pause_diverged_run(
                self.get_saved_step() + 1,
                Symptom::RefusedTensors { sender_stage_index, reporter_stage_index },
            );
        }
        true
    }

    fn pause_diverged_run(&mut self, step: u64, symptom: Symptom) {
        let candidates = self.checkpoints.retained.iter().filter(|checkpoint| {
            checkpoint.is_complete && !checkpoint.is_abandoned && checkpoint.saved.position.step + 1 < step
        });
        let get_loss = |checkpoint: &Checkpoint| checkpoint.loss_trend.map_or(MAX_LOSS, |trend| trend.smoothed_loss);
        let best = candidates.rev().min_by(|first, second| get_loss(first).total_cmp(&get_loss(second)));
        let served_position = best.map(|checkpoint| checkpoint.saved.position);
        self.checkpoints.divergence = Some(Divergence { step, symptom, served_position });
        self.set_schedule(self.total_steps, true);
    }

    /// Losses on different datasets are not comparable.
    pub(crate) fn forget_losses(&mut self) {
        (self.checkpoints.loss_trend, self.serving.validation) = (None, None);
        self.checkpoints.retained.iter_mut().for_each(|checkpoint| checkpoint.loss_trend = None);
    }

    /// The founders accept the saved version, and its loss as the new baseline.
    pub(crate) fn dismiss_divergence(&mut self) {
        if self.checkpoints.divergence.take().is_some() {
            (self.checkpoints.loss_trend, self.checkpoints.refusals) = Default::default();
        }
    }
}
