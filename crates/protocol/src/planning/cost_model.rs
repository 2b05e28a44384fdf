//! Predicts the duration of a step from the replicas' measurements.

use std::collections::BTreeMap;

use shapeshift_model::{GradientCodec, get_encoded_byte_count};

use crate::control::Performance;
use crate::ledger::{Ledger, MemberId, Plan, StageLoad};

/// Assumed while no member has a measurement: the mission's home link, and a negligible compute time.
const DEFAULT_UPLINK_BYTES_PER_SECOND: f64 = 12.5e6;
const DEFAULT_ROUND_TRIP_SECONDS: f64 = 0.08;
const DEFAULT_COMPUTE_SECONDS: f64 = 1e-4;
/// A measurement within this factor of the median counts as the median, so that noise moves no work.
const COMPUTE_DEAD_BAND: f64 = 1.6;
const UPLINK_DEAD_BAND: f64 = 2.0;
const ROUND_TRIP_DEAD_BAND: f64 = 1.3;
/// Shorter round trips are mostly scheduling delay, so they count as equal.
const MIN_ROUND_TRIP_SECONDS: f64 = 0.015;
/// The quantile of the measured round trips that is assumed for a link without a measurement.
const UNKNOWN_ROUND_TRIP_QUANTILE: f64 = 0.85;
/// The forward pass and the input gradient are on the critical path; the weight gradient is deferred.
const CRITICAL_COMPUTE_FRACTION: f64 = 2.0 / 3.0;

/// For each stage and microbatch, an index into the stage's `replicas`.
pub(super) type Assignment = Vec<Vec<usize>>;

/// Times are per microbatch, forward and backward together.
pub(super) struct ReplicaCost {
    pub member_id: MemberId,
    pub compute_seconds: f64,
    pub uplink_seconds: f64,
    /// The time to upload the stage's gradient once.
    pub gradient_seconds: f64,
    /// To each replica of the next stage.
    pub round_trip_seconds: Vec<f64>,
}

impl ReplicaCost {
    /// The time between two microbatches at full load. Compute and upload overlap.
    pub fn get_service_seconds(&self) -> f64 {
        self.compute_seconds.max(self.uplink_seconds)
    }

    /// The delay of one microbatch at an idle replica.
    pub fn get_transit_seconds(&self) -> f64 {
        CRITICAL_COMPUTE_FRACTION * self.compute_seconds + self.uplink_seconds
    }
}

pub(super) struct StageCost {
    pub replicas: Vec<ReplicaCost>,
    /// The least time between the end of this stage's backward pass and its next forward pass. A reduction that fits
    /// into it delays nothing.
    pub slack_seconds: f64,
}

impl StageCost {
    /// When a replica's `count`-th microbatch no longer delays the step, not counting the route's latency.
    pub fn get_queue_seconds(&self, replica_index: usize, count: usize) -> f64 {
        let replica = &self.replicas[replica_index];
        count as f64 * replica.get_service_seconds() + (replica.gradient_seconds - self.slack_seconds).max(0.0)
    }
}

pub(super) struct CostModel {
    pub stages: Vec<StageCost>,
    pub microbatch_count: usize,
    /// Whether every stage has a measured compute time. Until then, concentrating work would look free.
    pub has_compute_times: bool,
}

/// Discards values that no working machine reports, so that a bad report cannot poison the arithmetic.
fn check_measurement(value: Option<f32>) -> Option<f64> {
    value.map(f64::from).filter(|value| (1e-12..1e12).contains(value))
}

fn find_quantile(values: impl Iterator<Item = f64>, quantile: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * quantile) as usize).copied()
}

/// Returns `typical` unless `measured` differs from it by more than `factor`.
fn apply_dead_band(measured: Option<f64>, typical: f64, factor: f64) -> f64 {
    measured.filter(|value| !(typical / factor..=typical * factor).contains(value)).unwrap_or(typical)
}

