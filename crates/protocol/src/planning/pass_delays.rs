//! Moves work away from a replica whose passes wait far longer than its peers' do (`journal/pass-delays.md`).
//!
//! Other programs can take most of a machine's processor. Its fastest jobs, from which its speed is estimated, do not
//! show that, but every microbatch on its route is late.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::cost_model::CostModel;
use super::measurements::{Performances, find_quantile};

/// A mean covers several steps, so that a single pause does not count.
const MAX_SAMPLE_COUNT: usize = 512;
const MIN_SAMPLE_COUNT: usize = 128;
/// A replica that has lost its work gets it back after this long, which measures it again.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A smaller stage has no reliable median, and needs the capacity of every replica.
const MIN_REPORT_COUNT: usize = 8;
const OUTLIER_FACTOR: f64 = 6.0;
/// A shorter delay costs less than the new routes do.
const MIN_OUTLIER_SECONDS: f64 = 0.025;

/// The times from the submission of this replica's recent passes to their results.
#[derive(Default)]
pub(crate) struct PassDelays {
    /// Each delay follows the time at which it ended. The newest is first.
    samples: VecDeque<(Instant, Duration)>,
}

impl PassDelays {
    pub fn record_pass(&mut self, submission_time: Instant, now: Instant) {
        self.samples.push_front((now, now - submission_time));
        self.samples.truncate(MAX_SAMPLE_COUNT);
    }

    pub fn compute_mean_milliseconds(&self, now: Instant) -> Option<u32> {
        let sample_count = self.samples.partition_point(|(time, _)| now - *time < SAMPLE_TIMEOUT);
        let total: Duration = self.samples.iter().take(sample_count).map(|(_, delay)| *delay).sum();
        (sample_count >= MIN_SAMPLE_COUNT).then(|| (total / sample_count as u32).as_millis() as u32)
    }
}

/// Counts an outlier's mean delay as its compute time.
pub(super) fn apply_pass_delays(model: &mut CostModel, performances: &Performances) {
    let get_seconds = |member_id| Some(f64::from(performances.get(&member_id)?.pass_delay_milliseconds?) / 1000.0);
    for stage in &mut model.stages {
        let delays = Vec::from_iter(stage.iter().filter_map(|replica| get_seconds(replica.member_id)));
        let median = find_quantile(delays.iter().copied(), 0.5).filter(|_| delays.len() >= MIN_REPORT_COUNT);
        let Some(limit) = median.map(|seconds| MIN_OUTLIER_SECONDS.max(OUTLIER_FACTOR * seconds)) else { continue };
        for replica in stage {
            let delay = get_seconds(replica.member_id).filter(|seconds| *seconds > limit);
            replica.compute_seconds = replica.compute_seconds.max(delay.unwrap_or_default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_mean_of_enough_recent_passes() {
        let (mut delays, start_time) = (PassDelays::default(), Instant::now());
        let now = start_time + Duration::from_millis(40);
        (1..MIN_SAMPLE_COUNT).for_each(|_| delays.record_pass(start_time, now));
        assert_eq!(delays.compute_mean_milliseconds(now), None);
        (1..MIN_SAMPLE_COUNT).for_each(|_| delays.record_pass(now, now));
        assert_eq!(delays.compute_mean_milliseconds(now), Some(20));
        assert_eq!(delays.compute_mean_milliseconds(now + SAMPLE_TIMEOUT), None);
    }
}
