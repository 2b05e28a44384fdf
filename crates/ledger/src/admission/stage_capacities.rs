//! Biases the draw toward the stages that lack a joiner's capacity and region (`journal/placement-by-capacity.md`).
//!
//! The joiner's claim only ranks a few uniformly sampled stages, so the sample size bounds what a false claim gains.
//! All arithmetic is on integers or correctly rounded, so every node computes the same stages.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shapeshift_model::sampler::mix_bits;

use super::claim::MachineClaim;
use super::config::PlacementConfig;
use super::region_counts::RegionCounts;
use crate::committee::VALIDATOR_STAGE_COUNT;

/// No claim or timing makes a stage more than this many times as likely as in a uniform draw.
const SAMPLE_COUNT: usize = 2;
/// While a run forms, the draw fills the smallest stages first, so consecutive joiners get different stages anyway.
const FORMATION_SAMPLE_COUNT: usize = 3;
/// A claim counts as at most this multiple of the median, so that a false one cannot divert joiners from its stage.
const MAX_CLAIM_RATIO: u64 = 4;
/// The weight of a region's imbalance relative to that of the total capacity.
const REGION_WEIGHT: f64 = 0.5;
const EXCHANGE_ATTEMPTS_PER_JOINER: usize = 200;

/// The claimed tokens per second of one stage's vetted machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct StageCapacity {
    machine_count: u64,
    total: u64,
    by_region: BTreeMap<u32, u64>,
}

/// The part of a draw's inputs that comes from claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct StageCapacities {
    stages: Vec<StageCapacity>,
    /// Over the members and candidates. A machine without a claim counts as the median.
    median_capacity: u64,
    mean_capacity: u64,
    /// Present under `placement.balance_regions`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub regions: Option<RegionCounts>,
}

/// A joiner whose stage may still be exchanged for that of another joiner of the same draw.
pub(super) struct Joiner<'a> {
    pub claim: MachineClaim,
    pub holdable_stages: &'a [usize],
    pub stage_index: &'a mut usize,
}

/// Yields uniform indices below `count`, which is positive.
fn sample_indices(random_value: u64, count: usize) -> impl Iterator<Item = usize> {
    (0..).map(move |index| (mix_bits(random_value ^ mix_bits(index)) % count as u64) as usize)
}

impl StageCapacity {
    fn get_region_capacity(&self, claim: &MachineClaim) -> f64 {
        claim.region_id.and_then(|region_id| self.by_region.get(&region_id)).map_or(0.0, |capacity| *capacity as f64)
    }
}

impl StageCapacities {
    /// `members` has each member's stage index and claim.
    pub fn new(stage_count: usize, members: &[(usize, MachineClaim)], candidates: &[MachineClaim]) -> Self {
        let claims = members.iter().map(|(_, claim)| claim).chain(candidates);
        let mut rates: Vec<_> = claims.clone().filter_map(|claim| claim.tokens_per_second).collect();
        rates.sort_unstable();
        let median_capacity = rates.get(rates.len() / 2).map_or(1, |rate| u64::from(*rate).max(1));
        let stages = vec![Default::default(); stage_count];
        let mut capacities = Self { stages, median_capacity, mean_capacity: 0, regions: None };
        let total_capacity: u64 = claims.map(|claim| capacities.get_capacity(claim)).sum();
        capacities.mean_capacity = total_capacity / (members.len() + candidates.len()).max(1) as u64;
        members.iter().for_each(|(stage_index, claim)| capacities.add_machine(*stage_index, claim));
        capacities
    }

    fn get_capacity(&self, claim: &MachineClaim) -> u64 {
        claim.tokens_per_second.map_or(self.median_capacity, u64::from).min(MAX_CLAIM_RATIO * self.median_capacity)
    }

    pub fn add_machine(&mut self, stage_index: usize, claim: &MachineClaim) {
        self.change_stage(stage_index, claim, u64::saturating_add);
        self.regions.iter_mut().for_each(|regions| regions.add_machine(stage_index, claim));
    }

    fn remove_machine(&mut self, stage_index: usize, claim: &MachineClaim) {
        self.change_stage(stage_index, claim, u64::saturating_sub);
        self.regions.iter_mut().for_each(|regions| regions.remove_machine(stage_index, claim));
    }

    /// See [`RegionCounts::count_excess`].
    fn count_excess(&self, stage_index: usize, stage_size: usize, claim: &MachineClaim, added_count: usize) -> usize {
        self.regions.as_ref().map_or(0, |regions| regions.count_excess(stage_index, stage_size, claim, added_count))
    }

    /// Whether a further machine of the region of `claim` would exceed the region's limit in a stage of `stage_size`.
    pub fn is_saturated(&self, stage_index: usize, stage_size: usize, claim: &MachineClaim) -> bool {
        self.count_excess(stage_index, stage_size, claim, 1) > 0
    }

    fn change_stage(&mut self, stage_index: usize, claim: &MachineClaim, operation: fn(u64, u64) -> u64) {
        let (capacity, stage) = (self.get_capacity(claim), &mut self.stages[stage_index]);
        (stage.machine_count, stage.total) = (operation(stage.machine_count, 1), operation(stage.total, capacity));
        if let Some(region_id) = claim.region_id {
            let region_capacity = stage.by_region.entry(region_id).or_default();
            *region_capacity = operation(*region_capacity, capacity);
        }
    }

