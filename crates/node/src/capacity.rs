//! Whether this machine can hold a stage, and how it divides its memory.

use std::path::Path;

use shapeshift_model::{Layout, ModelConfig};

use crate::error::NodeError;
use crate::resources::{get_available_disk_bytes, get_available_memory_bytes, get_cgroup_memory_limit};
use crate::settings::Limits;

/// Three versions of f32 weights and momentum, one snapshot in transit, packed weights and a gradient.
const MEMORY_BYTES_PER_PARAMETER: u64 = 44;
/// The snapshots before and after a fold, each with an f64 master copy.
const DISK_BYTES_PER_PARAMETER: u64 = 32;
/// Code, connections and the ledger in memory; the ledger, the history and the log on disk.
const BASE_BYTES: u64 = 64 << 20;
const MAX_TAPE_BYTES: u64 = 1 << 30;

/// Checks everything that a node needs before it first joins. It checks the largest stage of `model`, because the
/// stage is drawn only after the invitation is spent.
pub(crate) fn check_capacity(model: &ModelConfig, limits: &Limits, directory: &Path) -> Result<(), NodeError> {
    let stage_index = (0..model.stage_count).max_by_key(|index| count_parameters(model, *index)).unwrap_or(0);
    check_memory_limits(model, stage_index, limits)?;
    let memory_bytes = estimate_memory_bytes(model, stage_index);
    check_resource("memory", memory_bytes, "the available memory", get_available_memory_bytes())?;
    let disk_bytes = estimate_disk_bytes(model, stage_index);
    check_resource("disk space", disk_bytes, "--max-disk", limits.disk_bytes)?;
    check_resource("disk space", disk_bytes, "the free space of --data-dir", get_available_disk_bytes(directory))
}

/// The check of every start. It omits free memory and disk space, because a temporary shortage must not keep a holder
/// of the saved version from returning.
pub(crate) fn check_memory_limits(model: &ModelConfig, stage_index: usize, limits: &Limits) -> Result<(), NodeError> {
    let memory_bytes = estimate_memory_bytes(model, stage_index);
    check_resource("memory", memory_bytes, "--max-memory", limits.memory_bytes)?;
    check_resource("memory", memory_bytes, "the memory limit of this process's cgroup", get_cgroup_memory_limit())
}

fn count_parameters(model: &ModelConfig, stage_index: usize) -> u64 {
    Layout::new(model, stage_index).get_value_count() as u64
}

fn estimate_memory_bytes(model: &ModelConfig, stage_index: usize) -> u64 {
    BASE_BYTES + count_parameters(model, stage_index) * MEMORY_BYTES_PER_PARAMETER
}

/// Returns the disk space that a replica of the stage needs.
pub(crate) fn estimate_disk_bytes(model: &ModelConfig, stage_index: usize) -> u64 {
    BASE_BYTES + count_parameters(model, stage_index) * DISK_BYTES_PER_PARAMETER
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
    fn error_names_the_limit_that_is_too_low() {
        let check_limits = |limits| check_capacity(&ModelConfig::default(), &limits, &std::env::temp_dir());
        check_limits(Limits::default()).unwrap();
        let error = check_limits(Limits { memory_bytes: Some(5_000_000), ..Limits::default() }).unwrap_err();
        assert!(error.to_string().contains("--max-memory is 5 MB"), "{error}");
        let error = check_limits(Limits { disk_bytes: Some(7_000_000), ..Limits::default() }).unwrap_err();
        assert!(error.to_string().contains("--max-disk is 7 MB"), "{error}");
    }
}
