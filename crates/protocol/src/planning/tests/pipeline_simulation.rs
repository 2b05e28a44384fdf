//! A discrete-event simulation of many overlapped steps, one microbatch at a time. It is too slow for the coordinator,
//! and checks the predictions of `steady_state.rs`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use crate::planning::candidate::Candidate;
use crate::planning::cost_model::{CostModel, PASS_FRACTION, count_microbatches};
use crate::planning::shards::list_shard_fractions;

/// Hops count up through the stages and on through the backward direction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrived { microbatch_index: usize, hop_index: usize },
    Computed { microbatch_index: usize, hop_index: usize },
    Summed { stage_index: usize, replica_index: usize },
    Contributed { stage_index: usize },
    Updated { stage_index: usize },
}

#[derive(Clone, Default)]
struct StageState {
    /// The number of applied updates.
    version: usize,
    /// By the version that they need, with their steps.
    waiting_events: BTreeMap<usize, Vec<(usize, Event)>>,
    /// By step and replica.
    backward_counts: BTreeMap<(usize, usize), usize>,
    contribution_count: usize,
}

/// Occupies a first-in first-out resource, and returns the time at which it is idle again.
fn occupy_resource(idle_time: &mut f64, time: f64, seconds: f64) -> f64 {
    *idle_time = idle_time.max(time) + seconds;
    *idle_time
}

/// Returns the mean time between updates of stage 0 once the pipeline is full.
pub(super) fn simulate_period_seconds(model: &CostModel, Candidate { assignment, shard_weights }: &Candidate) -> f64 {
    let (depth, last_index) = (model.lags[0] as usize + 1, model.stages.len() - 1);
    let (first_measured_step, step_count) = (2 * depth, 4 * depth + 1);
    let counts: Vec<_> =
        model.stages.iter().zip(assignment).map(|(stage, owners)| count_microbatches(stage.len(), owners)).collect();
    let [mut processors, mut uplinks] = [(); 2].map(|()| model.build_table(|_, _| 0.0));
    let (mut states, mut update_times) = (vec![StageState::default(); model.stages.len()], Vec::new());
    let mut events = BinaryHeap::new();
    for step in 0..step_count {
        let arrivals =
            (0..model.microbatch_count).map(|microbatch_index| Event::Arrived { microbatch_index, hop_index: 0 });
        events.extend(arrivals.map(|event| Reverse((0, step, event))));
    }
    let get_stage_index = |hop_index: usize| last_index - last_index.abs_diff(hop_index);
    while let Some(Reverse((time_bits, step, event))) = events.pop() {
        let time = f64::from_bits(time_bits);
        let mut schedule_event = |time: f64, step, event| events.push(Reverse((time.to_bits(), step, event)));
        let (stage_index, required_version) = match event {
            Event::Arrived { hop_index, .. } => {
                (get_stage_index(hop_index), step.saturating_sub(model.lags[get_stage_index(hop_index)] as usize))
            }
            Event::Computed { hop_index, .. } => (get_stage_index(hop_index), 0),
            Event::Summed { stage_index, .. } | Event::Contributed { stage_index } | Event::Updated { stage_index } => {
                (stage_index, step)
            }
        };
        let (stage, state, counts) = (&model.stages[stage_index], &mut states[stage_index], &counts[stage_index]);
        let (processors, uplinks) = (&mut processors[stage_index], &mut uplinks[stage_index]);
        match event {
            _ if state.version < required_version => {
                state.waiting_events.entry(required_version).or_default().push((step, event))
            }
            Event::Arrived { microbatch_index, hop_index } => {
                let replica_index = assignment[stage_index][microbatch_index];
                let pass_seconds = PASS_FRACTION * stage[replica_index].compute_seconds;
                let seconds = if hop_index == last_index { 2.0 * pass_seconds } else { pass_seconds };
                let end_time = occupy_resource(&mut processors[replica_index], time, seconds);
                if hop_index < 2 * last_index {
                    schedule_event(end_time, step, Event::Computed { microbatch_index, hop_index });
                }
                if hop_index >= last_index {
                    let sum_time = occupy_resource(&mut processors[replica_index], time, pass_seconds);
                    let count = state.backward_counts.entry((step, replica_index)).or_default();
                    *count += 1;
                    if *count == counts[replica_index] {
                        schedule_event(sum_time, step, Event::Summed { stage_index, replica_index });
                    }
                }
            }
            Event::Computed { microbatch_index, hop_index } => {
                let get_owner = |stage_index: usize| assignment[stage_index][microbatch_index];
                let (replica, is_forward) = (&stage[get_owner(stage_index)], hop_index < last_index);
                let seconds = if is_forward { replica.forward_upload_seconds } else { replica.backward_upload_seconds };
                let boundary_index = stage_index - usize::from(!is_forward);
                let upstream = &model.stages[boundary_index][get_owner(boundary_index)];
                let delay = model.get_round_trip_seconds(upstream, get_owner(boundary_index + 1)) / 2.0;
                let arrival_time = occupy_resource(&mut uplinks[get_owner(stage_index)], time, seconds) + delay;
                schedule_event(arrival_time, step, Event::Arrived { microbatch_index, hop_index: hop_index + 1 });
            }
            Event::Summed { replica_index, .. } => {
                let fraction = list_shard_fractions(&shard_weights[stage_index]).nth(replica_index).unwrap();
                let seconds = (1.0 - fraction) * stage[replica_index].reduction_seconds;
                let delay = stage[replica_index].stage_round_trip_seconds / 2.0;
                let arrival_time = occupy_resource(&mut uplinks[replica_index], time, seconds) + delay;
                schedule_event(arrival_time, step, Event::Contributed { stage_index });
            }
            Event::Contributed { .. } => {
                let contributors = stage.iter().zip(counts).filter(|(_, count)| **count > 0);
                state.contribution_count = (state.contribution_count + 1) % contributors.clone().count();
                if state.contribution_count > 0 {
                    continue;
                }
                let owners = stage.iter().zip(uplinks).zip(list_shard_fractions(&shard_weights[stage_index]));
                let arrival_times =
                    owners.filter(|(_, fraction)| *fraction > 0.0).map(|((replica, uplink), fraction)| {
                        let seconds = (stage.len() - 1) as f64 * fraction * replica.reduction_seconds;
                        occupy_resource(uplink, time, seconds) + replica.stage_round_trip_seconds / 2.0
                    });
                let update_seconds = contributors.map(|(replica, _)| replica.update_seconds).fold(0.0, f64::max);
                schedule_event(
                    arrival_times.fold(0.0, f64::max) + update_seconds,
                    step,
                    Event::Updated { stage_index },
                );
            }
            Event::Updated { .. } => {
                state.version += 1;
                update_times.extend((stage_index == 0).then_some(time));
                for (step, event) in state.waiting_events.remove(&state.version).unwrap_or_default() {
                    schedule_event(time, step, event);
                }
            }
        }
    }
    (update_times[step_count - 1] - update_times[first_measured_step]) / (step_count - 1 - first_measured_step) as f64
}
