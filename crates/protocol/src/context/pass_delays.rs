//! Measures how long this replica's passes wait, for the planner (`journal/pass-delays.md`).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A mean covers several steps, so that a single pause does not count.
const MAX_SAMPLE_COUNT: usize = 512;
const MIN_SAMPLE_COUNT: usize = 128;
/// A replica that has lost its work gets it back after this long, which measures it again.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(60);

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
