//! The `[placement]` section of a run's configuration.

use serde::{Deserialize, Serialize};

/// The smallest number of voters, which are stage 0's replicas, that a genesis may name.
pub const MINIMUM_VOTER_COUNT: usize = 3;

/// Rules that decide which identities receive which stage, and when.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementConfig {
    /// The indices of the stages that open identities may receive. All others go only to vetted identities. `None` is
    /// stage 1 if there are at least three stages, which gave away the least in `journal/extraction-audit.md`.
    /// `init` replaces `None` with an empty list.
    pub unguarded_stages: Option<Vec<usize>>,
    /// The most open members that one stage has at a time. Further open identities wait for a vacancy.
    pub max_open_members_per_stage: usize,
    /// A stage with fewer vetted members receives the next vetted joiner and is exempt from pacing.
    pub minimum_stage_size: usize,
    /// The draw favors stages with fewer members than this. `None` is the stage's formation size.
    pub target_stage_size: Option<usize>,
    /// Vetted replicas that each stage needs before training starts.
    pub formation_size: usize,
    /// Formation size of each stage. If not empty, it has one entry per stage and overrides `formation_size`.
    pub formation_sizes: Vec<usize>,
    /// Largest fraction of the stages that newcomers receive in one epoch. At least one stage is always allowed.
    pub newcomer_stage_fraction: f64,
    /// Keeps the draw from giving one claimed region half of a stage.
    pub balance_regions: bool,
    /// Turns off guarded stages, the restrictions on open members, pacing and the random draw, so that a joiner
    /// receives the smallest stage.
    ///
    /// It gives the extraction audit a control in which the coalition must succeed. It is off because any coalition
    /// can then collect the model. Turn it on only in that control; see `journal/placement.md`.
    pub disable_defenses: bool,
    /// Gives a vetted identity the stage that it requests.
    ///
    /// It lets benchmarks repeat one draw. It is off because a coalition could then choose the stages that it lacks.
    /// Only a scenario's `pinned_draw` turns it on; see `journal/placement-by-capacity.md`.
    #[serde(skip_serializing_if = "crate::encoding::is_default")]
    pub allow_stage_requests: bool,
}

/// An invalid value in [`PlacementConfig`].
#[derive(Debug, thiserror::Error)]
#[error("placement.{parameter} = {value}: {requirement}")]
pub struct PlacementConfigError {
    parameter: &'static str,
    value: String,
    requirement: String,
}

impl Default for PlacementConfig {
    fn default() -> Self {
        Self {
            unguarded_stages: None,
            max_open_members_per_stage: 32,
            minimum_stage_size: 3,
            target_stage_size: None,
            formation_size: 3,
            formation_sizes: Vec::new(),
            newcomer_stage_fraction: 0.25,
            balance_regions: true,
            disable_defenses: false,
            allow_stage_requests: false,
        }
    }
}

impl PlacementConfig {
    /// Checks every parameter against a model of `stage_count` stages.
    pub fn validate(&self, stage_count: usize) -> Result<(), PlacementConfigError> {
        let require = |is_valid: bool, parameter, value: &dyn std::fmt::Debug, requirement: &str| {
            let error =
                || PlacementConfigError { parameter, value: format!("{value:?}"), requirement: requirement.into() };
            is_valid.then_some(()).ok_or_else(error)
        };
        let unguarded = self.get_unguarded_stages(stage_count);
        let index_range =
            format!("each entry must be above 0 (the voters' stage) and below stage_count = {stage_count}");
        let is_in_range = unguarded.iter().all(|index| (1..stage_count).contains(index));
        require(is_in_range, "unguarded_stages", &unguarded, &index_range)?;
        let open_limit = self.max_open_members_per_stage;
        let positive_limit = "must be at least 1; to admit no open identity, set unguarded_stages = []";
        require(open_limit >= 1, "max_open_members_per_stage", &open_limit, positive_limit)?;
        let two_holders = "must be at least 2, because a saved version needs two holders";
        require(self.minimum_stage_size >= 2, "minimum_stage_size", &self.minimum_stage_size, two_holders)?;
        require(self.formation_size >= 2, "formation_size", &self.formation_size, two_holders)?;
        let sizes = &self.formation_sizes;
        require(sizes.iter().all(|&size| size >= 2), "formation_sizes", sizes, &format!("each entry {two_holders}"))?;
        let size_count = format!("must be empty or have stage_count = {stage_count} entries");
        require(sizes.is_empty() || sizes.len() == stage_count, "formation_sizes", sizes, &size_count)?;
        let target_size = self.target_stage_size.unwrap_or(2);
        require(target_size >= 2, "target_stage_size", &target_size, two_holders)?;
        let fraction = self.newcomer_stage_fraction;
        require(fraction > 0.0 && fraction <= 1.0, "newcomer_stage_fraction", &fraction, "must be in (0, 1]")
    }

    fn get_unguarded_stages(&self, stage_count: usize) -> &[usize] {
        self.unguarded_stages.as_deref().unwrap_or(if stage_count > 2 { &[1] } else { &[] })
    }

    /// Returns whether only vetted identities receive `stage_index`.
    pub fn is_guarded(&self, stage_index: usize, stage_count: usize) -> bool {
        !self.disable_defenses && !self.get_unguarded_stages(stage_count).contains(&stage_index)
    }

    /// Returns whether no stage admits open identities.
    pub fn guards_every_stage(&self, stage_count: usize) -> bool {
        (0..stage_count).all(|stage_index| self.is_guarded(stage_index, stage_count))
    }

    /// Returns the number of replicas that `stage_index` needs before training starts.
    pub fn get_formation_size(&self, stage_index: usize) -> usize {
        let size = self.formation_sizes.get(stage_index).copied().unwrap_or(self.formation_size);
        if stage_index == 0 { size.max(MINIMUM_VOTER_COUNT) } else { size }
    }

    /// Returns the size below which `stage_index` is depleted. It never exceeds the stage's formation size.
    pub fn get_minimum_size(&self, stage_index: usize) -> usize {
        self.minimum_stage_size.min(self.get_formation_size(stage_index))
    }

    /// Returns the size below which the draw favors `stage_index`.
    pub fn get_target_size(&self, stage_index: usize) -> usize {
        self.target_stage_size.unwrap_or_else(|| self.get_formation_size(stage_index))
    }

    /// Returns the number of distinct stages that newcomers may receive in one epoch.
    pub fn get_newcomer_stage_limit(&self, stage_count: usize) -> usize {
        if self.disable_defenses {
            return stage_count;
        }
        ((stage_count as f64 * self.newcomer_stage_fraction) as usize).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guard_all_but_stage_one_by_default() {
        let list_open_stages = |stage_count| -> Vec<usize> {
            (0..stage_count).filter(|index| !PlacementConfig::default().is_guarded(*index, stage_count)).collect()
        };
        assert_eq!([2, 3, 4, 32].map(list_open_stages), [vec![], vec![1], vec![1], vec![1]]);
    }

    #[test]
    fn refuse_an_unguarded_voter_stage_and_an_index_out_of_range() {
        let is_valid = |indices: &[usize]| {
            PlacementConfig { unguarded_stages: Some(indices.into()), ..PlacementConfig::default() }.validate(4).is_ok()
        };
        assert!(is_valid(&[]) && is_valid(&[1, 3]) && !is_valid(&[0]) && !is_valid(&[1, 4]));
    }
}
