//! Decides from one peer's heartbeats whether it has failed.

use std::time::{Duration, Instant};

/// Covers the interval between heartbeats and its jitter. The round trip is added for a retransmission.
const BASE_TIMEOUT: Duration = Duration::from_millis(600);
pub(super) const MIN_TIMEOUT: Duration = Duration::from_millis(850);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// At four heartbeats a second, the peak gap halves in about 17 s.
const PEAK_DECAY: f64 = 0.99;

/// The timeout follows the largest recent gap between heartbeats, so that a congested link or an overloaded machine
/// does not look like a crash.
pub(super) struct FailureDetector {
    last_arrival: Instant,
    peak_gap: Duration,
    is_failure_confirmed: bool,
}

impl FailureDetector {
    pub fn new(now: Instant) -> Self {
        Self { last_arrival: now, peak_gap: Duration::ZERO, is_failure_confirmed: false }
    }

    pub fn record_arrival(&mut self, now: Instant, margin: Duration) {
        let gap = now.saturating_duration_since(self.last_arrival + margin / 2);
        // A much longer gap is an outage or a change of lead, not jitter.
        let is_jitter = gap < 2 * self.get_timeout();
        self.peak_gap = self.peak_gap.mul_f64(PEAK_DECAY).max(if is_jitter { gap } else { Duration::ZERO });
        (self.last_arrival, self.is_failure_confirmed) = (now, false);
    }

    /// Ends the wait for an overdue heartbeat, because another observer has given up on the peer.
    pub fn confirm_suspicion(&mut self, now: Instant, margin: Duration) {
        self.is_failure_confirmed |= now.saturating_duration_since(self.last_arrival) > BASE_TIMEOUT + margin;
    }

    /// Does not hold `duration` against the peer, because the observer itself was not running.
    pub fn extend_deadline(&mut self, duration: Duration) {
        self.last_arrival += duration;
    }

    fn get_timeout(&self) -> Duration {
        (2 * self.peak_gap).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    pub fn is_alive(&self, now: Instant, round_trip_time: Duration, margin: Duration) -> bool {
        let timeout = self.get_timeout().max(BASE_TIMEOUT + round_trip_time.min(MAX_TIMEOUT));
        !self.is_failure_confirmed && now.saturating_duration_since(self.last_arrival) <= timeout + margin
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_alive_after(gaps_ms: &[u64], silence_ms: u64) -> bool {
        let mut now = Instant::now();
        let mut detector = FailureDetector::new(now);
        for gap in gaps_ms {
            now += Duration::from_millis(*gap);
            detector.record_arrival(now, Duration::ZERO);
        }
        detector.is_alive(now + Duration::from_millis(silence_ms), Duration::from_millis(80), Duration::ZERO)
    }

    #[test]
    fn adapt_timeout_to_jitter_but_not_to_outages() {
        assert!(!is_alive_after(&[250, 250], 1000));
        assert!(is_alive_after(&[250, 900, 250], 1500));
        assert!(!is_alive_after(&[250, 60_000, 250], 1000));
    }
}
