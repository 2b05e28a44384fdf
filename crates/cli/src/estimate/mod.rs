//! Predicts a run's resources and speed from admission's memory model and the planner's cost model.

mod lane;
mod lane_costs;

use std::time::Duration;

use serde::Serialize;
use shapeshift_backend_gpu::{DeviceWorkload, GpuProfile};
use shapeshift_model::{BoundaryBases, RowCoding, StageSizes};
use shapeshift_node::{MemoryModel, Processor, estimate_disk_bytes};
use shapeshift_protocol::{MachineSpeed, RunConfig, UploadSizes, project_step_seconds};
use shapeshift_testbed::scenario::{NodeProfile, Scenario};

use crate::token_value::{ShareFactor, list_share_factors};

/// The payload's share of an uplink.
const LINK_EFFICIENCY: f64 = 0.95;
/// The share of its rate that a downlink delivers while two senders' tensors arrive, from a trace (`journal/fresh-cycle.md`).
const SHARED_DOWNLINK_EFFICIENCY: f64 = 0.76;
/// The rate of a link that the scenario leaves unshaped.
const UNSHAPED_BITS_PER_SECOND: u64 = 10_000_000_000;
/// Assumed for the wake-ups and the encryption of a message, at both ends together.
const MESSAGE_LATENCY: Duration = Duration::from_millis(2);
/// The CPU's time before a reduction's first stripe and after its last, from a small rehearsal (`journal/rehearsal.md`).
const SERIAL_SECONDS_PER_PARAMETER: f64 = 25e-9;
/// Encoding and decoding one whitened value take the time of this many operations of a pass, and of
/// `WHITENING_OPERATIONS_PER_VECTOR` more for each vector of its group (`journal/row-codec.md`).
const WHITENING_OPERATIONS_PER_VALUE: f64 = 800.0;
const WHITENING_OPERATIONS_PER_VECTOR: f64 = 2.2;
const MAX_WHITENED_GROUP_SIZE: usize = 512;
const DEFAULT_THREAD_COUNT: usize = 4;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// The figures are for one replica, with an equal share of the work on the stage's most demanding kind of machine.
#[derive(Serialize)]
pub struct StageEstimate {
    pub stage_index: usize,
    pub replica_count: usize,
    pub parameter_count: u64,
    /// What admission requires.
    pub memory_bytes: u64,
    /// What a node may use without `--max-memory`.
    pub preferred_memory_bytes: u64,
    /// 0 if no replica has a GPU.
    pub gpu_memory_bytes: u64,
    pub disk_bytes: u64,
    pub disk_write_bytes_per_day: u64,
    pub upload_bits_per_second: u64,
    /// The upload and the download of 30 days of training. A replica receives about as much as it sends.
    pub traffic_bytes_per_month: u64,
    /// The slowest replica's computation in one step.
    pub compute_seconds: f64,
}

#[derive(Serialize)]
pub struct RunEstimate {
    pub saved_tokens_per_second: f64,
    /// The rate at which all links of the slowest stage would be full.
    pub link_limit_tokens_per_second: f64,
    pub step_seconds: f64,
    pub training_seconds: f64,
    /// The fraction of all stages' passes that run on stale weights.
    pub stale_microbatch_fraction: f64,
    /// `saved_tokens_per_second` times every known share in `share_factors`.
    pub equivalent_tokens_per_second: f64,
    pub share_factors: Vec<ShareFactor>,
    pub stages: Vec<StageEstimate>,
}

fn get_thread_count(profile: &NodeProfile) -> usize {
    profile.thread_count.map_or(DEFAULT_THREAD_COUNT, usize::from)
}

fn count_replica_microbatches(config: &RunConfig, stage_index: usize) -> f64 {
    f64::from(config.get_microbatch_count()) / config.placement.get_formation_size(stage_index) as f64
}

