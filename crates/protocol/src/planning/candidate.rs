//! A plan in terms of the cost model's replica indices, and its conversion from and to the ledger's form.

use super::cost_model::{Assignment, CostModel, ReplicaCost, count_microbatches};
use super::long_steps::choose_round_count;
use super::regional_routes::PreviousOwners;
use super::share_limits::limit_shares;
use super::steady_state::PeriodBounds;
use super::{shards, simulation};
use crate::ledger::{Interleaving, Plan, Share, StagePlan};

/// The largest value that the ledger encodes in one byte.
const MAX_TAKEOVER_WEIGHT: f64 = 127.0;

#[derive(PartialEq)]
pub(super) struct Candidate {
    pub assignment: Assignment,
    /// For each stage and replica.
    pub shard_weights: Vec<Vec<u16>>,
}

/// `plan` may name replicas that `model` lacks.
pub(super) fn list_previous_owners(model: &CostModel, plan: &Plan) -> PreviousOwners {
    let stages = model.stages.iter().zip(&plan.stages).map(|(stage, stage_plan)| {
        let owners = stage_plan.shares.iter().flat_map(|share| {
            let index = stage.binary_search_by_key(&share.member_id, |replica| replica.member_id).ok();
            std::iter::repeat_n(index, share.microbatch_count as usize)
        });
        owners.collect()
    });
    stages.collect()
}

impl Candidate {
    pub fn new(model: &CostModel, assignment: Assignment) -> Self {
        let assignment = limit_shares(model, assignment);
        let stages = assignment.iter().enumerate();
        let weights = stages.map(|(stage_index, owners)| {
            if model.overlaps_steps() {
                shards::choose_fastest_shard_weights(&model.stages[stage_index])
            } else {
                shards::choose_shard_weights(model, stage_index, owners)
            }
        });
        Self { shard_weights: weights.collect(), assignment }
    }

    /// The shares of `plan` must be active, and name exactly the replicas of `model`.
    pub fn from_plan(model: &CostModel, plan: &Plan) -> Self {
        let stages = model.stages.iter().zip(&plan.stages).map(|(stage, stage_plan)| {
            let (mut owners, mut weights) = (Vec::new(), vec![0u16; stage.len()]);
            for share in &stage_plan.shares {
                let index = stage.binary_search_by_key(&share.member_id, |replica| replica.member_id).unwrap_or(0);
                owners.extend(std::iter::repeat_n(index, share.microbatch_count as usize));
                weights[index] = weights[index].saturating_add(share.shard_weight);
            }
            (owners, weights)
        });
        let (assignment, shard_weights) = stages.unzip();
        Self { assignment, shard_weights }
    }

    pub fn predict_step_seconds(&self, model: &CostModel) -> f64 {
        if model.overlaps_steps() {
            return PeriodBounds::new(model, self).get_period_seconds(&model.lags);
        }
        simulation::predict_step_seconds(model, &self.assignment, &self.shard_weights)
    }

    /// The replicas that this plan would leave without a measurement.
    pub fn count_idle_unmeasured_replicas(&self, model: &CostModel) -> usize {
        let stages = model.stages.iter().zip(&self.assignment);
        let replicas = stages.flat_map(|(stage, owners)| stage.iter().zip(count_microbatches(stage.len(), owners)));
        replicas.filter(|(replica, count)| !replica.is_measured && *count == 0).count()
    }

    /// The replicas that should get no work, but have a microbatch or a shard in this plan.
    pub fn count_excluded_participants(&self, model: &CostModel) -> usize {
        let stages = model.stages.iter().zip(self.assignment.iter().zip(&self.shard_weights));
        let replicas = stages.flat_map(|(stage, (owners, weights))| {
            stage.iter().zip(count_microbatches(stage.len(), owners)).zip(weights)
        });
        replicas
            .filter(|((replica, count), weight)| model.get_max_count(replica) == 0 && (*count > 0 || **weight > 0))
            .count()
    }

    /// Encodes the assignment as runs. A replica without work gets an empty share, so that it can take over a failed
    /// one's.
    pub fn build_plan(self, model: &CostModel, first_step: u64) -> Plan {
        let round_count = choose_round_count(model);
        let stages = self.assignment.iter().zip(self.shard_weights).enumerate();
        let stages = stages.map(|(stage_index, (owners, mut shard_weights))| {
            let stage = &model.stages[stage_index];
            let counts = count_microbatches(stage.len(), owners);
            let runs = owners.chunk_by(|first, second| first == second).map(|run| (run[0], run.len() as u32));
            let idle = (0..stage.len()).filter(|replica_index| counts[*replica_index] == 0);
            let shares = runs.chain(idle.map(|replica_index| (replica_index, 0)));
            let shares = shares.map(|(replica_index, microbatch_count)| Share {
                member_id: stage[replica_index].member_id,
                microbatch_count,
                shard_weight: std::mem::take(&mut shard_weights[replica_index]),
                is_active: true,
            });
            let min_seconds = stage.iter().map(ReplicaCost::get_service_seconds).fold(f64::INFINITY, f64::min);
            let get_weight = |(replica, count): (&ReplicaCost, &usize)| {
                // A replica that cannot double its share takes over less.
                let spare_fraction =
                    model.get_max_count(replica).saturating_sub(*count) as f64 / (*count).max(1) as f64;
                (MAX_TAKEOVER_WEIGHT * min_seconds / replica.get_service_seconds() * spare_fraction.min(1.0)) as u8
            };
            StagePlan {
                revision: 0,
                shares: shares.collect(),
                load: model.predict_stage_load(stage_index, owners),
                takeover_weights: stage.iter().zip(&counts).map(get_weight).collect(),
                interleaving: round_count.map(|round_count| Interleaving {
                    round_count,
                    rotation: (stage_index % usize::from(round_count.get())) as u8,
                    is_ordered_by_position: model.is_partly_stale(),
                }),
            }
        });
        Plan { first_step, stages: stages.collect() }
    }
}
