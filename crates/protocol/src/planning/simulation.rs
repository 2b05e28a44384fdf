//! Predicts the duration of a synchronous step by a discrete-event simulation.
//!
//! Each replica has a processor and an uplink. Both serve forward and backward traffic in order of arrival, as the
//! node does. Downlinks, packet loss and the update count as free.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::cost_model::{Assignment, CostModel, PASS_FRACTION, ReplicaCost};
use super::shards::list_shard_fractions;

/// Consecutive microbatches with one route are simulated together, in about this many bursts a replica.
const BURSTS_PER_REPLICA: usize = 16;

/// When the first and the last microbatch of a burst reach some point.
#[derive(Clone, Copy, Default)]
struct Interval {
    start_time: f64,
    end_time: f64,
}

struct Burst {
    first_microbatch_index: usize,
    microbatch_count: f64,
    arrival: Interval,
}

/// A first-in first-out resource.
#[derive(Clone, Default)]
struct Queue {
    idle_time: f64,
}

impl Queue {
    /// Serves `microbatch_count` microbatches for `seconds` each, and returns their departure.
    fn serve_burst(&mut self, arrival: Interval, microbatch_count: f64, seconds: f64) -> Interval {
        let start_time = self.idle_time.max(arrival.start_time);
        self.idle_time = start_time + microbatch_count * seconds;
        Interval { start_time: start_time + seconds, end_time: self.idle_time.max(arrival.end_time + seconds) }
    }
}

#[derive(Clone, Default)]
struct ReplicaState {
    /// The passes on the critical path.
    passes: Queue,
    /// The same passes and the deferred weight gradients.
    all_jobs: Queue,
    uplink: Queue,
    first_arrival_time: Option<f64>,
    /// When the last weight gradient is summed and the last input gradient is uploaded.
    finish_time: f64,
}

fn list_bursts(model: &CostModel, assignment: &[Vec<usize>]) -> Vec<Burst> {
    let max_size = model.microbatch_count.div_ceil(BURSTS_PER_REPLICA * model.get_max_replica_count()) as f64;
    let mut bursts = Vec::<Burst>::new();
    for index in 0..model.microbatch_count {
        let has_same_route = || assignment.iter().all(|owners| owners[index] == owners[index - 1]);
        match bursts.last_mut() {
            Some(burst) if burst.microbatch_count < max_size && has_same_route() => burst.microbatch_count += 1.0,
            _ => bursts.push(Burst {
                first_microbatch_index: index,
                microbatch_count: 1.0,
                arrival: Interval::default(),
            }),
        }
    }
    bursts
}

/// Sends every burst through all stages and back.
fn simulate_passes(model: &CostModel, assignment: &[Vec<usize>]) -> Vec<Vec<ReplicaState>> {
    let mut states: Vec<_> = model.stages.iter().map(|stage| vec![ReplicaState::default(); stage.len()]).collect();
    let mut bursts = list_bursts(model, assignment);
    let last_stage_index = model.stages.len() - 1;
    // The bits of non-negative times are ordered like the times.
    let mut events: BinaryHeap<_> = (0..bursts.len()).map(|burst_index| Reverse((0, burst_index, 0))).collect();
    while let Some(Reverse((_, burst_index, hop_index))) = events.pop() {
        let Burst { first_microbatch_index, microbatch_count, arrival } = bursts[burst_index];
        let get_owner = |stage_index: usize| assignment[stage_index][first_microbatch_index];
        let stage_index = last_stage_index - last_stage_index.abs_diff(hop_index);
        let replica = &model.stages[stage_index][get_owner(stage_index)];
        let state = &mut states[stage_index][get_owner(stage_index)];
        state.first_arrival_time.get_or_insert(arrival.start_time);

        let is_backward = hop_index >= last_stage_index;
        let pass_seconds = PASS_FRACTION * replica.compute_seconds;
        let critical_seconds = if hop_index == last_stage_index { 2.0 * pass_seconds } else { pass_seconds };
        let total_seconds = critical_seconds + if is_backward { pass_seconds } else { 0.0 };
        let computed = state.passes.serve_burst(arrival, microbatch_count, critical_seconds);
        let summed = state.all_jobs.serve_burst(arrival, microbatch_count, total_seconds);
        let upload_seconds = if is_backward { replica.backward_upload_seconds } else { replica.forward_upload_seconds };
        let uploaded = state.uplink.serve_burst(computed, microbatch_count, upload_seconds);
        state.finish_time = state.finish_time.max(summed.end_time).max(uploaded.end_time);

        if hop_index < 2 * last_stage_index {
            let boundary_index = stage_index - usize::from(is_backward);
            let upstream = &model.stages[boundary_index][get_owner(boundary_index)];
            let delay = model.get_round_trip_seconds(upstream, get_owner(boundary_index + 1)) / 2.0;
            let arrival = Interval { start_time: uploaded.start_time + delay, end_time: uploaded.end_time + delay };
            bursts[burst_index].arrival = arrival;
            events.push(Reverse((arrival.start_time.to_bits(), burst_index, hop_index + 1)));
        }
    }
    states
}

/// The time from a stage's first forward pass until its replicas hold the summed gradient.
fn get_cycle_seconds(model: &CostModel, stage: &[ReplicaCost], states: &[ReplicaState], shard_weights: &[u16]) -> f64 {
    let (mut start_time, mut scatter_time, mut broadcast_seconds) = (f64::INFINITY, 0f64, 0f64);
    for ((replica, state), fraction) in stage.iter().zip(states).zip(list_shard_fractions(shard_weights)) {
        broadcast_seconds = broadcast_seconds.max((stage.len() - 1) as f64 * fraction * replica.reduction_seconds);
        if let Some(arrival_time) = state.first_arrival_time {
            start_time = start_time.min(arrival_time);
            scatter_time = scatter_time.max(state.finish_time + (1.0 - fraction) * replica.reduction_seconds);
        }
    }
    scatter_time + broadcast_seconds + model.default_round_trip_seconds - start_time
}

/// Steps repeat at the longest cycle of any stage. `shard_weights` has one weight for each stage and replica.
pub(super) fn predict_step_seconds(model: &CostModel, assignment: &Assignment, shard_weights: &[Vec<u16>]) -> f64 {
    let stages = model.stages.iter().zip(simulate_passes(model, assignment)).zip(shard_weights);
    stages.map(|((stage, states), weights)| get_cycle_seconds(model, stage, &states, weights)).fold(0.0, f64::max)
}
