//! The smoothed training loss, and which losses are spikes.

use serde::{Deserialize, Serialize};

use super::CheckpointConfig;

/// The weight of a sample in the smoothed loss.
const SMOOTHING_WEIGHT: f32 = 0.2;
/// In nats. A low loss varies by a large factor between batches.
const MIN_SPIKE_HEIGHT: f32 = 1.0;
/// Replaces a loss that is not finite.
pub(super) const MAX_LOSS: f32 = 1e30;
/// Batches with ignored targets are pooled until they have this many targets, or those of a whole batch.
pub(super) const MIN_SAMPLE_TARGET_COUNT: u64 = 1024;
/// The first smoothed loss is the mean of this many sequences, or of `MAX_BASELINE_SAMPLE_COUNT` samples.
pub const BASELINE_SEQUENCE_COUNT: u64 = 32;
const MAX_BASELINE_SAMPLE_COUNT: u64 = 10;

pub(super) fn bound_loss(loss: f32) -> f32 {
    if loss.abs() < MAX_LOSS { loss } else { MAX_LOSS }
}

impl CheckpointConfig {
    /// Returns the highest loss that is no spike above a complete `baseline`.
    pub fn compute_loss_limit(&self, baseline: f32) -> f32 {
        (baseline * self.divergence_loss_ratio).max(baseline + MIN_SPIKE_HEIGHT)
    }
}

/// The losses of consecutive steps, which are compared with the trend as one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LossSample {
    pub first_step: u64,
    pub nats: f64,
    pub target_count: u64,
}

impl LossSample {
    pub fn compute_mean(&self) -> f32 {
        (self.nats / self.target_count.max(1) as f64) as f32
    }
}

/// The samples so far of a trend whose first smoothed loss is incomplete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct PartialBaseline {
    sample_count: u64,
    sequence_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LossTrend {
    pub smoothed_loss: f32,
    pub min_smoothed_loss: f32,
    pub consecutive_spike_count: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    partial_baseline: Option<PartialBaseline>,
    /// The steps of the consecutive spikes beyond one for each.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub pooled_step_count: u64,
}

impl LossTrend {
    pub fn new(loss: f32) -> Self {
        Self {
            smoothed_loss: loss,
            min_smoothed_loss: loss,
            consecutive_spike_count: 0,
            partial_baseline: Some(PartialBaseline::default()),
            pooled_step_count: 0,
        }
    }

    pub fn has_complete_baseline(&self) -> bool {
        self.partial_baseline.is_none()
    }

    /// A loss above the result is a spike. The margin grows with the standard error of a partial baseline.
    pub fn compute_limit(&self, config: &CheckpointConfig) -> f32 {
        let baseline = self.min_smoothed_loss;
        let limit = config.compute_loss_limit(baseline);
        self.partial_baseline.map_or(limit, |PartialBaseline { sequence_count, .. }| {
            baseline + (limit - baseline) * (BASELINE_SEQUENCE_COUNT as f32 / sequence_count.max(1) as f32).sqrt()
        })
    }

    pub fn is_spike(&self, loss: f32, config: &CheckpointConfig) -> bool {
        loss > self.compute_limit(config) && config.divergence_step_count > 0
    }

    /// Returns the smoothed loss after a further sample with `loss`.
    pub fn smooth_loss(&self, loss: f32) -> f32 {
        self.smoothed_loss + SMOOTHING_WEIGHT * (loss - self.smoothed_loss)
    }

    /// Adds the mean `loss` of `sequence_count` sequences from `step_count` steps.
    pub fn add_sample(&mut self, loss: f32, sequence_count: u64, step_count: u64, config: &CheckpointConfig) {
        if let Some(mut baseline) = self.partial_baseline.filter(|_| loss <= self.compute_limit(config)) {
            baseline.sample_count = baseline.sample_count.saturating_add(1);
            baseline.sequence_count = baseline.sequence_count.saturating_add(sequence_count);
            self.min_smoothed_loss += (loss - self.min_smoothed_loss) / baseline.sample_count as f32;
            self.smoothed_loss = self.min_smoothed_loss;
            let is_partial =
                baseline.sample_count < MAX_BASELINE_SAMPLE_COUNT && baseline.sequence_count < BASELINE_SEQUENCE_COUNT;
            self.partial_baseline = is_partial.then_some(baseline);
            (self.consecutive_spike_count, self.pooled_step_count) = (0, 0);
            return;
        }
        self.smoothed_loss = self.smooth_loss(loss);
        self.min_smoothed_loss = self.min_smoothed_loss.min(self.smoothed_loss);
        if self.is_spike(loss, config) {
            self.consecutive_spike_count = self.consecutive_spike_count.saturating_add(1);
            self.pooled_step_count = self.pooled_step_count.saturating_add(step_count.saturating_sub(1));
        } else {
            (self.consecutive_spike_count, self.pooled_step_count) = (0, 0);
        }
    }
}
