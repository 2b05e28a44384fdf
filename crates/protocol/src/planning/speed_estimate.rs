//! Estimates a replica's compute speed from the durations of its jobs.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const MAX_SAMPLE_COUNT: usize = 64;
/// The first jobs of a process pay for page faults and for packing the weights.
const MIN_SAMPLE_COUNT: usize = 3;
/// An idle replica then reports no measurements. The planner gives it a little work, which measures it again.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The jobs that one microbatch needs. The last stage has no separate forward job.
#[derive(Clone, Copy)]
pub(crate) enum PassKind {
    Forward,
    Backward,
    Accumulation,
}

/// The lower quartile of recent durations, for each kind of job. Preemption and cold caches only add time, so a mean
/// would make equal replicas differ by a factor of ten on a busy machine.
#[derive(Default)]
pub(crate) struct SpeedEstimate {
    samples: [VecDeque<Duration>; 3],
    /// The time to read each recent microbatch of stage 0.
    read_samples: VecDeque<Duration>,
    last_sample_time: Option<Instant>,
}

impl SpeedEstimate {
    pub fn record_duration(&mut self, now: Instant, kind: PassKind, duration: Duration) {
        if self.is_expired(now) {
            *self = Self::default();
        }
        self.last_sample_time = Some(now);
        let samples = &mut self.samples[kind as usize];
        if samples.len() == MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(duration);
    }

    pub fn record_read_duration(&mut self, duration: Duration) {
        self.read_samples.push_front(duration);
        self.read_samples.truncate(MAX_SAMPLE_COUNT);
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        self.last_sample_time.is_some_and(|time| now - time > SAMPLE_TIMEOUT)
    }

    /// The compute time of one microbatch, once enough of them have finished.
    pub fn get_microbatch_duration(&self) -> Option<Duration> {
        let get_lower_quartile = |samples: &VecDeque<Duration>| {
            let mut sorted: Vec<_> = samples.iter().copied().collect();
            sorted.sort_unstable();
            sorted.get(sorted.len() / 4).copied().unwrap_or_default()
        };
        let has_enough_samples = self.samples[PassKind::Accumulation as usize].len() >= MIN_SAMPLE_COUNT;
        // The first reads of a new share wait for a remote store, whereas later ones are prefetched.
        let read_samples = Some(&self.read_samples).filter(|samples| samples.len() == MAX_SAMPLE_COUNT);
        has_enough_samples.then(|| self.samples.iter().chain(read_samples).map(get_lower_quartile).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_microbatches(estimate: &mut SpeedEstimate, milliseconds: impl IntoIterator<Item = u64>) {
        for duration in milliseconds.into_iter().map(Duration::from_millis) {
            estimate.record_duration(Instant::now(), PassKind::Backward, duration);
            estimate.record_duration(Instant::now(), PassKind::Accumulation, duration);
        }
    }

    #[test]
    fn ignore_outliers_but_follow_a_lasting_slowdown() {
        let mut estimate = SpeedEstimate::default();
        record_microbatches(&mut estimate, [90]);
        assert_eq!(estimate.get_microbatch_duration(), None);
        record_microbatches(&mut estimate, [1, 40].into_iter().cycle().take(MAX_SAMPLE_COUNT));
        assert_eq!(estimate.get_microbatch_duration(), Some(Duration::from_millis(2)));
        record_microbatches(&mut estimate, [8; MAX_SAMPLE_COUNT]);
        assert_eq!(estimate.get_microbatch_duration(), Some(Duration::from_millis(16)));
    }

    #[test]
    fn discard_samples_after_the_timeout() {
        let mut estimate = SpeedEstimate::default();
        record_microbatches(&mut estimate, [8; MAX_SAMPLE_COUNT]);
        let later_time = Instant::now() + 2 * SAMPLE_TIMEOUT;
        assert!(estimate.is_expired(later_time));
        estimate.record_duration(later_time, PassKind::Accumulation, Duration::from_millis(1));
        assert!(!estimate.is_expired(later_time));
        assert_eq!(estimate.get_microbatch_duration(), None);
    }
}