/// Returns the payload that all replicas of a stage upload in one step.
fn count_stage_upload_bytes(config: &RunConfig, stage_index: usize) -> f64 {
    let (sizes, replica_count) =
        (UploadSizes::new(config, stage_index), config.placement.get_formation_size(stage_index));
    let tensor_bytes = f64::from(config.get_microbatch_count()) * (sizes.forward_bytes + sizes.backward_bytes);
    tensor_bytes + 2.0 * (replica_count - 1) as f64 * sizes.gradient_bytes
}

fn get_region_index(profile: &NodeProfile) -> usize {
    profile.link.as_ref().map_or(0, |link| link.region.into())
}

/// Returns the bytes a second that the uplink and the downlink carry.
fn get_payload_rates(profile: &NodeProfile) -> [f64; 2] {
    let link = profile.link.clone().unwrap_or_default();
    [link.uplink_bits_per_second, link.downlink_bits_per_second]
        .map(|rate| LINK_EFFICIENCY * rate.unwrap_or(UNSHAPED_BITS_PER_SECOND) as f64 / 8.0)
}

/// Returns the time of `operation_count` operations of a pass on all threads of the CPU.
fn estimate_cpu_seconds(profile: &NodeProfile, operation_count: f64) -> f64 {
    profile.compute_slowdown * operation_count / (1e9 * profile.gigaflops * get_thread_count(profile) as f64)
}

/// Returns the mean times of a microbatch's forward pass, backward pass and weight gradient.
fn estimate_pass_seconds(config: &RunConfig, stage_index: usize, profile: &NodeProfile) -> [f64; 3] {
    let (model, microbatch_tokens) = (&config.model, config.get_microbatch_tokens());
    let StageSizes { forward_operations, backward_operations, weight_gradient_operations, .. } =
        StageSizes::new(model, stage_index, microbatch_tokens);
    let Some(gpu) = profile.gpu else {
        return [forward_operations, backward_operations, weight_gradient_operations]
            .map(|count| estimate_cpu_seconds(profile, count));
    };
    // The forward passes of a step run before most of its backward passes. The last stage keeps no tapes.
    let tape_count = gpu.count_fitting_tapes(DeviceWorkload { model, stage_index, microbatch_tokens, step_count: 2 });
    let taped_share = (tape_count as f64 / count_replica_microbatches(config, stage_index).ceil()).min(1.0);
    let repeated_operations = f64::from(stage_index + 1 < model.stage_count) * (1.0 - taped_share) * forward_operations;
    [forward_operations, backward_operations + repeated_operations, weight_gradient_operations]
        .map(|count| gpu.estimate_pass_seconds(count))
}

fn estimate_muon_seconds(config: &RunConfig, stage_index: usize, profile: &NodeProfile) -> f64 {
    let count = StageSizes::new(&config.model, stage_index, config.get_microbatch_tokens()).muon_operations;
    profile.gpu.map_or_else(|| estimate_cpu_seconds(profile, count), |gpu| gpu.estimate_muon_seconds(count))
}

fn estimate_speed(
    config: &RunConfig,
    stage_index: usize,
    profile: &NodeProfile,
    downlink_efficiency: f64,
) -> MachineSpeed {
    let sizes = StageSizes::new(&config.model, stage_index, config.get_microbatch_tokens());
    let microbatch_seconds = estimate_pass_seconds(config, stage_index, profile).iter().sum::<f64>()
        + estimate_muon_seconds(config, stage_index, profile) / count_replica_microbatches(config, stage_index).ceil();
    let [uplink_rate, downlink_rate] = get_payload_rates(profile);
    // A replica receives about as much as it sends.
    let uplink_bytes_per_second = uplink_rate.min(downlink_efficiency * downlink_rate);
    MachineSpeed {
        microbatch_seconds,
        update_seconds: SERIAL_SECONDS_PER_PARAMETER * sizes.trainable_count as f64,
        uplink_bytes_per_second,
        region_index: get_region_index(profile),
    }
}

