//! The settings of a run. They are part of the genesis, so every node has the same ones.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_model::compute::StageConfig;
use shapeshift_model::{
    CodecConfig, ModelConfig, ModelError, OptimizerConfig, StaleMicrobatches, compute_stage_lag,
    get_encoded_byte_count, get_microbatch_position,
};

use crate::admission::{ContainmentConfig, PlacementConfig, PlacementConfigError};
use crate::checkpoints::CheckpointConfig;
use crate::serving::ServingConfig;
use crate::version::Digest;

/// Bounds the routing tables and the per-step bookkeeping of a node.
const MAX_MICROBATCH_COUNT: usize = 1 << 16;
/// Bounds the versions and tapes that a node holds at once.
pub const MAX_STEPS_IN_FLIGHT: u64 = 16;
/// Keeps the sizes that derive from a microbatch far from overflow. In f32 this many values take 16 GiB.
pub(crate) const MAX_MICROBATCH_VALUE_COUNT: usize = 1 << 32;

/// Everything that the founders configure.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RunConfig {
    pub model: ModelConfig,
    pub optimizer: OptimizerConfig,
    pub codec: CodecConfig,
    pub training: TrainingConfig,
    pub rotation: RotationConfig,
    pub membership: MembershipConfig,
    pub placement: PlacementConfig,
    pub serving: ServingConfig,
    /// The digest of each stage of an imported model. Without them the initial weights are random.
    pub imported_digests: Vec<Digest>,
    /// Absent in runs that 0.2.0 or an earlier release created.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub imported_model: Option<ImportedModelConfig>,
    pub containment: ContainmentConfig,
    pub checkpoints: CheckpointConfig,
}

/// What an imported model requires of its run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportedModelConfig {
    /// The limit on `model.sequence_length`.
    pub max_position_embeddings: usize,
    /// Identifies the vocabulary of the model's tokenizer, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vocabulary_digest: Option<Digest>,
}

/// The batch and the length of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrainingConfig {
    /// The total step count. It sets the learning-rate schedule.
    pub steps: u64,
    /// Tokens in one step; a multiple of the sequence length.
    pub batch_tokens: usize,
    /// Sequences in one message. Every hop of a step waits for one whole microbatch, so small is fast.
    pub microbatch_sequences: usize,
    /// How many steps may run ahead of the saved step.
    pub max_unsaved_steps: u64,
    /// Keeps several steps in flight, which multiplies the steps a second of a latency-bound run. It raises the loss of a
    /// short run, so a new run has it only if it is long and has many stages (`journal/staleness.md`).
    pub overlap_steps: bool,
    /// With `overlap_steps`, the coordinator keeps at least this many steps in flight.
    pub min_steps_in_flight: u64,
    /// With `overlap_steps`, the most steps in flight. A longer run affords more (`journal/pipeline-depth.md`).
    pub max_steps_in_flight: u64,
    /// The leading fraction of the stages that do not wait for the previous step's update with two steps in flight.
    pub stale_stage_fraction: f32,
    /// With two steps in flight, only this fraction of stage 0's microbatches is stale, and linearly less in later stages.
    /// A step that links or processors limit then costs less loss. Without it all microbatches of a stale stage are
    /// stale, which a step that latency limits needs (`journal/partial-staleness.md`).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale_microbatch_fraction: Option<f32>,
    pub routing: Routing,
    /// A larger encoded gradient is reduced in stripes of at most this size, and the weight gradients and the update of
    /// one matrix overlap the transfer of others.
    pub reduction_stripe_bytes: usize,
    /// Replicas recompute samples of each other's results, and remove those that are wrong.
    pub verify_work: bool,
}

/// How microbatches are assigned to replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Routing {
    /// By measured compute speed, uplink rate and round-trip time.
    #[default]
    Measured,
    /// An equal split over random routes. It gains nothing, so it is off; it is the baseline of the `uneven`
    /// benchmark (`journal/planning.md`).
    Random,
}

impl Default for TrainingConfig {
    fn default() -> Self {
        Self {
            steps: 300,
            batch_tokens: 8192,
            microbatch_sequences: 1,
            max_unsaved_steps: 2,
            overlap_steps: false,
            min_steps_in_flight: 2,
            max_steps_in_flight: 2,
            stale_stage_fraction: 0.53,
            stale_microbatch_fraction: None,
            routing: Routing::default(),
            reduction_stripe_bytes: 2 << 20,
            verify_work: true,
        }
    }
}

/// When boundaries are rotated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RotationConfig {
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
}

impl Default for RotationConfig {
    fn default() -> Self {
        Self { interval: Duration::from_secs(30) }
    }
}

/// How replica sets follow the live population.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MembershipConfig {
    /// A replica that is absent for this long no longer counts toward its stage's majority.
    #[serde(with = "humantime_serde")]
    pub eviction_timeout: Duration,
}

impl Default for MembershipConfig {
    fn default() -> Self {
        Self { eviction_timeout: Duration::from_secs(60) }
    }
}

