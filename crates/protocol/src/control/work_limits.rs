//! How long a slow machine may take for one indivisible piece of work, during which it can report no progress.

use std::time::Duration;

use crate::config::RunConfig;
use crate::ledger::disk_budget::SNAPSHOT_BYTES_PER_PARAMETER;

const MIN_JOB_DURATION: Duration = Duration::from_secs(600);
/// A slow machine's rate of weight-token products.
const PRODUCTS_PER_SECOND: f64 = 5e8;
const DISK_BYTES_PER_SECOND: u64 = 20_000_000;
const LINK_BYTES_PER_SECOND: u64 = 250_000;

/// Neither limit depends on the batch size.
pub(super) struct WorkLimits {
    /// One job of the largest stage.
    pub job_duration: Duration,
    /// Writing the largest snapshot, and sending one microbatch.
    pub transfer_duration: Duration,
}

impl WorkLimits {
    pub fn new(config: &RunConfig) -> Self {
        let parameter_count = config.count_max_stage_parameters();
        let token_count = config.training.batch_tokens / config.get_microbatch_count() as usize;
        let job_duration =
            Duration::from_secs((parameter_count as f64 * token_count as f64 / PRODUCTS_PER_SECOND) as u64);
        let write_seconds = parameter_count * SNAPSHOT_BYTES_PER_PARAMETER / DISK_BYTES_PER_SECOND;
        let send_seconds = config.get_activation_bytes() as u64 / LINK_BYTES_PER_SECOND;
        Self {
            job_duration: job_duration.max(MIN_JOB_DURATION),
            transfer_duration: Duration::from_secs(write_seconds + send_seconds),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_of_an_8b_model_are_minutes() {
        let mut config = RunConfig::default();
        (config.model.width, config.model.ffn_width, config.model.vocabulary_size) = (4096, 14_336, 128_000);
        (config.model.sequence_length, config.training.batch_tokens) = (4096, 1 << 23);
        let limits = WorkLimits::new(&config);
        assert_eq!([limits.transfer_duration, limits.job_duration].map(|limit| limit.as_secs() / 60), [3, 73]);
    }
}