/// Returns the time that the CPU adds to a microbatch's forward and backward pass together.
fn estimate_host_seconds(config: &RunConfig, profile: &NodeProfile) -> f64 {
    let (row_count, width) = (config.get_microbatch_tokens(), config.model.get_boundary_width());
    let group_size = row_count.min(width).min(MAX_WHITENED_GROUP_SIZE) as f64;
    let value_operations = match config.codec.row_coding {
        RowCoding::Whitened => WHITENING_OPERATIONS_PER_VALUE + WHITENING_OPERATIONS_PER_VECTOR * group_size,
        RowCoding::Fixed => 0.0,
    };
    let operation_count = 2.0 * (row_count * width) as f64 * value_operations;
    let delay_seconds = profile.gpu.map_or(0.0, |gpu| 2.0 * gpu.host_delay.as_secs_f64());
    profile.compute_slowdown * operation_count / (1e9 * profile.gigaflops) + delay_seconds
}

/// Returns the bytes a second of logged updates, of the snapshots between them, and of folds.
fn estimate_write_rate(config: &RunConfig, stage_index: usize, step_seconds: f64) -> f64 {
    let snapshot_bytes = config.estimate_snapshot_bytes(stage_index) as f64;
    let step_bytes = UploadSizes::new(config, stage_index).gradient_bytes
        + snapshot_bytes / config.compute_segment_update_count(stage_index) as f64;
    let fold_bytes = BoundaryBases::get_byte_count(&config.model, stage_index) as f64;
    step_bytes / step_seconds + fold_bytes / config.rotation.interval.as_secs_f64().max(step_seconds)
}

fn estimate_stage(
    config: &RunConfig,
    stage_index: usize,
    profiles: &[NodeProfile],
    step_seconds: f64,
) -> anyhow::Result<StageEstimate> {
    let models = Vec::from_iter(profiles.iter().map(|profile| {
        let processor =
            Processor { thread_count: get_thread_count(profile), has_gpu: profile.gpu.is_some(), has_bf16: false };
        MemoryModel::new(config, stage_index, processor)
    }));
    let mut gpu_memory_bytes = 0;
    if let Some(available_bytes) = profiles.iter().filter_map(|profile| Some(profile.gpu?.memory_bytes)).min() {
        gpu_memory_bytes = models[0].estimate_gpu_bytes(GpuProfile::OPERAND_TYPE);
        anyhow::ensure!(
            gpu_memory_bytes <= available_bytes,
            "stage {stage_index} needs {} MB of GPU memory, but compute.gpu.memory in --scenario is {} MB",
            gpu_memory_bytes.div_ceil(1_000_000),
            available_bytes / 1_000_000
        );
    }
    let microbatch_count = count_replica_microbatches(config, stage_index);
    let upload_bytes = count_stage_upload_bytes(config, stage_index) / profiles.len() as f64;
    let durations = profiles.iter().map(|profile| estimate_speed(config, stage_index, profile, 1.0).microbatch_seconds);
    Ok(StageEstimate {
        stage_index,
        replica_count: profiles.len(),
        parameter_count: config.count_stage_parameters(stage_index),
        memory_bytes: models.iter().map(MemoryModel::estimate_required_bytes).max().unwrap_or(0),
        preferred_memory_bytes: models.iter().map(MemoryModel::estimate_preferred_bytes).max().unwrap_or(0),
        gpu_memory_bytes,
        disk_bytes: estimate_disk_bytes(config, stage_index),
        disk_write_bytes_per_day: (SECONDS_PER_DAY * estimate_write_rate(config, stage_index, step_seconds)) as u64,
        upload_bits_per_second: (8.0 * upload_bytes / LINK_EFFICIENCY / step_seconds) as u64,
        traffic_bytes_per_month: (2.0 * 30.0 * SECONDS_PER_DAY * upload_bytes / LINK_EFFICIENCY / step_seconds) as u64,
        compute_seconds: microbatch_count * durations.fold(0.0, f64::max),
    })
}