/// A setting that no run can use.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(transparent)]
    Placement(#[from] PlacementConfigError),
    #[error("{name} is {value}, but must be {requirement}")]
    InvalidValue { name: &'static str, value: String, requirement: String },
}

fn require(is_met: bool, name: &'static str, value: impl ToString, requirement: &str) -> Result<(), ConfigError> {
    if is_met {
        return Ok(());
    }
    Err(ConfigError::InvalidValue { name, value: value.to_string(), requirement: requirement.to_owned() })
}

impl RunConfig {
    /// Returns the settings under which the jobs of stage `stage_index` run.
    pub fn get_stage_config(&self, stage_index: usize) -> StageConfig<'_> {
        let Self { model, optimizer, codec, containment, training, .. } = self;
        let is_stale = stage_index < self.get_stale_stage_count();
        StageConfig { model, optimizer, codec, containment, batch_tokens: training.batch_tokens, stage_index, is_stale }
    }

    /// Checks every section and the constraints between sections.
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.model.validate()?;
        self.optimizer.validate()?;
        self.codec.validate()?;
        for (name, limit) in self.containment.list_limits() {
            require(limit > 0.0 && limit.is_finite(), name, limit, "positive and finite")?;
        }
        let TrainingConfig { batch_tokens, microbatch_sequences, max_unsaved_steps, .. } = self.training;
        let sequence_length = self.model.sequence_length;
        require(self.model.stage_count >= 2, "model.stage_count", self.model.stage_count, "at least 2")?;
        self.placement.validate(self.model.stage_count)?;
        require(
            batch_tokens > 0 && batch_tokens.is_multiple_of(sequence_length),
            "training.batch_tokens",
            batch_tokens,
            &format!("a positive multiple of model.sequence_length ({sequence_length})"),
        )?;
        let max_sequences = (MAX_MICROBATCH_VALUE_COUNT / (sequence_length * self.model.get_boundary_width())).max(1);
        require(
            (1..=max_sequences).contains(&microbatch_sequences),
            "training.microbatch_sequences",
            microbatch_sequences,
            &format!("between 1 and {max_sequences}"),
        )?;
        require(
            self.get_sequences_per_step().div_ceil(microbatch_sequences) <= MAX_MICROBATCH_COUNT,
            "training.batch_tokens",
            batch_tokens,
            &format!("at most {MAX_MICROBATCH_COUNT} microbatches; raise training.microbatch_sequences"),
        )?;
        let TrainingConfig { min_steps_in_flight, max_steps_in_flight, overlap_steps, .. } = self.training;
        let min_unsaved_steps = self.get_max_depth().saturating_add(overlap_steps.into());
        for (name, value, range) in [
            ("training.max_steps_in_flight", max_steps_in_flight, 2..=MAX_STEPS_IN_FLIGHT),
            ("training.min_steps_in_flight", min_steps_in_flight, 1..=max_steps_in_flight),
            ("training.max_unsaved_steps", max_unsaved_steps, min_unsaved_steps..=2 * MAX_STEPS_IN_FLIGHT),
        ] {
            require(range.contains(&value), name, value, &format!("between {} and {}", range.start(), range.end()))?;
        }
        let fraction = self.training.stale_stage_fraction;
        require(fraction > 0.0 && fraction <= 1.0, "training.stale_stage_fraction", fraction, "above 0 and at most 1")?;
        if let Some(fraction) = self.training.stale_microbatch_fraction {
            let name = "training.stale_microbatch_fraction";
            require(fraction > 0.0 && fraction.is_finite(), name, fraction, "positive and finite")?;
            let requirement = "absent unless training.overlap_steps is true and training.max_steps_in_flight is 2";
            require(self.get_max_depth() == 2, name, fraction, requirement)?;
        }
        let CheckpointConfig { interval_steps, periodic_count, divergence_loss_ratio: ratio, .. } = self.checkpoints;
        require(interval_steps != Some(0), "checkpoints.interval_steps", 0, "positive")?;
        require((1..=16).contains(&periodic_count), "checkpoints.periodic_count", periodic_count, "between 1 and 16")?;
        require(ratio > 1.0 && ratio.is_finite(), "checkpoints.divergence_loss_ratio", ratio, "above 1 and finite")?;
        let stripe_bytes = self.training.reduction_stripe_bytes;
        require(stripe_bytes >= 256, "training.reduction_stripe_bytes", stripe_bytes, "at least 256")?;
        let (digest_count, stage_count) = (self.imported_digests.len(), self.model.stage_count);
        let requirement = format!("0 or model.stage_count ({stage_count})");
        require(
            [0, stage_count].contains(&digest_count),
            "the length of imported_digests",
            digest_count,
            &requirement,
        )?;
        if let Some(ImportedModelConfig { max_position_embeddings: limit, .. }) = self.imported_model {
            let requirement = format!("at most the imported model's max_position_embeddings ({limit})");
            require(sequence_length <= limit, "model.sequence_length", sequence_length, &requirement)?;
        }
        let ServingConfig { max_queued_requests, prefix_cache_duration: duration, .. } = self.serving;
        require(max_queued_requests <= 1 << 16, "serving.max_queued_requests", max_queued_requests, "at most 65536")?;
        let is_short = duration <= crate::serving::MAX_PREFIX_CACHE_DURATION;
        require(is_short, "serving.prefix_cache_duration", format!("{duration:?}"), "at most 10m")?;
        let ServingConfig { cache_bytes, max_request_count, progress_timeout, validation_tokens, .. } = self.serving;
        require(
            (1 << 20..=1 << 44).contains(&cache_bytes),
            "serving.cache_bytes",
            cache_bytes,
            "between 2^20 and 2^44",
        )?;
        require(
            (1..=1 << 16).contains(&max_request_count),
            "serving.max_request_count",
            max_request_count,
            "between 1 and 65536",
        )?;
        require(!progress_timeout.is_zero(), "serving.progress_timeout", format!("{progress_timeout:?}"), "positive")?;
        require(validation_tokens > 0, "serving.validation_tokens", validation_tokens, "positive")?;
        let (template_bytes, limit) =
            (self.serving.chat_template.as_ref().map_or(0, String::len), ServingConfig::MAX_CHAT_TEMPLATE_BYTES);
        require(
            template_bytes <= limit,
            "the size of serving.chat_template",
            template_bytes,
            &format!("at most {limit} bytes"),
        )?;
        let (interval, eviction_timeout) = (self.rotation.interval, self.membership.eviction_timeout);
        require(!interval.is_zero(), "rotation.interval", format!("{interval:?}"), "positive")?;
        require(
            eviction_timeout >= Duration::from_secs(2),
            "membership.eviction_timeout",
            format!("{eviction_timeout:?}"),
            "at least 2s",
        )
    }

    /// The largest number of steps in flight.
    pub fn get_max_depth(&self) -> u64 {
        if self.training.overlap_steps { self.training.max_steps_in_flight } else { 1 }
    }

    /// The most versions by which the passes of `stage_index` lag. The stage has tapes of one more step than this.
    pub fn get_max_lag(&self, stage_index: usize) -> u64 {
        compute_stage_lag(self.get_max_depth(), self.get_stale_stage_count(), stage_index)
    }

    /// How many versions before the saved one `stage_index` keeps for its stale weights.
    pub fn get_ancestor_count(&self, stage_index: usize) -> u64 {
        let lag = self.get_max_lag(stage_index);
        lag + u64::from(lag > 0 && self.optimizer.extrapolation_gain > 0.0)
    }

    /// The number of stale stages with two steps in flight, or 0 without `overlap_steps`.
    pub fn get_stale_stage_count(&self) -> usize {
        let count = (self.training.stale_stage_fraction * self.model.stage_count as f32).ceil() as usize;
        if self.training.overlap_steps { count } else { 0 }
    }

    /// The microbatches that use stale weights in the steps in which `stage_index` has a lag.
    pub fn get_stale_microbatches(&self, stage_index: usize) -> StaleMicrobatches {
        StaleMicrobatches::new(self.training.stale_microbatch_fraction, self.get_stale_stage_count(), stage_index)
    }

    /// Orders the microbatches of a step. Stale ones go first, and otherwise the planner puts the longest routes first.
    pub fn get_microbatch_order(&self, microbatch_index: u32) -> u32 {
        match self.training.stale_microbatch_fraction {
            Some(_) => get_microbatch_position(microbatch_index),
            None => microbatch_index,
        }
    }

    pub fn get_microbatch_tokens(&self) -> usize {
        self.training.batch_tokens.min(self.training.microbatch_sequences * self.model.sequence_length)
    }

    /// The encoded size of one microbatch's activations.
    pub fn get_activation_bytes(&self) -> usize {
        get_encoded_byte_count(
            self.get_microbatch_tokens(),
            self.model.get_boundary_width(),
            self.codec.activation_bits,
        )
    }

    /// Bounds a microbatch's activations, gradients and targets: no codec needs over five bytes a value and a row's
    /// scale and token ID, plus two frame headers. A quantized row is padded to 32 values.
    pub fn get_max_tensor_bytes(&self) -> usize {
        self.get_microbatch_tokens() * (5 * self.model.get_boundary_width().next_multiple_of(32) + 16) + 32
    }

    pub fn get_sequences_per_step(&self) -> usize {
        self.training.batch_tokens / self.model.sequence_length
    }

    pub fn get_microbatch_count(&self) -> u32 {
        self.get_sequences_per_step().div_ceil(self.training.microbatch_sequences) as u32
    }

    /// The indices in the run of the sequences of one microbatch. Steps count from 1.
    pub fn get_microbatch_sequences(&self, step: u64, microbatch_index: u32) -> Range<u64> {
        let (step_size, size) = (self.get_sequences_per_step() as u64, self.training.microbatch_sequences as u64);
        let start = (step - 1) * step_size + u64::from(microbatch_index) * size;
        start..(start + size).min(step * step_size)
    }
}
