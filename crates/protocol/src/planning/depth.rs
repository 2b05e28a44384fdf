//! Chooses the number of steps in flight: the smallest that keeps the bottleneck busy, because staleness costs loss.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use shapeshift_model::compute_stage_lag;

use crate::config::RunConfig;

/// Retransmissions, jitter and repairs make real cycles longer than predicted ones.
const LATENCY_MARGIN: f64 = 1.25;
/// A measured period above this multiple of the bottleneck's work shows that the bottleneck is idle too often, whatever
/// the model predicts.
const MAX_PERIOD_FACTOR: f64 = 1.25;
/// A lower depth must suffice in this many consecutive reviews.
const REVIEW_COUNT: usize = 5;
/// Each increase doubles `REVIEW_COUNT`, up to this many times, so that a wrong prediction does not cause oscillation.
const MAX_DOUBLING_COUNT: u32 = 6;

/// By how many versions each stage lags with `depth` steps in flight.
pub(super) fn list_lags(config: &RunConfig, depth: u64) -> Vec<u64> {
    (0..config.model.stage_count).map(|index| compute_stage_lag(depth, config.get_stale_stage_count(), index)).collect()
}

pub(super) fn list_stale_fractions(config: &RunConfig) -> Vec<f64> {
    (0..config.model.stage_count).map(|index| config.get_stale_microbatches(index).fraction.into()).collect()
}

/// `get_latency_seconds` gives the period that latency allows at a depth, and `capacity_seconds` the one that work does.
pub(super) fn find_sufficient_depth(
    mut depths: RangeInclusive<u64>,
    capacity_seconds: f64,
    measured_period: Duration,
    get_latency_seconds: impl Fn(u64) -> f64,
) -> u64 {
    let max_depth = *depths.end();
    let min_latency_seconds = get_latency_seconds(max_depth);
    if measured_period.as_secs_f64() > MAX_PERIOD_FACTOR * capacity_seconds.max(min_latency_seconds) {
        return max_depth;
    }
    // The last stage never lags, so its cycle may set the period at every depth.
    let max_latency_seconds = min_latency_seconds.max(capacity_seconds / LATENCY_MARGIN);
    depths.find(|depth| get_latency_seconds(*depth) <= max_latency_seconds).unwrap_or(max_depth)
}

/// Raises the depth at once, and lowers it only after several reviews.
#[derive(Default)]
pub(super) struct DepthSelector {
    sufficient_depths: VecDeque<u64>,
    increase_count: u32,
}

impl DepthSelector {
    /// Records the result of one review, and returns the depth to change to.
    pub fn select_depth(&mut self, current_depth: u64, sufficient_depth: u64) -> Option<u64> {
        if sufficient_depth > current_depth {
            *self = Self { increase_count: MAX_DOUBLING_COUNT.min(self.increase_count + 1), ..Self::default() };
            return Some(sufficient_depth);
        }
        let review_count = REVIEW_COUNT << self.increase_count;
        self.sufficient_depths.push_front(sufficient_depth);
        self.sufficient_depths.truncate(review_count);
        let depth = self.sufficient_depths.iter().copied().max()?;
        (self.sufficient_depths.len() == review_count && depth < current_depth).then_some(depth)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stay_shallow_only_while_the_bottleneck_is_busy() {
        let find_depth = |capacity_seconds, measured_seconds| {
            find_sufficient_depth(1..=8, capacity_seconds, Duration::from_secs_f64(measured_seconds), |depth| {
                4.0 / depth as f64
            })
        };
        assert_eq!(find_depth(0.1, 0.5), 8);
        assert_eq!(find_depth(1.0, 1.1), 5);
        assert_eq!(find_depth(3.0, 3.1), 2);
        assert_eq!(find_depth(3.0, 5.0), 8);
    }

    #[test]
    fn stop_oscillating_if_the_lower_depth_never_suffices() {
        let (mut selector, mut depth, mut decrease_reviews) = (DepthSelector::default(), 8, Vec::new());
        for review in 1..=100 {
            depth = selector.select_depth(depth, if depth == 8 { 3 } else { 8 }).unwrap_or(depth);
            decrease_reviews.extend((depth == 3).then_some(review));
        }
        assert_eq!(decrease_reviews, [5, 16, 37, 78]);
    }
}