/// Every stage has its formation size, and machines that the scenario's seed draws. Fails if a GPU is too small.
pub fn estimate_run(config: &RunConfig, scenario: &Scenario) -> anyhow::Result<RunEstimate> {
    let replica_counts = (0..config.model.stage_count).map(|index| config.placement.get_formation_size(index));
    let mut profiles = scenario.assign_profiles(replica_counts.clone().sum()).into_iter();
    let stages = Vec::from_iter(replica_counts.map(|count| Vec::from_iter(profiles.by_ref().take(count))));
    let mut round_trips = stages[0][0].link.clone().unwrap_or_default().round_trip_times;
    round_trips.resize(round_trips.len().max(1), vec![Duration::ZERO]);
    // Several workers overlap the row codec with other passes, so it adds only latency.
    let host_durations = Vec::from_iter(stages.iter().flatten().map(|profile| estimate_host_seconds(config, profile)));
    let host_seconds = host_durations.iter().sum::<f64>() / host_durations.len() as f64;
    let add_latency = |time: &Duration| (*time + 2 * MESSAGE_LATENCY).as_secs_f64() + host_seconds;
    let round_trip_seconds = Vec::from_iter(round_trips.iter().map(|row| row.iter().map(add_latency).collect()));
    let project_seconds = |config: &RunConfig, downlink_efficiency| {
        let speeds = Vec::from_iter(stages.iter().enumerate().map(|(stage_index, profiles)| {
            profiles.iter().map(|profile| estimate_speed(config, stage_index, profile, downlink_efficiency)).collect()
        }));
        project_step_seconds(config, &speeds, &round_trip_seconds)
    };
    let mut step_seconds = match config.training.stale_microbatch_fraction {
        Some(_) if config.get_max_lag(0) > 0 => lane_costs::simulate_step_seconds(config, &stages, &round_trips),
        _ => project_seconds(config, 1.0),
    };
    if config.training.overlap_steps {
        // The links also carry the reductions, and they bound a step in which no microbatch waits for an update.
        let mut all_stale_config = config.clone();
        if all_stale_config.training.stale_microbatch_fraction.take().is_some() {
            // The simulation covers the cycles of the stages without a lag.
            all_stale_config.training.stale_stage_fraction = 1.0;
        }
        step_seconds = step_seconds.max(project_seconds(&all_stale_config, SHARED_DOWNLINK_EFFICIENCY));
    }
    let link_durations = stages.iter().enumerate().map(|(index, profiles)| {
        let rates = profiles.iter().map(|profile| estimate_speed(config, index, profile, 1.0).uplink_bytes_per_second);
        count_stage_upload_bytes(config, index) / rates.sum::<f64>()
    });
    let link_limit_tokens_per_second =
        config.training.batch_tokens as f64 / link_durations.fold(f64::EPSILON, f64::max);
    let stages =
        stages.iter().enumerate().map(|(index, profiles)| estimate_stage(config, index, profiles, step_seconds));
    let stale_stage_indices = (0..config.model.stage_count).filter(|index| config.get_max_lag(*index) > 0);
    let stale_fractions = stale_stage_indices.map(|index| f64::from(config.get_stale_microbatches(index).fraction));
    let stale_microbatch_fraction = stale_fractions.fold(0.0, |sum, it| sum + it) / config.model.stage_count as f64;
    let saved_tokens_per_second = config.training.batch_tokens as f64 / step_seconds;
    let share_factors = list_share_factors(config, stale_microbatch_fraction);
    let share: f64 = share_factors.iter().filter_map(|factor| factor.share).product();
    Ok(RunEstimate {
        stale_microbatch_fraction,
        saved_tokens_per_second,
        link_limit_tokens_per_second,
        equivalent_tokens_per_second: share * saved_tokens_per_second,
        share_factors,
        step_seconds,
        training_seconds: config.training.steps as f64 * step_seconds,
        stages: stages.collect::<anyhow::Result<_>>()?,
    })
}
