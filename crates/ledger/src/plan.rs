//! Plans: which replica computes which microbatch, and which one sums which part of the gradient.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shapeshift_model::get_microbatch_position;

use super::MemberId;
use crate::config::RunConfig;

/// The division of work in every stage, from `first_step` until the next plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub first_step: u64,
    pub stages: Vec<StagePlan>,
}

/// One stage's manifest. Without `interleaving`, shares cover the batch in order, so a replica has few neighbors.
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub interleaving: Option<Interleaving>,
}

/// Spreads each share over the batch, so that a replica exchanges tensors with about `round_count` neighbors on each side.
/// All of those then resend the tensors of a failed replica (`journal/interleaved-shares.md`).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interleaving {
    pub round_count: NonZeroU8,
    /// Round `i` is rotated by about `i * rotation / round_count` of its length. Neighboring stages differ by 1.
    pub rotation: u8,
    /// Whether replicas start their microbatches in the order of [`get_microbatch_position`] instead of their indices.
    #[serde(default)]
    pub is_ordered_by_position: bool,
}

impl Interleaving {
    /// Each round takes every `round_count`th element of `owners`, and the microbatches that start next. Within a round,
    /// shares are ranges, so a replica has as few neighbors at a time as without interleaving.
    fn reorder_owners(self, mut owners: Vec<MemberId>, shares: &[Share]) -> Vec<MemberId> {
        let round_count = usize::from(self.round_count.get());
        let rounds = Vec::from_iter((0..round_count).map(|round_index| {
            let mut round = Vec::from_iter(owners.iter().copied().skip(round_index).step_by(round_count));
            let offset = round_index * usize::from(self.rotation) % round_count * owners.len() / round_count;
            // A rotation by whole shares keeps the ranges of equal stages aligned.
            round.rotate_left(find_share_start(shares, offset).saturating_sub(round_index).div_ceil(round_count));
            round
        }));
        let mut indices = Vec::from_iter(0..owners.len() as u32);
        if self.is_ordered_by_position {
            indices.sort_unstable_by_key(|index| get_microbatch_position(*index));
        }
        let mut later_indices = &mut indices[..];
        for round in rounds {
            let round_indices;
            (round_indices, later_indices) = later_indices.split_at_mut(round.len());
            round_indices.sort_unstable();
            round_indices.iter().zip(round).for_each(|(index, owner)| owners[*index as usize] = owner);
        }
        owners
    }
}

