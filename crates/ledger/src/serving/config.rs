//! The `[serving]` section of a run's configuration, and the sizes derived from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_model::ModelConfig;

/// Every hop stores and forwards a whole message, so a message should take only a few milliseconds on a home link.
const MESSAGE_BYTES: usize = 64 << 10;
/// Fewer rows would leave a wide model's matrix products bound by memory bandwidth.
const MIN_MESSAGE_ROW_COUNT: usize = 16;
/// More rows would make attention, not the link, the cost of a narrow model's hop.
const MAX_MESSAGE_ROW_COUNT: usize = 128;
/// Activations of one draft tree: 5.2 ms a hop at 100 Mbit/s.
const TREE_BYTES: usize = 64 << 10;
/// Activations of all the draft trees of one gateway: half a second of a 100 Mbit/s uplink in each traversal.
const TOTAL_TREE_BYTES: usize = 6 << 20;
/// The first drafts are accepted so often that they are kept even for a wide model or a congested pipeline.
const MIN_DRAFT_TOKEN_COUNT: usize = 3;
/// Bounds the memory and the duration of one scoring request.
pub const MAX_SCORED_TOKEN_COUNT: usize = 1 << 22;
pub const MAX_SCORED_SEQUENCE_COUNT: usize = 1 << 14;

/// A prefix cache keeps the bases of its epoch in memory, although rotations have replaced them.
pub const MAX_PREFIX_CACHE_DURATION: Duration = Duration::from_secs(600);

/// Limits of inference.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServingConfig {
    /// The memory for key-value caches on one node.
    pub cache_bytes: usize,
    /// The largest number of requests in progress at one gateway.
    pub max_request_count: usize,
    /// The largest number of further requests that wait at one gateway.
    pub max_queued_requests: usize,
    /// How long an answer's key-value caches are kept for its account's next prompt. Zero keeps none.
    #[serde(with = "humantime_serde")]
    pub prefix_cache_duration: Duration,
    /// The largest draft tree. Zero turns speculative decoding off.
    pub max_draft_tokens: u8,
    /// A request that makes no progress for this long ends in an error.
    #[serde(with = "humantime_serde")]
    pub progress_timeout: Duration,
    /// How often the validation loss is measured during training. Zero turns the measurement off.
    #[serde(with = "humantime_serde")]
    pub validation_interval: Duration,
    /// The number of tokens in that measurement. The default resolves a change of 0.5% (`journal/planning-a-run.md`).
    pub validation_tokens: usize,
    /// Whether two operators must compute each stage of every answer and score.
    pub verify_answers: bool,
    /// Replaces the Jinja chat template of the run's tokenizer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chat_template: Option<String>,
}

impl Default for ServingConfig {
    fn default() -> Self {
        Self {
            cache_bytes: 512 << 20,
            max_request_count: 2048,
            max_queued_requests: 1024,
            prefix_cache_duration: MAX_PREFIX_CACHE_DURATION,
            max_draft_tokens: 63,
            progress_timeout: Duration::from_secs(30),
            validation_interval: Duration::from_secs(60),
            validation_tokens: 16_384,
            verify_answers: true,
            chat_template: None,
        }
    }
}

impl ServingConfig {
    /// Every node holds up to 64 scheduled templates.
    pub const MAX_CHAT_TEMPLATE_BYTES: usize = 32 << 10;

    /// Returns the number of sequences in a periodic validation, within the limits of one scoring request.
    pub fn get_validation_sequence_count(&self, model: &ModelConfig) -> usize {
        let max_count = MAX_SCORED_SEQUENCE_COUNT.min(MAX_SCORED_TOKEN_COUNT / model.sequence_length);
        self.validation_tokens.div_ceil(model.sequence_length).min(max_count)
    }

    /// Returns the size of a draft tree while `request_count` answers are in progress at the gateway, which uses
    /// the fraction `draft_scale` of its budget.
    pub fn get_draft_token_count(&self, model: &ModelConfig, request_count: usize, draft_scale: f64) -> usize {
        let row_bytes = get_row_bytes(model);
        let latency_limit = (TREE_BYTES / row_bytes).saturating_sub(1).max(MIN_DRAFT_TOKEN_COUNT);
        let row_count = TOTAL_TREE_BYTES / row_bytes / request_count.max(1);
        let scaled_row_count = ((row_count as f64 * draft_scale) as usize).max(MIN_DRAFT_TOKEN_COUNT + 1);
        latency_limit.min(row_count.min(scaled_row_count).saturating_sub(1)).min(self.max_draft_tokens.into())
    }
}

/// Returns the size of one token's f32 activations at a boundary.
pub fn get_row_bytes(model: &ModelConfig) -> usize {
    model.get_activation_width() * size_of::<f32>()
}

/// Returns the number of rows in one prompt chunk, which is also the target size of a batch.
pub fn get_message_row_count(model: &ModelConfig) -> usize {
    (MESSAGE_BYTES / get_row_bytes(model)).clamp(MIN_MESSAGE_ROW_COUNT, MAX_MESSAGE_ROW_COUNT)
}

impl crate::config::RunConfig {
    /// Returns the number of tokens whose key-value cache fits in `serving.cache_bytes`.
    pub fn get_max_cache_length(&self) -> usize {
        self.serving.cache_bytes / get_cache_bytes(&self.model, 1)
    }

    /// Returns a node's memory for key-value caches. If a training sequence exceeds `serving.cache_bytes`, it holds one
    /// beside the answers or another score, because a loss in shorter contexts is not comparable with the training loss.
    pub fn get_node_cache_bytes(&self) -> usize {
        let (cache_bytes, sequence_bytes) =
            (self.serving.cache_bytes, get_cache_bytes(&self.model, self.model.sequence_length));
        if sequence_bytes > cache_bytes { 2 * sequence_bytes } else { cache_bytes }
    }
}

/// Returns the size of a key-value cache for `position_count` tokens in the stage with the most blocks.
pub fn get_cache_bytes(model: &ModelConfig, position_count: usize) -> usize {
    let stage_sizes = (0..model.stage_count).map(|stage_index| model.get_cache_bytes_per_position(stage_index));
    position_count * stage_sizes.fold(1, usize::max)
}
