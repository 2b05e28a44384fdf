//! Which weights each stage's passes use while several steps are in flight (`journal/pipeline-depth.md`).
//!
//! The answer for a step that may have started never changes within an attempt, so the tag of a step message
//! determines it.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shapeshift_model::compute_stage_lag;

use super::{Ledger, Plan, Refusal, StagePlan};

/// A change of the number of steps in flight. An increase takes effect by one a step, so that no step needs older
/// weights than its predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DepthChange {
    first_step: u64,
    previous_depth: u64,
    depth: u64,
}

/// The earlier version on which a stage runs the passes of a step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StaleSource {
    /// The step that produced the version.
    pub step: u64,
    /// The multiple of that step's update which is added to the weights.
    pub extrapolation_factor: Option<f32>,
}

impl StaleSource {
    /// The step of the oldest version that the stale weights are computed from.
    pub fn get_oldest_step(&self) -> u64 {
        self.step - u64::from(self.extrapolation_factor.is_some())
    }
}

impl Ledger {
    /// Whether a step may start before the previous one has ended.
    pub fn overlaps_steps(&self) -> bool {
        self.get_config().training.overlap_steps
    }

    /// The numbers of steps in flight among which the coordinator chooses. A run starts with the largest.
    pub fn get_depth_range(&self) -> RangeInclusive<u64> {
        match self.overlaps_steps() {
            false => 1..=1,
            true => self.get_config().training.min_steps_in_flight..=self.get_config().get_max_depth(),
        }
    }

    /// The number of steps in flight when the unsaved `step` starts.
    pub fn get_depth(&self, step: u64) -> u64 {
        let (min_depth, max_depth) = self.get_depth_range().into_inner();
        let depth = self.depth_change.map_or(max_depth, |change| match step.checked_sub(change.first_step) {
            Some(elapsed_steps) => {
                change.depth.min(change.previous_depth.saturating_add(elapsed_steps).saturating_add(1))
            }
            None => change.previous_depth,
        });
        depth.clamp(min_depth, max_depth)
    }

    /// The number of steps in flight once the last change has taken effect.
    pub fn get_target_depth(&self) -> u64 {
        self.get_depth(u64::MAX)
    }

    /// Whether the ledger would accept `Command::SetDepth(depth)`.
    pub fn accepts_depth(&self, depth: u64) -> bool {
        let target_depth = self.get_target_depth();
        let is_settled = self.get_depth(self.get_saved_step() + 1) == target_depth;
        is_settled && depth != target_depth && self.get_depth_range().contains(&depth)
    }

    /// The steps that a replica with this ledger may have started.
    pub fn get_open_steps(&self) -> RangeInclusive<u64> {
        self.get_saved_step() + 1..=self.get_saved_step() + self.get_config().training.max_unsaved_steps
    }

    pub(super) fn set_depth(&mut self, depth: u64) -> Result<(), Refusal> {
        if !self.accepts_depth(depth) {
            return Err(Refusal::InvalidDepth { depth, target_depth: self.get_target_depth() });
        }
        let first_step = self.get_open_steps().end() + 1;
        self.depth_change = Some(DepthChange { first_step, previous_depth: self.get_target_depth(), depth });
        Ok(())
    }

    /// What `stage_index` runs the passes of the unsaved `step` on, or `None` if it waits for the step's parent.
    pub fn get_stale_source(&self, stage_index: usize, step: u64) -> Option<StaleSource> {
        let (config, parent_step) = (self.get_config(), step.checked_sub(1)?);
        let lag = compute_stage_lag(self.get_depth(step), config.get_stale_stage_count(), stage_index);
        let lag = lag.min(parent_step.saturating_sub(self.restart_step));
        let (step, gain) = (parent_step - lag, config.optimizer.extrapolation_gain);
        let is_extrapolated = gain > 0.0 && step > self.restart_step;
        (lag > 0).then_some(StaleSource { step, extrapolation_factor: is_extrapolated.then_some(gain * lag as f32) })
    }

    /// Makes all unsaved steps independent of the versions before the saved one. The caller invalidates their work.
    pub(super) fn restart_pipeline(&mut self) {
        if self.overlaps_steps() {
            self.restart_step = self.get_saved_step();
        }
    }

    /// Whether `plan` adds a member to the next step of a stage that needs versions before the saved one. Such a member
    /// may hold only the saved version.
    pub(super) fn requires_pipeline_restart(&self, plan: &Plan) -> bool {
        let saved_step = self.get_saved_step();
        let adds_member = |new: &StagePlan, old: &StagePlan| {
            new.get_active_shares().any(|share| old.get_active_shares().all(|old| old.member_id != share.member_id))
        };
        let needs_history = |stage_index| {
            let mut sources = self.get_open_steps().filter_map(|step| self.get_stale_source(stage_index, step));
            sources.any(|source| source.get_oldest_step() < saved_step)
        };
        let replaced_plan = self.get_plan(saved_step + 1).filter(|_| plan.first_step <= saved_step + 1);
        replaced_plan.is_some_and(|replaced| {
            let mut stages = plan.stages.iter().zip(&replaced.stages).enumerate();
            stages.any(|(stage_index, (new, old))| adds_member(new, old) && needs_history(stage_index))
        })
    }
}
