//! Finds the members of a stage that answer late or intermittently (`journal/stragglers.md`).
//!
//! The evidence comes from heartbeats, so it continues while a member has no work.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::ledger::MemberId;

/// Heartbeats and replies to reports are never this far apart unless one is late.
const MAX_MESSAGE_GAP: Duration = Duration::from_millis(480);
const AVERAGING_DURATION: Duration = Duration::from_secs(5);
/// Keeps a single outage of any length below `MAX_OUTAGE_FRACTION`.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OUTAGE_FRACTION: f64 = 0.25;
/// Shorter round trips are left to the planner.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(750);
/// A slow member's score exceeds the median of the others by this factor, so load on a shared machine flags nobody.
const OUTLIER_FACTOR: f64 = 3.0;
/// A member must be slow for this long to lose a role. The backlog after one outage clears sooner.
pub(crate) const CONFIRMATION_DURATION: Duration = Duration::from_secs(1);

/// A moving average of the fraction of time in outages.
#[derive(Clone, Copy, Default)]
pub(crate) struct OutageFraction(f64);

impl OutageFraction {
    pub fn from_percent(percent: u8) -> Self {
        Self(f64::from(percent) / 100.0)
    }

    pub fn to_percent(self) -> u8 {
        (100.0 * self.0) as u8
    }

    pub fn record_interval(&mut self, duration: Duration, is_outage: bool) {
        let weight = duration.min(MAX_COUNTED_INTERVAL).div_duration_f64(AVERAGING_DURATION);
        self.0 += weight * (f64::from(is_outage) - self.0);
    }

    /// A score above 1 is slow.
    pub fn get_score(self) -> f64 {
        self.0 / MAX_OUTAGE_FRACTION
    }
}

/// The outages of a link that carries four messages a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkMonitor {
    last_arrival: Option<Instant>,
    outages: OutageFraction,
}

impl LinkMonitor {
    pub fn record_arrival(&mut self, now: Instant, timeout_margin: Duration) {
        if let Some(gap) = self.last_arrival.replace(now).map(|time| now.saturating_duration_since(time)) {
            self.outages.record_interval(gap, gap > MAX_MESSAGE_GAP + timeout_margin);
        }
    }

    /// Does not count `duration`, because the observer itself was not running.
    pub fn discount_pause(&mut self, duration: Duration) {
        self.last_arrival.iter_mut().for_each(|time| *time += duration);
    }

    /// A score above 1 is slow.
    pub fn get_score(&self, round_trip_time: Duration) -> f64 {
        self.outages.get_score().max(round_trip_time.div_duration_f64(MAX_ROUND_TRIP_TIME))
    }
}

/// Returns the members whose score is above 1 and far above the lower median of the other scores.
pub(crate) fn find_outliers(mut scores: Vec<(MemberId, f64)>) -> BTreeSet<MemberId> {
    scores.sort_by(|left, right| left.1.total_cmp(&right.1));
    let Some(median) = scores.len().checked_sub(2).map(|index| scores[index / 2].1) else { return BTreeSet::new() };
    let limit = (OUTLIER_FACTOR * median).max(1.0);
    scores.retain(|(_, score)| *score > limit);
    scores.into_iter().map(|(member_id, _)| member_id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_outlier_ids(scores: &[f64]) -> Vec<u32> {
        let scores = (0..).map(MemberId).zip(scores.iter().copied()).collect();
        find_outliers(scores).iter().map(|id| id.0).collect()
    }

    #[test]
    fn flag_only_members_that_are_much_slower_than_their_peers() {
        assert_eq!(find_outlier_ids(&[0.1, 2.0, 0.1, 7.0]), [1, 3]);
        assert!(find_outlier_ids(&[1.5, 2.0, 1.0, 3.0]).is_empty());
        assert!(find_outlier_ids(&[9.0]).is_empty());
    }

    #[test]
    fn distinguish_repeated_outages_from_a_single_one() {
        let get_score = |gaps_ms: &[u64]| {
            let (mut monitor, mut now) = (LinkMonitor::default(), Instant::now());
            for gap in gaps_ms {
                now += Duration::from_millis(*gap);
                monitor.record_arrival(now, Duration::ZERO);
            }
            monitor.get_score(Duration::ZERO)
        };
        assert!(get_score(&[250, 250, 60_000]) < 1.0);
        assert!(get_score(&[250, 750].repeat(4)) > 1.0);
    }
}
