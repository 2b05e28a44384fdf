//! Describes a run's machines as one lane, which has the share of a replica in the median stage.

use std::time::Duration;

use shapeshift_model::{Layout, ReductionCodec, StageSizes};
use shapeshift_protocol::{RunConfig, UploadSizes};
use shapeshift_testbed::scenario::NodeProfile;

use super::lane::{LaneStage, PassCosts, simulate_step_duration};
use super::{
    MESSAGE_LATENCY, SHARED_DOWNLINK_EFFICIENCY, estimate_cpu_seconds, estimate_host_seconds, estimate_muon_seconds,
    estimate_pass_seconds, estimate_speed, get_payload_rates, get_region_index,
};

/// Bounds the simulation's duration. A lane with more microbatches is simulated with fewer and larger ones.
const MAX_MICROBATCH_COUNT: f64 = 512.0;
/// For each parameter, a whitened contribution and the host's part of the update take the time of these many operations
/// of a pass, as `time_host_work` measures them.
const WHITENED_OPERATIONS_PER_PARAMETER: [f64; 2] = [2700.0, 2700.0];
/// Assumed for fixed codes.
const FIXED_OPERATIONS_PER_PARAMETER: [f64; 2] = [300.0, 600.0];

fn compute_mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}

/// Returns the mean round trip between the machines of two stages, with the latency of two messages.
fn compute_round_trip_seconds(
    round_trips: &[Vec<Duration>],
    senders: &[NodeProfile],
    recipients: &[NodeProfile],
) -> f64 {
    let get_seconds = |sender, recipient| {
        (round_trips[get_region_index(sender)][get_region_index(recipient)] + 2 * MESSAGE_LATENCY).as_secs_f64()
    };
    compute_mean(senders.iter().map(|sender| compute_mean(recipients.iter().map(|it| get_seconds(sender, it)))))
}

/// Returns the time from a stage's last pass to its new version. The reduction's bytes overlap the host's work, except
/// that the largest matrix is encoded before any of it is sent, and updated after all of it has arrived.
fn estimate_update_seconds(config: &RunConfig, stage_index: usize, profile: &NodeProfile, replica_count: usize) -> f64 {
    let operations = match ReductionCodec::new(&config.model, stage_index, &config.codec) {
        ReductionCodec::Whitened(_) => WHITENED_OPERATIONS_PER_PARAMETER,
        ReductionCodec::FixedWidth(_) => FIXED_OPERATIONS_PER_PARAMETER,
    };
    let parameter_count = StageSizes::new(&config.model, stage_index, config.get_microbatch_tokens()).trainable_count;
    let [encoding_seconds, host_seconds] =
        operations.map(|count| estimate_cpu_seconds(profile, count * parameter_count as f64));
    let update_seconds = host_seconds + estimate_muon_seconds(config, stage_index, profile);
    let layout = Layout::new(&config.model, stage_index);
    let lengths = layout.get_trainable_matrices().iter().map(|matrix| matrix.get_range().len());
    let serial_seconds = update_seconds * lengths.max().unwrap_or(0) as f64 / parameter_count.max(1) as f64;
    let byte_count = 2.0 * UploadSizes::new(config, stage_index).gradient_bytes * (1.0 - 1.0 / replica_count as f64);
    let link_seconds =
        byte_count / estimate_speed(config, stage_index, profile, SHARED_DOWNLINK_EFFICIENCY).uplink_bytes_per_second;
    (link_seconds + serial_seconds).max(encoding_seconds + update_seconds)
}

/// `stages` has the machines of each stage, and `round_trips` is indexed by two regions.
pub fn simulate_step_seconds(config: &RunConfig, stages: &[Vec<NodeProfile>], round_trips: &[Vec<Duration>]) -> f64 {
    let mut replica_counts = Vec::from_iter(stages.iter().map(Vec::len));
    replica_counts.sort_unstable();
    let share = f64::from(config.get_microbatch_count()) / replica_counts[stages.len() / 2] as f64;
    let microbatch_count = share.round().clamp(1.0, MAX_MICROBATCH_COUNT);
    let lane_count = f64::from(config.get_microbatch_count()) / microbatch_count;
    let describe_stage = |(stage_index, profiles): (usize, &Vec<NodeProfile>)| {
        // The planner divides the work by speed, so a lane has an equal part of the stage's capacity.
        let compute_rate =
            |get_rate: &dyn Fn(&NodeProfile) -> f64| profiles.iter().map(get_rate).sum::<f64>() / lane_count;
        let [forward_seconds, backward_seconds, weight_gradient_seconds] = [0, 1, 2].map(|index| {
            1.0 / compute_rate(&|profile| 1.0 / estimate_pass_seconds(config, stage_index, profile)[index])
        });
        let backward_seconds = backward_seconds + f64::from(stage_index + 1 == stages.len()) * forward_seconds;
        let host_seconds = compute_mean(profiles.iter().map(|profile| estimate_host_seconds(config, profile))) / 2.0;
        let describe_pass = |seconds, byte_count| PassCosts {
            processor_duration: Duration::from_secs_f64(seconds),
            host_duration: Duration::from_secs_f64(host_seconds),
            byte_count,
        };
        let UploadSizes { forward_bytes, backward_bytes, .. } = UploadSizes::new(config, stage_index);
        let update_seconds = profiles.iter().map(|it| estimate_update_seconds(config, stage_index, it, profiles.len()));
        let [exchange_seconds, round_trip_seconds] = [profiles, stages.get(stage_index + 1).unwrap_or(profiles)]
            .map(|recipients| compute_round_trip_seconds(round_trips, profiles, recipients));
        LaneStage {
            passes: [describe_pass(forward_seconds, forward_bytes), describe_pass(backward_seconds, backward_bytes)],
            weight_gradient_duration: Duration::from_secs_f64(weight_gradient_seconds),
            update_duration: Duration::from_secs_f64(update_seconds.fold(0.0, f64::max) + exchange_seconds),
            uplink_bytes_per_second: compute_rate(&|profile| get_payload_rates(profile)[0]),
            downlink_bytes_per_second: SHARED_DOWNLINK_EFFICIENCY
                * compute_rate(&|profile| get_payload_rates(profile)[1]),
            round_trip_time: Duration::from_secs_f64(round_trip_seconds),
            stale_count: (f64::from(config.get_stale_microbatches(stage_index).fraction) * microbatch_count).round()
                as usize,
            lag: config.get_max_lag(stage_index) as usize,
        }
    };
    let lane = Vec::from_iter(stages.iter().enumerate().map(describe_stage));
    simulate_step_duration(&lane, microbatch_count as usize).as_secs_f64()
}
