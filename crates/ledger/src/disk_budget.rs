//! How often a replica may write a snapshot, so that large stages do not wear out volunteers' disks
//! (`journal/real-shape.md`).

use shapeshift_model::{Layout, ReductionCodec};

use crate::config::RunConfig;

/// An f32 weight and a bf16 momentum.
pub const SNAPSHOT_BYTES_PER_PARAMETER: u64 = 6;
/// An f64 master copy and a bf16 momentum.
pub const MAX_SNAPSHOT_BYTES_PER_PARAMETER: u64 = 10;
/// The largest stage whose snapshots are too small to matter.
const MAX_SMALL_STAGE_PARAMETER_COUNT: u64 = 1_400_000;
/// Bounds the log of a run that only rotates. At the default interval it lasts for 17 hours.
pub const MAX_SEGMENT_FOLD_COUNT: usize = 2048;
/// Bounds the replay time of a small stage's restart.
const SMALL_SEGMENT_UPDATE_COUNT: usize = 8;
/// Bounds the replay time of a large stage's restart.
const MAX_SEGMENT_UPDATE_COUNT: usize = 64;
/// Bounds the gradients in a large stage's log. A node's disk and memory requirements rely on it.
pub const LOG_BYTES_PER_PARAMETER: u64 = 16;

impl RunConfig {
    /// Returns the number of weights of a stage, including frozen ones.
    pub fn count_stage_parameters(&self, stage_index: usize) -> u64 {
        Layout::new(&self.model, stage_index).get_value_count() as u64
    }

    /// Returns the number of weights of the largest stage.
    pub fn count_max_stage_parameters(&self) -> u64 {
        (0..self.model.stage_count).map(|stage_index| self.count_stage_parameters(stage_index)).max().unwrap_or(0)
    }

    /// Returns whether every version of the stage is rounded. An import's first ones are not, and its spacing is finer.
    pub fn has_compact_state(&self, stage_index: usize) -> bool {
        self.imported_digests.is_empty() && self.codec.rounds_state(&Layout::new(&self.model, stage_index))
    }

    /// Returns the size of a snapshot of the stage after its first update.
    pub fn estimate_snapshot_bytes(&self, stage_index: usize) -> u64 {
        match self.has_compact_state(stage_index) {
            true => Layout::new(&self.model, stage_index).estimate_rounded_bytes(&self.optimizer),
            false => SNAPSHOT_BYTES_PER_PARAMETER * self.count_stage_parameters(stage_index),
        }
    }

    /// Returns the size of the largest snapshot for which a replica of the stage keeps disk space.
    pub fn estimate_max_snapshot_bytes(&self, stage_index: usize) -> u64 {
        self.estimate_snapshot_bytes(stage_index) * MAX_SNAPSHOT_BYTES_PER_PARAMETER / SNAPSHOT_BYTES_PER_PARAMETER
    }

    /// Returns the disk space of a snapshot, its full log and the next snapshot.
    pub fn estimate_segment_bytes(&self, stage_index: usize) -> u64 {
        self.estimate_snapshot_bytes(stage_index)
            + LOG_BYTES_PER_PARAMETER * self.count_stage_parameters(stage_index)
            + self.estimate_max_snapshot_bytes(stage_index)
    }

    /// Returns the number of logged updates after which a replica of the stage writes a new snapshot.
    pub fn compute_segment_update_count(&self, stage_index: usize) -> usize {
        let parameter_count = self.count_stage_parameters(stage_index);
        if parameter_count <= MAX_SMALL_STAGE_PARAMETER_COUNT {
            return SMALL_SEGMENT_UPDATE_COUNT;
        }
        let log_bytes = (LOG_BYTES_PER_PARAMETER * parameter_count) as f64;
        let update_bytes = ReductionCodec::new(&self.model, stage_index, &self.codec).estimate_byte_count();
        ((log_bytes / update_bytes) as usize).clamp(1, MAX_SEGMENT_UPDATE_COUNT)
    }

    /// Whether a segment of the stage may log `update_count` updates whose gradients total `gradient_byte_count`. The count
    /// alone is no bound, because earlier updates may have had other codec settings.
    pub fn is_within_log_budget(&self, stage_index: usize, update_count: usize, gradient_byte_count: usize) -> bool {
        let parameter_count = self.count_stage_parameters(stage_index);
        update_count <= self.compute_segment_update_count(stage_index)
            && (parameter_count <= MAX_SMALL_STAGE_PARAMETER_COUNT
                || gradient_byte_count as u64 <= LOG_BYTES_PER_PARAMETER * parameter_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_frequency_follows_the_stage_size() {
        let mut config = RunConfig::default();
        assert_eq!(config.compute_segment_update_count(1), 8);
        (config.model.width, config.model.ffn_width, config.model.vocabulary_size) = (4096, 14_336, 128_000);
        assert!(config.compute_segment_update_count(1) >= 24);
    }
}
