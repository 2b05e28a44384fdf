//! What one microbatch costs at each replica and on each link.

use std::collections::BTreeMap;

use shapeshift_model::{ReductionCodec, RowCoding, get_encoded_byte_count};

use crate::config::RunConfig;
use crate::ledger::{MemberId, StageLoad};

/// The forward pass, the input gradient and the weight gradient each take this fraction of the compute time. The
/// weight gradient is deferred, so only the first two are on a microbatch's critical path.
pub(super) const PASS_FRACTION: f64 = 1.0 / 3.0;

/// For each stage and microbatch, an index into the stage's replicas.
pub(super) type Assignment = Vec<Vec<usize>>;

/// The coefficients and scales of whitened rows, in bits a value (`journal/row-codec.md`).
const WHITENED_ROW_OVERHEAD_BITS: f64 = 0.3;

/// The expected sizes of what a replica of one stage sends.
pub struct UploadSizes {
    /// One microbatch's activations, or zero in the last stage.
    pub forward_bytes: f64,
    /// One microbatch's input gradient, or zero in stage 0.
    pub backward_bytes: f64,
    /// The whole weight gradient.
    pub gradient_bytes: f64,
}

impl UploadSizes {
    pub fn new(config: &RunConfig, stage_index: usize) -> Self {
        let (row_count, width) = (config.get_microbatch_tokens(), config.model.get_boundary_width());
        let overhead_bits =
            if config.codec.row_coding == RowCoding::Whitened { WHITENED_ROW_OVERHEAD_BITS } else { 0.0 };
        let count_bytes = |bits| {
            get_encoded_byte_count(row_count, width, bits) as f64 + overhead_bits * (row_count * width) as f64 / 8.0
        };
        let is_last_stage = stage_index + 1 == config.model.stage_count;
        Self {
            forward_bytes: if is_last_stage { 0.0 } else { count_bytes(config.codec.activation_bits) },
            backward_bytes: if stage_index == 0 { 0.0 } else { count_bytes(config.codec.gradient_bits) },
            gradient_bytes: ReductionCodec::new(&config.model, stage_index, &config.codec).estimate_byte_count(),
        }
    }
}

/// One value for each stage and replica.
pub(super) type ReplicaTable = Vec<Vec<f64>>;

/// Times are for one microbatch unless stated.
#[derive(Clone)]
pub(super) struct ReplicaCost {
    pub member_id: MemberId,
    /// False if a speed is only assumed, and work would measure it without stalling the step.
    pub is_measured: bool,
    pub compute_seconds: f64,
    /// The upload time of the activation, or zero in the last stage.
    pub forward_upload_seconds: f64,
    /// The upload time of the input gradient, or zero in stage 0.
    pub backward_upload_seconds: f64,
    /// The upload time of the stage's whole weight gradient.
    pub reduction_seconds: f64,
    /// The compute time of one step's update.
    pub update_seconds: f64,
    /// The longest round trip to a replica of the same stage.
    pub stage_round_trip_seconds: f64,
    /// The round trips to the next stage that differ from `CostModel::default_round_trip_seconds`, by replica index.
    pub links: Vec<(usize, f64)>,
}

impl ReplicaCost {
    pub fn get_upload_seconds(&self) -> f64 {
        self.forward_upload_seconds + self.backward_upload_seconds
    }

    /// The time between two microbatches at full load. Compute and upload overlap.
    pub fn get_service_seconds(&self) -> f64 {
        self.compute_seconds.max(self.get_upload_seconds())
    }

    /// The delay of one microbatch at an idle replica, forward and backward together.
    pub fn get_transit_seconds(&self) -> f64 {
        2.0 * PASS_FRACTION * self.compute_seconds + self.get_upload_seconds()
    }

    /// A contributor's own part of the time from one update to the next, which no overlap of steps hides.
    pub fn get_serial_seconds(&self) -> f64 {
        self.reduction_seconds + self.update_seconds
    }
}

pub(super) struct CostModel {
    /// The available replicas of each stage, ordered by member ID.
    pub stages: Vec<Vec<ReplicaCost>>,
    pub microbatch_count: usize,
    /// Assumed between stages unless `ReplicaCost::links` has an entry.
    pub default_round_trip_seconds: f64,
    /// Whether every stage has a measured or claimed compute time. Until then, concentrating work would look free.
    pub has_compute_times: bool,
    /// For each stage, by how many versions its passes lag at the run's largest number of steps in flight.
    pub lags: Vec<u64>,
    /// For each stage, the fraction of the microbatches that have its lag. Empty if all have it.
    pub stale_fractions: Vec<f64>,
    /// Whether so many replicas fail that shorter repairs outweigh slower steps.
    pub has_frequent_departures: bool,
    /// The largest share of each replica that cannot hold a whole batch.
    pub max_counts: BTreeMap<MemberId, usize>,
}

