//! Whether this machine can hold a stage, and how it divides its memory.

use std::path::Path;

use shapeshift_model::get_encoded_byte_count;
use shapeshift_protocol::RunConfig;
use shapeshift_protocol::ledger::disk_budget::LOG_BYTES_PER_PARAMETER;

use crate::error::NodeError;
use crate::resources::{get_available_disk_bytes, get_available_memory_bytes, get_cgroup_memory_limit};
use crate::settings::{Limits, NodeSettings};

/// Three versions of f32 weights and momentum, one snapshot in transit, packed weights and a gradient.
const MEMORY_BYTES_PER_PARAMETER: u64 = 44;
/// A snapshot, its full log, and the next snapshot with an f64 master copy.
const DISK_BYTES_PER_PARAMETER: u64 = 6 + LOG_BYTES_PER_PARAMETER + 10;
/// Code, connections and the ledger in memory; the ledger, the history and the log on disk.
const BASE_BYTES: u64 = 64 << 20;
const MAX_TAPE_BYTES: u64 = 1 << 30;

/// Checks everything that a node needs before it first joins, for each of `stages`.
pub(crate) fn check_capacity(
    config: &RunConfig,
    settings: &NodeSettings,
    directory: &Path,
    stages: &[usize],
) -> Result<(), NodeError> {
    let limits = &settings.limits;
    let find_maximum =
        |estimate: fn(&RunConfig, usize) -> u64| stages.iter().map(|index| estimate(config, *index)).max().unwrap_or(0);
    let (memory_bytes, disk_bytes) = (find_maximum(estimate_memory_bytes), find_maximum(estimate_disk_bytes));
    check_fixed_memory_limits(memory_bytes, limits)?;
    check_resource("memory", memory_bytes, "the available memory", get_available_memory_bytes())?;
    check_resource("disk space", disk_bytes, "--max-disk", limits.disk_bytes)?;
    check_resource("disk space", disk_bytes, "the free space of --data-dir", get_available_disk_bytes(directory))
}

/// The check of every start. It omits free memory, disk space and retained tensors, because a temporary shortage or a
/// pessimistic estimate must not keep a holder of the saved version from returning.
pub(crate) fn check_memory_limits(config: &RunConfig, stage_index: usize, limits: &Limits) -> Result<(), NodeError> {
    check_fixed_memory_limits(estimate_state_bytes(config, stage_index), limits)
}

fn check_fixed_memory_limits(memory_bytes: u64, limits: &Limits) -> Result<(), NodeError> {
    check_resource("memory", memory_bytes, "--max-memory", limits.memory_bytes)?;
    check_resource("memory", memory_bytes, "the memory limit of this process's cgroup", get_cgroup_memory_limit())
}

fn estimate_memory_bytes(config: &RunConfig, stage_index: usize) -> u64 {
    estimate_state_bytes(config, stage_index) + estimate_retained_bytes(config, stage_index)
}

fn estimate_state_bytes(config: &RunConfig, stage_index: usize) -> u64 {
    BASE_BYTES + config.count_stage_parameters(stage_index) * MEMORY_BYTES_PER_PARAMETER
}

/// A replica keeps the activations and gradients of both its boundaries until their step is saved. The estimate is for
/// an equal share in a stage of the formation size.
fn estimate_retained_bytes(config: &RunConfig, stage_index: usize) -> u64 {
    let boundary_count = u64::from(stage_index > 0) + u64::from(stage_index + 1 < config.model.stage_count);
    let replica_count = config.placement.get_formation_size(stage_index);
    let row_count = config.training.batch_tokens.div_ceil(replica_count);
    let count_bytes = |bits| get_encoded_byte_count(row_count, config.model.get_activation_width(), bits) as u64;
    let step_count = config.training.steps.min(1 + u64::from(config.training.overlap_steps));
    step_count * boundary_count * (count_bytes(config.codec.activation_bits) + count_bytes(config.codec.gradient_bits))
}

/// Returns the disk space that a replica of the stage needs.
pub(crate) fn estimate_disk_bytes(config: &RunConfig, stage_index: usize) -> u64 {
    BASE_BYTES + config.count_stage_parameters(stage_index) * DISK_BYTES_PER_PARAMETER
}

fn check_resource(
    resource: &'static str,
    required_bytes: u64,
    source_name: &'static str,
    available_bytes: Option<u64>,
) -> Result<(), NodeError> {
    match available_bytes {
        Some(available_bytes) if available_bytes < required_bytes => {
            Err(NodeError::InsufficientResource { resource, source_name, required_bytes, available_bytes })
        }
        _ => Ok(()),
    }
}

/// Returns the memory for forward results: an eighth of `--max-memory`, or 1 GiB without it, and at most an eighth of
/// the cgroup's limit.
pub(crate) fn get_tape_byte_limit(limits: &Limits) -> usize {
    let byte_limit = limits.memory_bytes.map_or(MAX_TAPE_BYTES, |memory_bytes| memory_bytes / 8);
    byte_limit.min(get_cgroup_memory_limit().unwrap_or(u64::MAX) / 8) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_counts_the_possible_stages_and_their_retained_tensors() {
        let mut config = RunConfig::default();
        (config.model.width, config.model.ffn_width, config.model.vocabulary_size) = (4096, 14_336, 128_000);
        (config.model.head_count, config.model.key_value_head_count) = (32, Some(8));
        (config.training.batch_tokens, config.placement.formation_size) = (1 << 23, 20);
        let list_gigabytes =
            |estimate: fn(&RunConfig, usize) -> u64| [0, 1, 31].map(|index| estimate(&config, index) / 1_000_000_000);
        assert_eq!(list_gigabytes(estimate_state_bytes), [23, 10, 23]);
        assert_eq!(list_gigabytes(estimate_retained_bytes), [3, 6, 3]);
    }

    #[test]
    fn error_names_the_limit_that_is_too_low() {
        let check_limits = |limits| {
            check_capacity(
                &RunConfig::default(),
                &NodeSettings { limits, ..NodeSettings::default() },
                &std::env::temp_dir(),
                &[0],
            )
        };
        check_limits(Limits::default()).unwrap();
        let error = check_limits(Limits { memory_bytes: Some(5_000_000), ..Limits::default() }).unwrap_err();
        assert!(error.to_string().contains("--max-memory is 5 MB"), "{error}");
        let error = check_limits(Limits { disk_bytes: Some(7_000_000), ..Limits::default() }).unwrap_err();
        assert!(error.to_string().contains("--max-disk is 7 MB"), "{error}");
    }
}