/// Returns the sum of the first microbatch counts of `shares` that is nearest to `offset`.
fn find_share_start(shares: &[Share], offset: usize) -> usize {
    let starts =
        shares.iter().scan(0, |end, share| Some(std::mem::replace(end, *end + share.microbatch_count as usize)));
    starts.min_by_key(|start| start.abs_diff(offset)).unwrap_or(0)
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

/// A member of a stage's plan, with its weight for the microbatches of failed replicas.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Substitute {
    member_id: MemberId,
    weight: u32,
    is_active: bool,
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
    /// only the failed replica's microbatches and nobody has to discard a partial sum. Hashing gives the busiest
    /// substitute about twice the mean, so an interleaved plan first divides them exactly.
    pub fn get_microbatch_owners(&self) -> Vec<MemberId> {
        let (mut owners, members) = (Vec::new(), LazyCell::new(|| self.list_members()));
        let mut successors = BTreeMap::new();
        for share in &self.shares {
            for _ in 0..share.microbatch_count {
                if share.is_active {
                    owners.push(share.member_id);
                    continue;
                }
                let list_successors = || self.list_successors(share.member_id, &members).into_iter();
                let successor = successors.entry(share.member_id).or_insert_with(list_successors).next();
                let get_score = |it: &&Substitute| get_rendezvous_score(it.member_id, it.weight, owners.len());
                let find_substitute = || members.iter().filter(|it| it.is_active).max_by_key(get_score);
                let Some(owner) = successor.filter(|it| it.is_active).or_else(find_substitute) else {
                    return Vec::new();
                };
                owners.push(owner.member_id);
            }
        }
        self.interleave_owners(owners)
    }

    /// The owner of each microbatch before any failure.
    fn get_planned_owners(&self) -> Vec<MemberId> {
        let repeat_owner = |share: &Share| std::iter::repeat_n(share.member_id, share.microbatch_count as usize);
        self.interleave_owners(self.shares.iter().flat_map(repeat_owner).collect())
    }

    fn interleave_owners(&self, owners: Vec<MemberId>) -> Vec<MemberId> {
        match self.interleaving {
            Some(interleaving) => interleaving.reorder_owners(owners, &self.shares),
            None => owners,
        }
    }

    /// Divides the microbatches of `member_id` among the other `members` by weight, whether or not they are active.
    /// The result is empty without `interleaving`.
    fn list_successors<'a>(&self, member_id: MemberId, members: &'a BTreeSet<Substitute>) -> Vec<&'a Substitute> {
        let shares = self.shares.iter().filter(|share| share.member_id == member_id && self.interleaving.is_some());
        let microbatch_count: u64 = shares.map(|share| u64::from(share.microbatch_count)).sum();
        let others = members.iter().filter(|other| other.member_id != member_id);
        let total_weight: u64 = others.clone().map(|other| u64::from(other.weight)).sum();
        let (mut successors, mut cumulative_weight) = (Vec::new(), 0);
        for other in others {
            cumulative_weight += u64::from(other.weight);
            successors.resize((microbatch_count * cumulative_weight / total_weight.max(1)) as usize, other);
        }
        successors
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

    fn list_members(&self) -> BTreeSet<Substitute> {
        let members: BTreeSet<_> = self.shares.iter().map(|share| share.member_id).collect();
        let weights: BTreeMap<_, _> = members.into_iter().zip(&self.takeover_weights).collect();
        let create_substitute = |&Share { member_id, microbatch_count, is_active, .. }| {
            let weight = weights.get(&member_id).map_or(microbatch_count, |weight| u32::from(**weight));
            Substitute { member_id, weight, is_active }
        };
        self.shares.iter().map(create_substitute).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_plan(replica_count: u32, rotation: u8) -> StagePlan {
        let create_share = |id| Share {
            member_id: MemberId(id),
            microbatch_count: 2048 * (id + 1) / replica_count - 2048 * id / replica_count,
            shard_weight: 1,
            is_active: true,
        };
        let interleaving =
            Some(Interleaving { round_count: NonZeroU8::new(8).unwrap(), rotation, is_ordered_by_position: true });
        StagePlan { shares: (0..replica_count).map(create_share).collect(), interleaving, ..StagePlan::default() }
    }

    fn count_values<T: Ord>(values: impl IntoIterator<Item = T>) -> BTreeMap<T, u32> {
        let mut counts = BTreeMap::new();
        values.into_iter().for_each(|value| *counts.entry(value).or_default() += 1);
        counts
    }

    #[test]
    fn interleaving_keeps_the_shares_and_gives_no_neighbor_more_than_one_round() {
        for (rotation, next_replica_count) in [(0, 20), (3, 21), (7, 13)] {
            let plan = create_plan(20, rotation);
            let owners = plan.get_microbatch_owners();
            let expected = plan.shares.iter().map(|share| (share.member_id, share.microbatch_count)).collect();
            assert_eq!(count_values(owners.clone()), expected);
            let next_owners = create_plan(next_replica_count, (rotation + 1) % 8).get_microbatch_owners();
            assert_eq!(count_values(owners.into_iter().zip(next_owners)).into_values().max(), Some(13));
        }
    }

    #[test]
    fn replica_changes_its_successor_only_between_rounds() {
        for (replica_count, is_ordered_by_position) in [(8, true), (20, true), (20, false)] {
            let [owners, next_owners] = [1, 2].map(|rotation| {
                let interleaving =
                    Some(Interleaving { round_count: NonZeroU8::new(3).unwrap(), rotation, is_ordered_by_position });
                StagePlan { interleaving, ..create_plan(replica_count, rotation) }.get_microbatch_owners()
            });
            let mut indices = Vec::from_iter(0..2048);
            if is_ordered_by_position {
                indices.sort_by_key(|index| get_microbatch_position(*index as u32));
            }
            for owner in (0..replica_count).map(MemberId) {
                let owned_indices = indices.iter().filter(|index| owners[**index] == owner);
                let successors = Vec::from_iter(owned_indices.map(|index| next_owners[*index]));
                // Shares differ by one microbatch, which can add two changes to a round.
                let change_count = successors.chunk_by(PartialEq::eq).count() - 1;
                assert!((2..=8).contains(&change_count), "{owner:?} of {replica_count}: {successors:?}");
            }
        }
    }

    #[test]
    fn failure_adds_equal_work_to_all_replicas_and_moves_no_other_microbatch() {
        let mut plan = create_plan(20, 3);
        for (failure_index, failed_id) in [7, 8, 0, 19].map(MemberId).into_iter().enumerate() {
            let previous_owners = plan.get_microbatch_owners();
            plan.deactivate_member(failed_id, 1);
            let owners = plan.get_microbatch_owners();
            assert_eq!(owners.len(), 2048);
            assert!(previous_owners.iter().zip(&owners).all(|(old, new)| (old == new) == (*old != failed_id)));
            let max_count = count_values(owners).into_values().max().unwrap();
            assert!(failure_index > 0 || max_count <= 109, "{max_count}");
        }
        (0..20).for_each(|id| plan.deactivate_member(MemberId(id), 2));
        assert_eq!(plan.get_microbatch_owners(), []);
    }
}
