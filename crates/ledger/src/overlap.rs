//! Which weights each stage's passes use while two steps are in flight (`journal/staleness.md`).
//!
//! The answer for one position never changes within an attempt, so the tag of a step message determines it.

use super::{Ledger, Plan, StagePlan};
use crate::feature::Feature;

impl Ledger {
    /// Whether a step may start before the previous one has ended.
    pub fn overlaps_steps(&self) -> bool {
        self.get_config().training.overlap_steps && self.is_active(Feature::PlannedOverlap)
    }

    /// The number of leading stages that run the passes of the unsaved `step` on the parent of the previous step.
    /// The other stages wait for the parent of `step`.
    pub fn get_stale_stage_count(&self, step: u64) -> usize {
        let is_overlapped = self.overlaps_steps() && step.saturating_sub(1) > self.restart_step;
        if is_overlapped { self.get_config().get_stale_stage_count() } else { 0 }
    }

    /// Makes the next step independent of all versions before the saved one. The caller invalidates that step's work.
    pub(super) fn restart_pipeline(&mut self) {
        if self.overlaps_steps() {
            self.restart_step = self.get_saved_step();
        }
    }

    /// Whether `plan` adds a member to a stale stage of the next step. Such a member may hold only the saved version.
    pub(super) fn requires_pipeline_restart(&self, plan: &Plan) -> bool {
        let next_step = self.get_saved_step() + 1;
        let adds_member = |(new, old): (&StagePlan, &StagePlan)| {
            new.get_active_shares().any(|share| old.get_active_shares().all(|old| old.member_id != share.member_id))
        };
        let replaced_plan = self.get_plan(next_step).filter(|_| plan.first_step <= next_step);
        replaced_plan.is_some_and(|replaced| {
            plan.stages.iter().zip(&replaced.stages).take(self.get_stale_stage_count(next_step)).any(adds_member)
        })
    }
}
