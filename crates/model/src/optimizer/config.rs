//! Optimizer hyperparameters and the learning-rate schedule.

use serde::{Deserialize, Serialize};

use super::newton_schulz::MAX_ITERATION_COUNT;
use crate::ModelError;

/// The lengths of the runs on which the defaults, and the settings of long runs, were tuned.
const TUNED_STEP_COUNTS: [f64; 2] = [100.0, 1000.0];

/// Muon for block and boundary matrices, and Adam with one second moment per row for the embedding and the head.
/// `journal/optimizer.md` records how the defaults were chosen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OptimizerConfig {
    /// The peak rate of block matrices, relative to an entry size of `1 / sqrt(fan-in)`.
    pub muon_learning_rate: f32,
    /// The peak rate of a narrow boundary's exit and entry, as the spectral norm of one update.
    pub boundary_learning_rate: f32,
    /// The peak rate of the embedding, whose entries start with deviation 1.
    pub embedding_learning_rate: f32,
    /// The peak rate of the head, relative to its initial deviation of `1 / width`.
    pub head_learning_rate: f32,
    /// Muon's Nesterov momentum.
    pub muon_momentum: f32,
    /// Orthogonalizes with this many Newton-Schulz iterations instead of a rational function. Five give the published
    /// Muon. It is off because it takes three times the operations; turn it on to compare with other implementations
    /// (`journal/optimizer.md`).
    pub newton_schulz_iteration_count: Option<usize>,
    /// Orthogonalizes groups of at most this many attention or feed-forward units separately. That makes an update
    /// several times faster at widths above 1,000. It is off because it raises the loss; turn it on when updates
    /// dominate the step (`journal/optimizer.md`).
    pub muon_group_size: Option<usize>,
    /// Decoupled weight decay of block matrices.
    pub weight_decay: f32,
    /// The decay rate of Adam's first moment.
    pub adam_beta1: f32,
    /// The decay rate of Adam's second moment.
    pub adam_beta2: f32,
    /// The norm to which each matrix's gradient is clipped.
    pub max_gradient_norm: f32,
    /// The fraction of the run over which rates rise linearly to their peak.
    pub warmup_fraction: f32,
    /// The final fraction of the run over which rates fall linearly to 0.
    pub decay_fraction: f32,
    /// In a stale stage, the weight of the newest gradient beside Muon's momentum; Nesterov's is 1. A higher weight
    /// compensates for part of the delay (`journal/staleness.md`).
    pub stale_gradient_weight: f32,
    /// A stage that lags by `k` versions runs its passes on its weights plus `k` times this times their last update
    /// (`journal/pipeline-depth.md`).
    pub extrapolation_gain: f32,
    /// Not a setting: see [`Self::with_staleness`].
    #[serde(skip)]
    pub is_stale: bool,
    /// A proposal's value of `model.rope_theta`. An update writes it into its result, so that every version is evaluated
    /// with its own value (`journal/scheduled-changes.md`).
    #[serde(skip)]
    pub rope_theta: Option<f32>,
}

impl Default for OptimizerConfig {
    fn default() -> Self {
        Self {
            muon_learning_rate: 0.06,
            boundary_learning_rate: 0.002,
            embedding_learning_rate: 0.15,
            head_learning_rate: 3.0,
            muon_momentum: 0.8,
            newton_schulz_iteration_count: None,
            muon_group_size: None,
            weight_decay: 0.05,
            adam_beta1: 0.9,
            adam_beta2: 0.95,
            max_gradient_norm: 1.0,
            warmup_fraction: 0.02,
            decay_fraction: 0.2,
            stale_gradient_weight: 4.0,
            extrapolation_gain: 0.0,
            is_stale: false,
            rope_theta: None,
        }
    }
}

