//! Plans: which replica computes which microbatch, and which one sums which part of the gradient.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::MemberId;
use crate::config::RunConfig;

/// The division of work in every stage, from `first_step` until the next plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub first_step: u64,
    pub stages: Vec<StagePlan>,
}

/// One stage's manifest. Shares cover the batch in order, so a replica exchanges tensors with few neighbors.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StagePlan {
    /// The ledger index of the last change. A reduction combines only messages of one revision.
    pub revision: u64,
    #[serde(with = "super::compact::shares")]
    pub shares: Vec<Share>,
    pub load: StageLoad,
    /// The relative capacity of each member of `shares`, in order of member ID. Empty if it is that of their shares.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub takeover_weights: Vec<u8>,
}

/// The predicted work of a stage's busiest replica in one step. The largest one is the run's bottleneck.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageLoad {
    pub milliseconds: u32,
    /// Otherwise the uplink is the bottleneck.
    pub is_compute_bound: bool,
}

/// A run of consecutive microbatches for one replica. A replica may have several shares, or an empty one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub member_id: MemberId,
    pub microbatch_count: u32,
    /// The relative size of the part of the gradient that this share sums and broadcasts.
    pub shard_weight: u16,
    /// False once the replica has failed. The active shares then take over its microbatches.
    pub is_active: bool,
}

impl Plan {
    /// Whether every stage covers the batch exactly once.
    pub fn is_complete(&self, config: &RunConfig) -> bool {
        self.stages.len() == config.model.stage_count && self.stages.iter().all(|stage| stage.covers_batch(config))
    }
}

impl StagePlan {
    pub(super) fn covers_batch(&self, config: &RunConfig) -> bool {
        let total: u64 = self.shares.iter().map(|share| u64::from(share.microbatch_count)).sum();
        total == u64::from(config.get_microbatch_count())
    }

    pub(super) fn deactivate_member(&mut self, member_id: MemberId, ledger_index: u64) {
        for share in self.shares.iter_mut().filter(|share| share.member_id == member_id && share.is_active) {
            share.is_active = false;
            self.revision = ledger_index;
        }
    }

    pub fn get_active_shares(&self) -> impl Iterator<Item = &Share> {
        self.shares.iter().filter(|share| share.is_active)
    }

    /// The owner of each microbatch, or an empty list if no share is active.
    ///
    /// An inactive share's microbatches are spread by weighted rendezvous hashing, so that a further failure moves
    /// only the failed replica's microbatches and nobody has to discard a partial sum.
    pub fn get_microbatch_owners(&self) -> Vec<MemberId> {
        let (mut owners, substitutes) = (Vec::new(), LazyCell::new(|| self.list_substitutes()));
        for share in &self.shares {
            for _ in 0..share.microbatch_count {
                let index = owners.len();
                let get_score =
                    |(member_id, weight): &&(MemberId, u32)| get_rendezvous_score(*member_id, *weight, index);
                let substitute = || substitutes.iter().max_by_key(get_score).map(|(member_id, _)| *member_id);
                let Some(owner) = share.is_active.then_some(share.member_id).or_else(substitute) else {
                    return Vec::new();
                };
                owners.push(owner);
            }
        }
        owners
    }

    /// The owner of each microbatch before any failure.
    fn get_planned_owners(&self) -> Vec<MemberId> {
        let repeat_owner = |share: &Share| std::iter::repeat_n(share.member_id, share.microbatch_count as usize);
        self.shares.iter().flat_map(repeat_owner).collect()
    }

    /// Returns each run of microbatches of `step` that one member computes, with its number of tokens. If no share is
    /// active, the result is empty unless `includes_absent_stage`, which selects the owners before any failure.
    pub fn list_token_counts(
        &self,
        config: &RunConfig,
        step: u64,
        includes_absent_stage: bool,
    ) -> Vec<(MemberId, u64)> {
        let mut owners = self.get_microbatch_owners();
        if owners.is_empty() && includes_absent_stage {
            owners = self.get_planned_owners();
        }
        let mut next_index = 0;
        let count_tokens = |owners: &[MemberId]| {
            let first = config.get_microbatch_sequences(step, next_index);
            next_index += owners.len() as u32;
            let last = config.get_microbatch_sequences(step, next_index - 1);
            (owners[0], last.end.saturating_sub(first.start) * config.model.sequence_length as u64)
        };
        owners.chunk_by(|a, b| a == b).map(count_tokens).collect()
    }

    /// The active members with their weights in the rendezvous hashing.
    fn list_substitutes(&self) -> BTreeSet<(MemberId, u32)> {
        let members: BTreeSet<_> = self.shares.iter().map(|share| share.member_id).collect();
        let weights: BTreeMap<_, _> = members.into_iter().zip(&self.takeover_weights).collect();
        let get_weight =
            |share: &Share| weights.get(&share.member_id).map_or(share.microbatch_count, |weight| u32::from(**weight));
        self.get_active_shares().map(|share| (share.member_id, get_weight(share))).collect()
    }

    /// Divides `block_count` gradient blocks among the active shares, in ranges of at most `max_shard_blocks`.
    pub fn get_shards(&self, block_count: usize, max_shard_blocks: usize) -> Vec<(MemberId, Range<usize>)> {
        let has_weights = self.get_active_shares().any(|share| share.shard_weight > 0);
        let get_weight = |share: &Share| if has_weights { u64::from(share.shard_weight) } else { 1 };
        let total_weight: u64 = self.get_active_shares().map(get_weight).sum();
        let (mut shards, mut start, mut cumulative_weight) = (Vec::new(), 0, 0);
        for share in self.get_active_shares() {
            cumulative_weight += get_weight(share);
            let end = (block_count as u64 * cumulative_weight / total_weight) as usize;
            let starts = (start..end).step_by(max_shard_blocks);
            shards.extend(starts.map(|first| (share.member_id, first..(first + max_shard_blocks).min(end))));
            start = end;
        }
        shards
    }
}

/// Orders like `weight / -ln(uniform)`, which picks a member in proportion to its weight.
fn get_rendezvous_score(member_id: MemberId, weight: u32, microbatch_index: usize) -> (u64, u64) {
    let key = (microbatch_index as u64) << 32 | u64::from(member_id.0);
    let hash = shapeshift_model::sampler::mix_bits(key);
    let uniform = ((hash >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    ((f64::from(weight) / libm::fabs(libm::log(uniform))).to_bits(), hash)
}

/// Returns the plan for `step` among `plans`, which are ordered by `first_step`.
pub(crate) fn find_plan(plans: &[Plan], step: u64) -> Option<&Plan> {
    plans.iter().rev().find(|plan| plan.first_step <= step)
}