impl CostModel {
    pub fn get_max_count(&self, replica: &ReplicaCost) -> usize {
        self.max_counts.get(&replica.member_id).copied().unwrap_or(usize::MAX)
    }

    pub fn overlaps_steps(&self) -> bool {
        self.lags.iter().any(|lag| *lag > 0)
    }

    /// Whether the run sets `training.stale_microbatch_fraction`.
    pub fn is_partly_stale(&self) -> bool {
        self.stale_fractions.iter().any(|fraction| *fraction < 1.0)
    }

    /// Returns the fraction of the microbatches that wait for the previous update, if the stage has a lag for the others.
    pub fn get_fresh_fraction(&self, stage_index: usize) -> Option<f64> {
        let stale_fraction = self.stale_fractions.get(stage_index).filter(|_| self.lags[stage_index] > 0)?;
        Some(1.0 - stale_fraction).filter(|fraction| *fraction > 0.0)
    }

    /// `get_value` receives each replica with its stage index.
    pub fn build_table(&self, get_value: impl Fn(usize, &ReplicaCost) -> f64) -> ReplicaTable {
        let stages = self.stages.iter().enumerate();
        stages
            .map(|(stage_index, stage)| stage.iter().map(|replica| get_value(stage_index, replica)).collect())
            .collect()
    }

    pub fn get_max_replica_count(&self) -> usize {
        self.stages.iter().map(Vec::len).max().unwrap_or(1)
    }

    /// Whether all links are equal, and so are the replicas of each stage.
    pub fn is_uniform(&self) -> bool {
        let get_speeds = |replica: &ReplicaCost| (replica.compute_seconds, replica.reduction_seconds);
        self.stages.iter().all(|stage| {
            stage.iter().all(|replica| replica.links.is_empty() && get_speeds(replica) == get_speeds(&stage[0]))
        })
    }

    pub fn get_round_trip_seconds(&self, replica: &ReplicaCost, successor_index: usize) -> f64 {
        let link = replica.links.iter().find(|(index, _)| *index == successor_index);
        link.map_or(self.default_round_trip_seconds, |(_, seconds)| *seconds)
    }

    /// What `replica` and its link to the next stage, if there is one, add to a route's latency.
    pub fn get_hop_seconds(&self, replica: &ReplicaCost, successor_index: Option<usize>) -> f64 {
        replica.get_transit_seconds() + successor_index.map_or(0.0, |index| self.get_round_trip_seconds(replica, index))
    }

    /// The shortest round trip from the stage to the next one.
    pub fn get_min_round_trip_seconds(&self, stage_index: usize) -> f64 {
        let links = self.stages[stage_index].iter().flat_map(|replica| &replica.links);
        links.map(|(_, seconds)| *seconds).fold(self.default_round_trip_seconds, f64::min)
    }

    /// The least time between the end of a stage's backward pass and its next forward pass in synchronous steps, beyond
    /// that of stage 0. A reduction that fits into it delays nothing.
    pub fn get_slack_seconds(&self, stage_index: usize) -> f64 {
        (0..stage_index).map(|index| self.get_min_round_trip_seconds(index)).sum()
    }

    /// The work of the stage's busiest replica.
    pub fn predict_stage_load(&self, stage_index: usize, owners: &[usize]) -> StageLoad {
        let stage = &self.stages[stage_index];
        let loads = stage.iter().zip(count_microbatches(stage.len(), owners)).map(|(replica, count)| StageLoad {
            milliseconds: (1000.0 * count as f64 * replica.get_service_seconds()) as u32,
            is_compute_bound: replica.compute_seconds > replica.get_upload_seconds(),
        });
        loads.max_by_key(|load| load.milliseconds).unwrap_or_default()
    }
}

/// The number of microbatches of each replica of one stage.
pub(super) fn count_microbatches(replica_count: usize, owners: &[usize]) -> Vec<usize> {
    let mut counts = vec![0; replica_count];
    owners.iter().for_each(|replica_index| counts[*replica_index] += 1);
    counts
}