impl OptimizerConfig {
    /// Returns the settings for training from random weights for `total_steps`. Between the two lengths at which they
    /// were tuned, they are linear in the logarithm of the length.
    pub fn create_for_length(total_steps: u64) -> Self {
        let [short_length, long_length] = TUNED_STEP_COUNTS;
        let length = (total_steps as f64).clamp(short_length, long_length);
        let weight = libm::log(length / short_length) / libm::log(long_length / short_length);
        let interpolate = |short: f32, long: f64| {
            let value = f64::from(short) + weight * (long - f64::from(short));
            ((value * 1e4).round() / 1e4) as f32
        };
        let short = Self::default();
        Self {
            muon_learning_rate: interpolate(short.muon_learning_rate, 0.03),
            embedding_learning_rate: interpolate(short.embedding_learning_rate, 0.05),
            head_learning_rate: interpolate(short.head_learning_rate, 1.0),
            muon_momentum: interpolate(short.muon_momentum, 0.92),
            warmup_fraction: interpolate(short.warmup_fraction, 0.05),
            decay_fraction: interpolate(short.decay_fraction, 0.8),
            ..short
        }
    }

    /// Returns the settings for several thousand steps with more than two in flight (`journal/pipeline-depth.md`).
    pub fn create_for_deep_pipeline() -> Self {
        Self {
            muon_learning_rate: 0.02,
            embedding_learning_rate: 0.02,
            head_learning_rate: 0.5,
            muon_momentum: 0.96,
            adam_beta1: 0.5,
            warmup_fraction: 0.05,
            decay_fraction: 0.95,
            extrapolation_gain: 0.7,
            ..Self::default()
        }
    }

    /// Returns the settings of one stage. `is_stale` says whether overlapped steps delay its gradients.
    pub fn with_staleness(&self, is_stale: bool) -> Self {
        Self { is_stale, ..self.clone() }
    }

    /// Checks every parameter.
    pub fn validate(&self) -> Result<(), ModelError> {
        let below_one = 0.9999;
        for (parameter, value, range) in [
            ("optimizer.muon_learning_rate", self.muon_learning_rate, 0.0..=1.0),
            ("optimizer.boundary_learning_rate", self.boundary_learning_rate, 0.0..=1.0),
            ("optimizer.embedding_learning_rate", self.embedding_learning_rate, 0.0..=100.0),
            ("optimizer.head_learning_rate", self.head_learning_rate, 0.0..=100.0),
            ("optimizer.muon_momentum", self.muon_momentum, 0.0..=below_one),
            ("optimizer.weight_decay", self.weight_decay, 0.0..=1.0),
            ("optimizer.adam_beta1", self.adam_beta1, 0.0..=below_one),
            ("optimizer.adam_beta2", self.adam_beta2, 0.0..=below_one),
            ("optimizer.max_gradient_norm", self.max_gradient_norm, 1e-6..=1e6),
            ("optimizer.warmup_fraction", self.warmup_fraction, 0.0..=1.0),
            ("optimizer.decay_fraction", self.decay_fraction, 0.0..=1.0),
            ("optimizer.stale_gradient_weight", self.stale_gradient_weight, 0.0..=100.0),
            ("optimizer.extrapolation_gain", self.extrapolation_gain, 0.0..=1.0),
        ] {
            let requirement = format!("must be between {} and {}", range.start(), range.end());
            ModelError::check_config(range.contains(&value), parameter, value, requirement)?;
        }
        self.rope_theta.into_iter().try_for_each(crate::rope::check_rope_theta)?;
        ModelError::check_config(self.muon_group_size != Some(0), "optimizer.muon_group_size", 0, "must be positive")?;
        let iteration_count = self.newton_schulz_iteration_count.unwrap_or(MAX_ITERATION_COUNT);
        ModelError::check_config(
            (1..=MAX_ITERATION_COUNT).contains(&iteration_count),
            "optimizer.newton_schulz_iteration_count",
            iteration_count,
            format!("must be between 1 and {MAX_ITERATION_COUNT}"),
        )
    }

    /// Returns the factor in `0..=1` on all peak rates at the 1-based `step` of a run of `total_steps`.
    pub fn get_learning_rate_scale(&self, step: u64, total_steps: u64) -> f32 {
        let get_ramp =
            |step_count: u64, fraction: f32| step_count as f64 / (f64::from(fraction) * total_steps as f64).max(1.0);
        let remaining_step_count = total_steps.saturating_add(1).saturating_sub(step);
        get_ramp(step, self.warmup_fraction).min(get_ramp(remaining_step_count, self.decay_fraction)).min(1.0) as f32
    }
}
