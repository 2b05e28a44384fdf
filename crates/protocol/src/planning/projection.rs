//! Applies the planner to machines that are described instead of measured.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::choose_candidate;
use super::cost_model::{CostModel, ReplicaCost, UploadSizes};
use super::depth::{list_lags, list_stale_fractions};
use crate::config::RunConfig;
use crate::ledger::MemberId;

/// One replica.
pub struct MachineSpeed {
    /// The computation of a step, divided by the replica's microbatches.
    pub microbatch_seconds: f64,
    /// The computation between the last pass and the new version that the reduction does not hide.
    pub update_seconds: f64,
    pub uplink_bytes_per_second: f64,
    pub region_index: usize,
}

/// Returns the duration of a step under the plan that the coordinator would choose. `stages` holds the replicas of
/// each stage, and `round_trip_seconds` is indexed by two regions.
pub fn project_step_seconds(config: &RunConfig, stages: &[Vec<MachineSpeed>], round_trip_seconds: &[Vec<f64>]) -> f64 {
    let default_round_trip_seconds = round_trip_seconds.iter().flatten().copied().fold(0.0, f64::max);
    let describe_stage = |(stage_index, machines): (usize, &Vec<MachineSpeed>)| {
        let sizes = UploadSizes::new(config, stage_index);
        let describe_replica = |(machine, index): (&MachineSpeed, _)| {
            let successors = stages.get(stage_index + 1).into_iter().flatten();
            let links = successors.map(|next| round_trip_seconds[machine.region_index][next.region_index]).enumerate();
            ReplicaCost {
                member_id: MemberId(index),
                is_measured: true,
                compute_seconds: machine.microbatch_seconds,
                forward_upload_seconds: sizes.forward_bytes / machine.uplink_bytes_per_second,
                backward_upload_seconds: sizes.backward_bytes / machine.uplink_bytes_per_second,
                reduction_seconds: sizes.gradient_bytes / machine.uplink_bytes_per_second,
                update_seconds: machine.update_seconds,
                stage_round_trip_seconds: machines
                    .iter()
                    .map(|sibling| round_trip_seconds[machine.region_index][sibling.region_index])
                    .fold(0.0, f64::max),
                links: links.filter(|(_, seconds)| *seconds != default_round_trip_seconds).collect(),
            }
        };
        machines.iter().zip(0..).map(describe_replica).collect()
    };
    let model = CostModel {
        stages: stages.iter().enumerate().map(describe_stage).collect(),
        microbatch_count: config.get_microbatch_count() as usize,
        default_round_trip_seconds,
        has_compute_times: true,
        lags: list_lags(config, config.get_max_depth()),
        stale_fractions: list_stale_fractions(config),
        has_frequent_departures: false,
        max_counts: Default::default(),
    };
    let candidate = choose_candidate(&model, config.training.routing, None, &mut ChaCha8Rng::seed_from_u64(0));
    candidate.predict_step_seconds(&model)
}
