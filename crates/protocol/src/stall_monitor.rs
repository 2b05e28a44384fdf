//! Detects repeated stalls of this node's own event loop (`journal/bugs/slow-coordinator-stays-leader.md`).

use std::time::{Duration, Instant};

use crate::responsiveness::LinkMonitor;

/// Lets the reports of voters that stall at the same time arrive first.
const CONFIRMATION_DURATION: Duration = Duration::from_secs(15);
/// If the coordinator's work itself causes the stalls, each voter receives the role at most once in this interval.
const RECENT_STALL_DURATION: Duration = Duration::from_secs(300);
/// A pause of 1 s or more keeps the score above this for about 2 s.
const RECENT_PAUSE_SCORE: f64 = 0.5;

#[derive(Default)]
pub(crate) struct StallMonitor {
    ticks: LinkMonitor,
    /// Since when the score of `ticks` has been above 1.
    start_time: Option<Instant>,
    /// When that score was last above 1.
    last_time: Option<Instant>,
}

impl StallMonitor {
    pub fn record_tick(&mut self, now: Instant, timeout_margin: Duration) {
        self.ticks.record_arrival(now, timeout_margin / 4);
        let is_slow = self.ticks.get_score(Duration::ZERO) > 1.0;
        self.start_time = is_slow.then(|| self.start_time.unwrap_or(now));
        self.last_time = is_slow.then_some(now).or(self.last_time);
    }

    /// Whether ticks are persistently late. A single pause of any length does not count.
    pub fn is_stalling(&self) -> bool {
        self.start_time.zip(self.last_time).is_some_and(|(start, last)| last - start >= CONFIRMATION_DURATION)
    }

    /// Includes a single pause that has just ended, because a stalling node's reports are delayed too.
    pub fn has_recent_stalls(&self, now: Instant) -> bool {
        self.ticks.get_score(Duration::ZERO) > RECENT_PAUSE_SCORE
            || self.last_time.is_some_and(|time| now - time < RECENT_STALL_DURATION)
    }
}
