//! The fixed sizes of messages and ledger entries, and the check that a new run stays within them.
//!
//! Activations, gradients, targets and weight gradient parts travel in chunks, so they have no such limit.

use shapeshift_model::{Layout, ReductionCodec};

use crate::config::{MAX_MICROBATCH_VALUE_COUNT, RunConfig};

pub const MAX_CONTROL_MESSAGE_BYTES: usize = 2 << 20;
pub const MAX_TRANSFER_MESSAGE_BYTES: usize = 8 << 20;
/// No node decodes a larger entry. Consensus allows three times as much for the entry's evidence.
pub(crate) const MAX_ENTRY_BYTES: usize = 1 << 20;
/// The part of an entry for members' registrations and proposals. The rest is for the save and the plan.
pub const MAX_QUEUED_BYTES_PER_ENTRY: usize = MAX_ENTRY_BYTES / 2;
/// No node copies a larger ledger.
pub const MAX_LEDGER_BYTES: usize = 1 << 30;
/// The transport's address table has this many entries.
const MAX_MEMBER_COUNT: usize = 1 << 14;
/// A batch of 32 rows of f32 activations then takes half of a serving message.
const MAX_BOUNDARY_WIDTH: usize = 1 << 17;
/// A request for all parts of a weight gradient lists each index, and must fit one message.
const MAX_GRADIENT_PART_COUNT: usize = 1 << 22;
/// A snapshot's offer has 34 bytes for each 256 KiB, and a parameter takes at most 12 bytes. An update is smaller.
const MAX_STAGE_PARAMETER_COUNT: usize = MAX_TRANSFER_MESSAGE_BYTES / 34 * (256 << 10) / 12;

/// Returns the factor by which a ledger of `byte_count` bytes stretches the number of entries between stored snapshots.
pub fn get_snapshot_interval_factor(byte_count: usize) -> usize {
    (byte_count >> 20).clamp(1, 16)
}

/// A configuration with which a run could not train.
#[derive(Debug, thiserror::Error)]
#[error("the run cannot train: {quantity} is {value}, but must be at most {limit}; {remedy}")]
pub struct SizeLimitError {
    quantity: &'static str,
    value: usize,
    limit: usize,
    remedy: &'static str,
}

fn check_limit(quantity: &'static str, value: usize, limit: usize, remedy: &'static str) -> Result<(), SizeLimitError> {
    if value <= limit { Ok(()) } else { Err(SizeLimitError { quantity, value, limit, remedy }) }
}

/// Checks a new run's `config`, which must be valid. The sizes are upper estimates, so existing runs are not checked.
pub fn check_size_limits(config: &RunConfig) -> Result<(), SizeLimitError> {
    let RunConfig { model, training, placement, .. } = config;
    let value_count = model.sequence_length * model.get_boundary_width();
    let remedy = "lower model.sequence_length or model.boundary_width";
    check_limit("the number of activations of one sequence", value_count, MAX_MICROBATCH_VALUE_COUNT, remedy)?;
    check_limit("the boundary's width", model.get_boundary_width(), MAX_BOUNDARY_WIDTH, "lower model.boundary_width")?;
    let max_steps = usize::MAX / training.batch_tokens;
    check_limit("training.steps", training.steps as usize, max_steps, "the number of tokens must fit 64 bits")?;

    let stage_sizes = (0..model.stage_count).map(|stage_index| placement.get_formation_size(stage_index));
    let remedy = "lower placement.formation_size or model.stage_count";
    check_limit("the number of members", stage_sizes.clone().fold(0, usize::saturating_add), MAX_MEMBER_COUNT, remedy)?;
    (0..model.stage_count).try_for_each(|stage_index| check_stage_limits(config, stage_index))?;
    let entry_bytes = stage_sizes.map(|replica_count| estimate_entry_bytes(config, replica_count)).sum();
    let max_bytes = MAX_ENTRY_BYTES - MAX_QUEUED_BYTES_PER_ENTRY;
    check_limit("the estimated size of a save and a plan in bytes", entry_bytes, max_bytes, remedy)
}

fn check_stage_limits(config: &RunConfig, stage_index: usize) -> Result<(), SizeLimitError> {
    let parameter_count = Layout::new(&config.model, stage_index).get_value_count();
    let remedy = "raise model.stage_count, or lower the model's widths or model.vocabulary_size";
    check_limit("the number of parameters of one stage", parameter_count, MAX_STAGE_PARAMETER_COUNT, remedy)?;

    // Each replica has a summary and a registration, and a signature of each unsaved step and of a fold.
    let replica_count = config.placement.get_formation_size(stage_index);
    let report_bytes = replica_count * (1024 + 72 * (config.training.max_unsaved_steps as usize + 1));
    let remedy = "lower placement.formation_size";
    check_limit("the estimated size of a stage's report in bytes", report_bytes, MAX_CONTROL_MESSAGE_BYTES, remedy)?;

    let codec = ReductionCodec::new(&config.model, stage_index, &config.codec);
    let stripe_count =
        codec.get_max_byte_count(0..codec.get_block_count()).div_ceil(config.training.reduction_stripe_bytes);
    let remedy = "raise training.reduction_stripe_bytes";
    check_limit(
        "the number of parts of a stage's gradient",
        stripe_count * replica_count,
        MAX_GRADIENT_PART_COUNT,
        remedy,
    )
}

/// One stage's part of a compressed entry: two digests, the holders, and the shares of the most divided plan, which has
/// 128 groups or four rounds, and an empty share for each idle replica.
fn estimate_entry_bytes(config: &RunConfig, replica_count: usize) -> usize {
    let share_count = (config.get_microbatch_count() as usize).min((4 * replica_count).max(128)) + replica_count;
    100 + 3 * replica_count + 10 * share_count
}
