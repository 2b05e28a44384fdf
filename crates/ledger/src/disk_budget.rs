//! How often a replica may write a snapshot, so that large stages do not wear out volunteers' disks
//! (`journal/real-shape.md`).

use std::time::Duration;

use shapeshift_model::{Layout, ReductionCodec};

use crate::config::{RotationConfig, RunConfig};

/// An f32 weight and a bf16 momentum.
pub const SNAPSHOT_BYTES_PER_PARAMETER: u64 = 6;
/// A quarter of the 100 GB that a volunteer's disk should receive in a day. The rest is for the update log.
const FOLD_BYTES_PER_SECOND: u64 = 25_000_000_000 / 86_400;
/// Bounds the replay time of a small stage's restart.
pub const MIN_SEGMENT_UPDATE_COUNT: usize = 8;
/// Bounds the replay time of a large stage's restart.
const MAX_SEGMENT_UPDATE_COUNT: usize = 64;
/// The expected size of a large stage's full log.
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

    /// Returns the `rotation.interval` of a new run that sets none. Every fold writes a snapshot.
    pub fn compute_default_rotation_interval(&self) -> Duration {
        compute_snapshot_interval(self.count_max_stage_parameters()).max(RotationConfig::default().interval)
    }

    /// Returns the number of logged updates after which a replica of the stage writes a new snapshot.
    pub fn compute_segment_update_count(&self, stage_index: usize) -> usize {
        let parameter_count = self.count_stage_parameters(stage_index);
        if compute_snapshot_interval(parameter_count) <= RotationConfig::default().interval {
            return MIN_SEGMENT_UPDATE_COUNT;
        }
        let log_bytes = (LOG_BYTES_PER_PARAMETER * parameter_count) as f64;
        let update_bytes = ReductionCodec::new(&self.model, stage_index, &self.codec).estimate_byte_count();
        ((log_bytes / update_bytes) as usize).clamp(MIN_SEGMENT_UPDATE_COUNT, MAX_SEGMENT_UPDATE_COUNT)
    }
}

fn compute_snapshot_interval(parameter_count: u64) -> Duration {
    Duration::from_secs((SNAPSHOT_BYTES_PER_PARAMETER * parameter_count).div_ceil(FOLD_BYTES_PER_SECOND))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_frequency_follows_the_stage_size() {
        let mut config = RunConfig::default();
        assert_eq!(config.compute_default_rotation_interval(), Duration::from_secs(30));
        assert_eq!(config.compute_segment_update_count(1), 8);
        (config.model.width, config.model.ffn_width, config.model.vocabulary_size) = (4096, 14_336, 128_000);
        let daily_fold_count = 86_400.0 / config.compute_default_rotation_interval().as_secs_f64();
        let daily_bytes = daily_fold_count * 6.0 * config.count_stage_parameters(0) as f64;
        assert!((24e9..=25e9).contains(&daily_bytes), "{daily_bytes}");
        assert!(config.compute_segment_update_count(1) >= 24);
    }
}
