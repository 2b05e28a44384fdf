//! Keeps one region's machines from becoming half of a stage (`journal/lost-regions.md`).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::claim::MachineClaim;
use super::config::MINIMUM_VOTER_COUNT;
use crate::committee::VALIDATOR_STAGE_COUNT;

/// A region may always have this percentage of a stage. The rest up to a half is slack for later departures.
const PERMITTED_PERCENTAGE: usize = 40;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct MachineCounts {
    total: usize,
    by_region: BTreeMap<u32, usize>,
}

impl MachineCounts {
    fn change_counts(&mut self, claim: &MachineClaim, operation: fn(usize, usize) -> usize) {
        let region_count = claim.region_id.map(|region_id| self.by_region.entry(region_id).or_default());
        region_count.into_iter().chain([&mut self.total]).for_each(|count| *count = operation(*count, 1));
    }

    fn get_region_count(&self, region_id: u32) -> usize {
        self.by_region.get(&region_id).copied().unwrap_or(0)
    }
}

/// The vetted machines of each claimed region.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RegionCounts {
    stages: Vec<MachineCounts>,
    /// The members and the candidates.
    population: MachineCounts,
    is_forming: bool,
}

impl RegionCounts {
    /// `members` has each member's stage index and claim.
    pub fn new(
        stage_count: usize,
        is_forming: bool,
        members: &[(usize, MachineClaim)],
        candidates: &[MachineClaim],
    ) -> Self {
        let mut counts =
            Self { stages: vec![Default::default(); stage_count], population: Default::default(), is_forming };
        members.iter().for_each(|(stage_index, claim)| counts.add_machine(*stage_index, claim));
        for claim in members.iter().map(|(_, claim)| claim).chain(candidates) {
            counts.population.change_counts(claim, usize::saturating_add);
        }
        counts
    }

    pub fn add_machine(&mut self, stage_index: usize, claim: &MachineClaim) {
        self.stages[stage_index].change_counts(claim, usize::saturating_add);
    }

    pub fn remove_machine(&mut self, stage_index: usize, claim: &MachineClaim) {
        self.stages[stage_index].change_counts(claim, usize::saturating_sub);
    }

    /// Returns by how many machines the region of `claim` would exceed its limit in `stage_index`, if it gained
    /// `added_count` and the stage then had `stage_size`. A larger region's limit is its share of the population.
    pub fn count_excess(
        &self,
        stage_index: usize,
        stage_size: usize,
        claim: &MachineClaim,
        added_count: usize,
    ) -> usize {
        let (Some(region_id), stage) = (claim.region_id, &self.stages[stage_index]) else { return 0 };
        let (region_size, total) = (self.population.get_region_count(region_id), self.population.total.max(1));
        // Each preference costs some balance of capacity, so after the formation only the validators' stages get slack.
        let has_slack = self.is_forming || stage_index < VALIDATOR_STAGE_COUNT;
        let permitted_count =
            if has_slack { stage_size * PERMITTED_PERCENTAGE / 100 } else { stage_size.saturating_sub(1) / 2 };
        let limit = permitted_count.max((stage_size * region_size + total / 2) / total);
        // The first voters state no region, so they count toward the largest.
        let has_first_voters = stage_index == 0 && self.population.by_region.values().all(|size| *size <= region_size);
        let unknown_count = stage.total.saturating_sub(stage.by_region.values().sum());
        let first_voter_count = if has_first_voters { unknown_count.min(MINIMUM_VOTER_COUNT) } else { 0 };
        (stage.get_region_count(region_id) + added_count).saturating_sub(limit.saturating_sub(first_voter_count).max(1))
    }
}
