//! Whether this machine can hold a stage, and how it divides its memory.

use std::path::Path;

use shapeshift_model::{Layout, ModelConfig};

use crate::error::NodeError;
use crate::resources::{get_available_disk_bytes, get_available_memory_bytes};
use crate::settings::Limits;

/// Three versions of f32 weights and momentum, one snapshot in transit, packed weights and a gradient.
const MEMORY_BYTES_PER_PARAMETER: u64 = 44;
/// The snapshots before and after a fold, each with an f64 master copy.
const DISK_BYTES_PER_PARAMETER: u64 = 32;
/// Code, connections and the ledger in memory; the ledger, the history and the log on disk.
const BASE_BYTES: u64 = 64 << 20;
const MAX_TAPE_BYTES: u64 = 1 << 30;

/// Checks the largest stage of `model`, because the stage is drawn only after the invitation is spent.
pub(crate) fn check_capacity(model: &ModelConfig, limits: &Limits, directory: &Path) -> Result<(), NodeError> {
    let layouts = (0..model.stage_count).map(|stage_index| Layout::new(model, stage_index));
    let parameter_count = layouts.map(|layout| layout.get_value_count() as u64).max().unwrap_or(0);
    let memory_bytes = BASE_BYTES + parameter_count * MEMORY_BYTES_PER_PARAMETER;
    let disk_bytes = BASE_BYTES + parameter_count * DISK_BYTES_PER_PARAMETER;
    for (resource, required_bytes, source_name, available_bytes) in [
        ("memory", memory_bytes, "--max-memory", limits.memory_bytes),
        ("memory", memory_bytes, "the available memory", get_available_memory_bytes()),
        ("disk space", disk_bytes, "--max-disk", limits.disk_bytes),
        ("disk space", disk_bytes, "the free space of --data-dir", get_available_disk_bytes(directory)),
    ] {
        if let Some(available_bytes) = available_bytes.filter(|available_bytes| *available_bytes < required_bytes) {
            return Err(NodeError::InsufficientResource { resource, source_name, required_bytes, available_bytes });
        }
    }
    Ok(())
}

/// Returns the memory for forward results: an eighth of the limit, or 1 GiB without one.
pub(crate) fn get_tape_byte_limit(limits: &Limits) -> usize {
    limits.memory_bytes.map_or(MAX_TAPE_BYTES, |memory_bytes| memory_bytes / 8) as usize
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
