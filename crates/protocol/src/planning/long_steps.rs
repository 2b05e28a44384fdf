//! Plans for overlapped steps in which a share takes many seconds to upload (`journal/interleaved-shares.md`).
//!
//! Routes then matter little, and the slowest of all replicas sets the pace. Each stage is therefore divided exactly by
//! its replicas' speeds, and a replica that falls behind its inputs gets less.

use std::collections::BTreeMap;
use std::num::NonZeroU8;

use super::candidate::Candidate;
use super::cost_model::{CostModel, ReplicaCost, count_microbatches};
use super::measurements::{Performances, find_quantile};
use super::shards::{ShardCosts, divide_shard_weight};
use crate::ledger::MemberId;
use crate::message::PassLag;

/// In shorter steps, round trips and handshakes cost more than uneven shares do.
const MIN_SHARE_UPLOAD_SECONDS: f64 = 5.0;
/// More rounds shorten the repair of a crash, but slow down every step.
const MAX_ROUND_COUNT: usize = 3;
const SHARD_WEIGHT_PER_REPLICA: usize = 16;
/// The part of a share's duration by which a replica may lag more than its stage's median.
const TOLERATED_LAG_FRACTION: f64 = 0.08;
/// The growth of a reduced share after each step without a lag.
const RECOVERY_FACTOR: f64 = 1.05;
const MAX_SLOWDOWN: f64 = 4.0;
/// A plan is replaced if some share differs from the balanced one by this part of the stage's mean share.
const MIN_SHARE_CHANGE: f64 = 0.03;

pub(super) fn has_long_steps(model: &CostModel) -> bool {
    let is_long = |stage: &Vec<ReplicaCost>| {
        let microbatch_rate: f64 = stage.iter().map(|replica| 1.0 / replica.get_upload_seconds()).sum();
        model.microbatch_count as f64 / microbatch_rate >= MIN_SHARE_UPLOAD_SECONDS
    };
    model.overlaps_steps() && model.stages.iter().any(is_long)
}

/// Returns the number of rounds in which the shares are interleaved, or `None` if the steps are short.
pub(super) fn choose_round_count(model: &CostModel) -> Option<NonZeroU8> {
    let max_count = if model.has_frequent_departures { MAX_ROUND_COUNT } else { 1 };
    NonZeroU8::new(model.get_max_replica_count().min(max_count) as u8).filter(|_| has_long_steps(model))
}

/// Gives each microbatch to the replica that would be the least busy with it.
pub(super) fn balance_stages(model: &CostModel) -> Candidate {
    let stages = model.stages.iter().map(|stage| {
        let shard_weights = divide_shard_weight(stage, SHARD_WEIGHT_PER_REPLICA * stage.len());
        let (shards, mut counts) = (ShardCosts::new(stage, &shard_weights), vec![0; stage.len()]);
        let mut next_seconds = Vec::from_iter((0..stage.len()).map(|index| shards.get_busy_seconds(stage, index, 1)));
        let mut owners = Vec::from_iter((0..model.microbatch_count).filter_map(|_| {
            let index = (0..stage.len()).min_by(|left, right| next_seconds[*left].total_cmp(&next_seconds[*right]))?;
            counts[index] += 1;
            next_seconds[index] = shards.get_busy_seconds(stage, index, counts[index] + 1);
            Some(index)
        }));
        owners.sort_unstable();
        (owners, shard_weights)
    });
    let (assignment, shard_weights) = stages.unzip();
    Candidate { assignment, shard_weights }
}

pub(super) fn has_different_shares(model: &CostModel, current: &Candidate, balanced: &Candidate) -> bool {
    model.stages.iter().zip(current.assignment.iter().zip(&balanced.assignment)).any(|(stage, (old, new))| {
        let tolerance = (MIN_SHARE_CHANGE * model.microbatch_count as f64 / stage.len() as f64).max(1.0);
        let mut counts = count_microbatches(stage.len(), old).into_iter().zip(count_microbatches(stage.len(), new));
        counts.any(|(old_count, new_count)| old_count.abs_diff(new_count) as f64 > tolerance)
    })
}

/// The factor by which each replica is slower than its measured speeds predict, as when other programs use its processor.
#[derive(Default)]
pub(super) struct Slowdowns {
    /// With the step from whose lag the factor follows.
    factors: BTreeMap<MemberId, (u64, f64)>,
}

impl Slowdowns {
    /// Updates the factors from new lags, and multiplies the times in `model` by them.
    pub fn apply_lags(&mut self, model: &mut CostModel, performances: &Performances) {
        let previous_factors = std::mem::take(&mut self.factors);
        let get_lag = |replica: &ReplicaCost| performances.get(&replica.member_id)?.pass_lag;
        for stage in &mut model.stages {
            let median_lag = find_quantile(stage.iter().filter_map(get_lag).map(PassLag::get_seconds), 0.5);
            let microbatch_rate: f64 = stage.iter().map(|replica| 1.0 / replica.get_service_seconds()).sum();
            let share_seconds = model.microbatch_count as f64 / microbatch_rate;
            for replica in stage {
                let Some(lag) = get_lag(replica) else { continue };
                let (step, previous_factor) = previous_factors.get(&replica.member_id).copied().unzip();
                let factor = previous_factor.filter(|_| step == Some(lag.step)).unwrap_or_else(|| {
                    // A plan takes effect two steps later, so the lag may be that of an unreduced share. The share also
                    // tells a new coordinator the factor.
                    let busy_seconds = f64::from(lag.microbatch_count.max(1)) * replica.get_service_seconds();
                    let planned_factor =
                        (share_seconds / busy_seconds).clamp(1.0, previous_factor.unwrap_or(MAX_SLOWDOWN));
                    let lag_fraction = (lag.get_seconds() - median_lag.unwrap_or_default()) / share_seconds;
                    let is_late = lag_fraction > TOLERATED_LAG_FRACTION;
                    let change = if is_late { 1.0 + lag_fraction } else { 1.0 / RECOVERY_FACTOR };
                    (planned_factor * change).clamp(1.0, MAX_SLOWDOWN)
                });
                self.factors.insert(replica.member_id, (lag.step, factor));
                replica.compute_seconds *= factor;
                replica.forward_upload_seconds *= factor;
                replica.backward_upload_seconds *= factor;
                replica.reduction_seconds *= factor;
            }
        }
    }
}