    /// Samples a few of `drawable_stages`, and returns the one in which the machine adds least to the squared
    /// deviations of the stages' sizes, capacities and regional capacities.
    pub fn choose_stage(
        &self,
        config: &PlacementConfig,
        stage_sizes: &[usize],
        is_forming: bool,
        drawable_stages: &[usize],
        claim: &MachineClaim,
        random_value: u64,
    ) -> Option<usize> {
        drawable_stages.first()?;
        let (capacity, mean) = (self.get_capacity(claim) as f64, self.mean_capacity as f64);
        let region_fraction = self.stages.iter().map(|stage| stage.get_region_capacity(claim)).sum::<f64>()
            / self.stages.iter().map(|stage| stage.total).sum::<u64>().max(1) as f64;
        let get_cost = |stage_index: usize| {
            let (stage, target_size) = (&self.stages[stage_index], config.get_target_size(stage_index) as f64);
            let total = stage.total as f64;
            let region_cost = REGION_WEIGHT * capacity * (stage.get_region_capacity(claim) - region_fraction * total);
            if is_forming {
                // Every vacant slot will be filled, so the machine displaces an average one.
                return region_cost + (capacity - mean) * (total - stage.machine_count as f64 * mean);
            }
            let size_cost = mean * mean * (stage_sizes[stage_index] as f64 - target_size);
            region_cost + capacity * (total - target_size * mean) + size_cost
        };
        let sample_count = if is_forming { FORMATION_SAMPLE_COUNT } else { SAMPLE_COUNT };
        let samples = sample_indices(random_value, drawable_stages.len()).take(sample_count);
        let get_excess = |index: usize| {
            let stage_size = if is_forming { config.get_formation_size(index) } else { stage_sizes[index] + 1 };
            // A stage that lacks members needs the capacity more, because the validators can shrink it.
            let is_limited = is_forming || index < VALIDATOR_STAGE_COUNT || stage_size > config.get_target_size(index);
            if is_limited { self.count_excess(index, stage_size, claim, 1) } else { 0 }
        };
        samples.map(|index| drawable_stages[index]).min_by(|left, right| {
            get_excess(*left).cmp(&get_excess(*right)).then(get_cost(*left).total_cmp(&get_cost(*right)))
        })
    }

    /// Balances the stages that consist only of `joiners`, by exchanges between stages of equal size.
    ///
    /// Nothing distinguished such stages before the draw, so no claim can select one of them.
    pub fn exchange_stages(&mut self, mut joiners: Vec<Joiner>, random_value: u64) {
        let mut joiner_counts = vec![0; self.stages.len()];
        joiners.iter().for_each(|joiner| joiner_counts[*joiner.stage_index] += 1);
        joiners.retain(|joiner| joiner_counts[*joiner.stage_index] == self.stages[*joiner.stage_index].machine_count);
        let pairs = sample_indices(random_value, joiners.len()).zip(sample_indices(!random_value, joiners.len()));
        for pair in pairs.take(EXCHANGE_ATTEMPTS_PER_JOINER * joiners.len()) {
            if let Ok([first, second]) = joiners.get_disjoint_mut(pair.into())
                && self.is_exchange_useful(first, second)
            {
                std::mem::swap(first.stage_index, second.stage_index);
                for (joiner, other) in [(&first, &second), (&second, &first)] {
                    self.remove_machine(*other.stage_index, &joiner.claim);
                    self.add_machine(*joiner.stage_index, &joiner.claim);
                }
            }
        }
    }

    /// Returns a positive value if an exchange raises the squared excesses of the regions over their limits.
    fn get_excess_change(&self, first: &Joiner, second: &Joiner) -> isize {
        let stage_size = self.stages[*first.stage_index].machine_count as usize;
        let get_change = |joiner: &Joiner, destination: usize| {
            self.count_excess(destination, stage_size, &joiner.claim, 1) as isize
                - self.count_excess(*joiner.stage_index, stage_size, &joiner.claim, 0) as isize
        };
        if first.claim.region_id == second.claim.region_id || first.stage_index == second.stage_index {
            return 0;
        }
        get_change(first, *second.stage_index) + get_change(second, *first.stage_index)
    }

    /// Whether an exchange is allowed, and lowers the regions' excess or else the sum of the squared capacities of stages
    /// and their regions.
    fn is_exchange_useful(&self, first: &Joiner, second: &Joiner) -> bool {
        let (source, target) = (&self.stages[*first.stage_index], &self.stages[*second.stage_index]);
        let [outgoing, incoming] = [&first.claim, &second.claim].map(|claim| self.get_capacity(claim) as f64);
        let get_transfer_cost = |amount: f64, source: f64, target: f64| amount * (target - source + amount);
        let get_region_cost = |claim: &MachineClaim, amount| {
            let cost = get_transfer_cost(amount, source.get_region_capacity(claim), target.get_region_capacity(claim));
            claim.region_id.map_or(0.0, |_| cost)
        };
        let region_cost = if first.claim.region_id == second.claim.region_id {
            get_region_cost(&first.claim, outgoing - incoming)
        } else {
            get_region_cost(&first.claim, outgoing) + get_region_cost(&second.claim, -incoming)
        };
        let total_cost = get_transfer_cost(outgoing - incoming, source.total as f64, target.total as f64);
        (self.get_excess_change(first, second), total_cost + REGION_WEIGHT * region_cost) < (0, 0.0)
            && source.machine_count == target.machine_count
            && first.holdable_stages.contains(second.stage_index)
            && second.holdable_stages.contains(first.stage_index)
    }
}