impl CostModel {
    /// Covers the available replicas. One without a measurement is assumed to be typical, so that it gets work and is
    /// measured; a link without one is assumed to be long.
    pub fn new(ledger: &Ledger, performances: &BTreeMap<MemberId, &Performance>) -> Self {
        let config = ledger.get_config();
        let members: Vec<Vec<_>> =
            (0..ledger.get_stage_count()).map(|index| ledger.get_available_replicas(index).collect()).collect();
        let get_uplink = |member_id: &MemberId| check_measurement(performances.get(member_id)?.uplink_bytes_per_second);
        let get_compute = |member_id: &MemberId| check_measurement(performances.get(member_id)?.microbatch_seconds);
        let typical_uplink = find_quantile(members.iter().flatten().filter_map(get_uplink), 0.5)
            .unwrap_or(DEFAULT_UPLINK_BYTES_PER_SECOND);
        let to_seconds =
            |&(_, milliseconds): &(MemberId, u16)| (f64::from(milliseconds) / 1000.0).max(MIN_ROUND_TRIP_SECONDS);
        let round_trips = performances.values().flat_map(|performance| &performance.round_trips).map(to_seconds);
        let [typical_round_trip, long_round_trip] = [0.5, UNKNOWN_ROUND_TRIP_QUANTILE]
            .map(|quantile| find_quantile(round_trips.clone(), quantile).unwrap_or(DEFAULT_ROUND_TRIP_SECONDS));
        let get_round_trip = |member_id: &MemberId, peer: &MemberId| {
            let measured =
                performances.get(member_id).and_then(|known| known.round_trips.iter().find(|(id, _)| id == peer));
            let seconds = measured.map_or(long_round_trip, to_seconds);
            apply_dead_band(Some(seconds), typical_round_trip, ROUND_TRIP_DEAD_BAND)
        };

        let token_count = config.training.microbatch_sequences * config.model.sequence_length;
        let get_bytes = |bits| get_encoded_byte_count(token_count, config.model.get_boundary_width(), bits) as f64;
        let mut slack_seconds = 0.0;
        let stages = members.iter().enumerate().map(|(stage_index, stage_members)| {
            let next_members = members.get(stage_index + 1).map_or(&[][..], Vec::as_slice);
            let activation_bytes = if next_members.is_empty() { 0.0 } else { get_bytes(config.codec.activation_bits) };
            let tensor_bytes =
                activation_bytes + if stage_index == 0 { 0.0 } else { get_bytes(config.codec.gradient_bits) };
            let codec = GradientCodec::new(&config.model, stage_index, &config.codec);
            let gradient_bytes = codec.get_byte_count(0..codec.get_block_count()) as f64;
            let typical_compute =
                find_quantile(stage_members.iter().filter_map(get_compute), 0.5).unwrap_or(DEFAULT_COMPUTE_SECONDS);
            let replicas = stage_members.iter().map(|member_id| {
                let uplink = apply_dead_band(get_uplink(member_id), typical_uplink, UPLINK_DEAD_BAND);
                ReplicaCost {
                    member_id: *member_id,
                    compute_seconds: apply_dead_band(get_compute(member_id), typical_compute, COMPUTE_DEAD_BAND),
                    uplink_seconds: tensor_bytes / uplink,
                    gradient_seconds: gradient_bytes / uplink,
                    round_trip_seconds: next_members.iter().map(|peer| get_round_trip(member_id, peer)).collect(),
                }
            });
            let stage = StageCost { replicas: replicas.collect(), slack_seconds };
            let round_trips = stage.replicas.iter().flat_map(|replica| replica.round_trip_seconds.iter().copied());
            slack_seconds += round_trips.reduce(f64::min).unwrap_or(0.0);
            stage
        });
        let has_compute_times = members.iter().all(|stage| stage.iter().any(|id| get_compute(id).is_some()));
        Self { stages: stages.collect(), microbatch_count: config.get_microbatch_count() as usize, has_compute_times }
    }

    /// `plan` must name exactly the available replicas.
    pub fn read_assignment(&self, plan: &Plan) -> Assignment {
        let stages = self.stages.iter().zip(&plan.stages).map(|(stage, stage_plan)| {
            let find_index =
                |owner| stage.replicas.binary_search_by_key(&owner, |replica| replica.member_id).unwrap_or(0);
            stage_plan.get_microbatch_owners().into_iter().map(find_index).collect()
        });
        stages.collect()
    }

    /// The round trip of one microbatch through idle replicas. `route` has one replica index a stage.
    pub fn get_route_seconds(&self, route: &[usize]) -> f64 {
        let hops = self.stages.iter().zip(route).enumerate().map(|(stage_index, (stage, replica_index))| {
            let replica = &stage.replicas[*replica_index];
            replica.get_transit_seconds()
                + route.get(stage_index + 1).map_or(0.0, |next| replica.round_trip_seconds[*next])
        });
        hops.sum()
    }

    /// A microbatch finishes after its route's latency plus its longest queue, and a step after its last microbatch.
    pub fn predict_step_seconds(&self, assignment: &Assignment) -> f64 {
        let mut counts: Vec<_> = self.stages.iter().map(|stage| vec![0; stage.replicas.len()]).collect();
        let mut launches: Vec<_> = assignment[0]
            .iter()
            .enumerate()
            .map(|(microbatch_index, replica_index)| {
                counts[0][*replica_index] += 1;
                (
                    self.stages[0].replicas[*replica_index].get_service_seconds() * counts[0][*replica_index] as f64,
                    microbatch_index,
                )
            })
            .collect();
        launches.sort_by(|first, second| first.0.total_cmp(&second.0));
        counts[0].fill(0);
        let finish_times = launches.into_iter().map(|(_, microbatch_index)| {
            let route: Vec<_> = assignment.iter().map(|owners| owners[microbatch_index]).collect();
            let queues = self.stages.iter().zip(&route).zip(&mut counts).map(|((stage, replica_index), counts)| {
                counts[*replica_index] += 1;
                stage.get_queue_seconds(*replica_index, counts[*replica_index])
            });
            queues.fold(0.0, f64::max) + self.get_route_seconds(&route)
        });
        finish_times.fold(0.0, f64::max)
    }

    /// The work of the stage's busiest replica.
    pub fn predict_stage_load(&self, stage_index: usize, owners: &[usize]) -> StageLoad {
        let loads = self.stages[stage_index].replicas.iter().enumerate().map(|(replica_index, replica)| {
            let count = owners.iter().filter(|owner| **owner == replica_index).count();
            StageLoad {
                milliseconds: (1000.0 * count as f64 * replica.get_service_seconds()) as u32,
                is_compute_bound: replica.compute_seconds > replica.uplink_seconds,
            }
        });
        loads.max_by_key(|load| load.milliseconds).unwrap_or_default()
    }
}
