//! Predicts the time between saves while several steps are in flight.
//!
//! Each stage sets three lower bounds on that period. Its busiest processor or uplink must do one step's work. Its
//! reduction and update must finish, because the next ones need their result. And its cycle, from a forward pass to
//! the update, must fit into one period more than the stage lags. For microbatches without a lag, that is one period.

use super::candidate::Candidate;
use super::cost_model::{CostModel, count_microbatches};
use super::shards::ShardCosts;

/// The time from a step's first microbatch to its last, relative to the busiest replica's work. The two directions of
/// that work partly overlap.
pub(super) const SPREAD_FRACTION: f64 = 0.8;
/// Fresh microbatches also queue behind other traffic at every hop. Fitted to a rehearsal (`journal/full-links.md`).
const FRESH_CYCLE_FACTOR: f64 = 1.25;

/// The bounds of one plan, which do not depend on the number of steps in flight.
pub(super) struct PeriodBounds {
    /// The largest bound from work or from a reduction.
    pub capacity_seconds: f64,
    cycle_seconds: Vec<f64>,
    /// The longest cycle of the fresh microbatches of a partly stale stage.
    fresh_cycle_seconds: f64,
}

impl PeriodBounds {
    pub fn new(model: &CostModel, Candidate { assignment, shard_weights }: &Candidate) -> Self {
        let (mut max_busy_seconds, mut max_reduction_seconds, mut fresh_cycle_seconds) = (0f64, 0f64, 0f64);
        let mut cycle_seconds = vec![0.0; model.stages.len()];
        // Each microbatch's round trip from the current stage to the last one.
        let mut latencies = vec![0.0; model.microbatch_count];
        for (stage_index, (stage, owners)) in model.stages.iter().zip(assignment).enumerate().rev() {
            let shards = ShardCosts::new(stage, &shard_weights[stage_index]);
            for (index, count) in count_microbatches(stage.len(), owners).into_iter().enumerate() {
                max_busy_seconds = max_busy_seconds.max(shards.get_busy_seconds(stage, index, count));
            }
            let mut max_latency_seconds = 0f64;
            for (microbatch_index, latency) in latencies.iter_mut().enumerate() {
                let replica = &stage[owners[microbatch_index]];
                let successor = assignment.get(stage_index + 1).map(|owners| owners[microbatch_index]);
                *latency += model.get_hop_seconds(replica, successor);
                let reduction_seconds = replica.get_serial_seconds() + shards.exchange_seconds;
                max_reduction_seconds = max_reduction_seconds.max(reduction_seconds);
                max_latency_seconds = max_latency_seconds.max(*latency + reduction_seconds);
            }
            cycle_seconds[stage_index] = max_latency_seconds + SPREAD_FRACTION * max_busy_seconds;
            if let Some(fraction) = model.get_fresh_fraction(stage_index) {
                let seconds = max_latency_seconds + fraction * (max_busy_seconds - max_reduction_seconds).max(0.0);
                fresh_cycle_seconds = fresh_cycle_seconds.max(FRESH_CYCLE_FACTOR * seconds);
            }
        }
        Self { capacity_seconds: max_busy_seconds.max(max_reduction_seconds), cycle_seconds, fresh_cycle_seconds }
    }

    /// The largest bound from a cycle, if each stage lags by its entry of `lags`.
    pub fn get_latency_seconds(&self, lags: &[u64]) -> f64 {
        self.cycle_seconds
            .iter()
            .zip(lags)
            .map(|(seconds, lag)| seconds / (lag + 1) as f64)
            .fold(self.fresh_cycle_seconds, f64::max)
    }

    pub fn get_period_seconds(&self, lags: &[u64]) -> f64 {
        self.capacity_seconds.max(self.get_latency_seconds(lags))
    }
}
