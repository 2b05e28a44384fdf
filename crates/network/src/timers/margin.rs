//! Derives from the lateness of timers how much longer an overloaded node should wait for its peers.
//!
//! A timeout leads to a redial, a takeover or an election. Each adds load, so on a machine that many nodes share, fixed
//! timeouts turn a short overload into a permanent one (journal/stragglers.md).

use std::time::{Duration, Instant};

const AVERAGED_SAMPLE_COUNT: u32 = 16;
/// Keeps a single pause of any length within `TOLERATED_LATENESS`.
const MAX_COUNTED_LATENESS: Duration = Duration::from_millis(100);
const TOLERATED_LATENESS: Duration = Duration::from_millis(8);
/// A busy peer needs many time slices to answer, and waits longer for each than an idle node does.
const MARGIN_FACTOR: u32 = 200;
const MAX_MARGIN: Duration = Duration::from_secs(10);
/// The margin falls by one second in this many.
const DECAY_DIVISOR: u32 = 2;

#[derive(Default)]
pub(super) struct TimeoutMargin {
    mean_lateness: Duration,
    sample_time: Option<Instant>,
    pub duration: Duration,
}

impl TimeoutMargin {
    pub fn record_lateness(&mut self, now: Instant, lateness: Duration) {
        let sum = self.mean_lateness * (AVERAGED_SAMPLE_COUNT - 1) + lateness.min(MAX_COUNTED_LATENESS);
        self.mean_lateness = sum / AVERAGED_SAMPLE_COUNT;
        let decay = (now - self.sample_time.replace(now).unwrap_or(now)) / DECAY_DIVISOR;
        let required = MAX_MARGIN.min(MARGIN_FACTOR * self.mean_lateness.saturating_sub(TOLERATED_LATENESS));
        self.duration = required.max(self.duration.saturating_sub(decay));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_a_lasting_overload_but_not_a_single_pause() {
        let (mut margin, mut now) = (TimeoutMargin::default(), Instant::now());
        let mut record_samples = |sample_count, lateness_ms| {
            for lateness in std::iter::repeat_n(Duration::from_millis(lateness_ms), sample_count) {
                now += lateness + Duration::from_millis(50);
                margin.record_lateness(now, lateness);
            }
            margin.duration
        };
        assert_eq!(record_samples(1, 60_000), Duration::ZERO);
        assert_eq!(record_samples(20, 150), MAX_MARGIN);
        assert!(record_samples(100, 0) > MAX_MARGIN / 2);
        assert_eq!(record_samples(400, 0), Duration::ZERO);
    }
}
