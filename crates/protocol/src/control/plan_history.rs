//! The revisions of the plans under which an unsaved step may have been computed.
//!
//! The ledger has only the newest revision. Every member of stage 0 keeps the replaced ones, so that a successor of
//! the coordinator also knows who has computed a step.

use std::collections::BTreeMap;

use crate::ledger::{Ledger, StagePlan};

/// Revisions expire with saved steps, but a paused or finished run saves none while its members change.
const MAX_PLANS_PER_STAGE: usize = 64;

struct RetainedPlan {
    plan: StagePlan,
    /// The last step that can have used the plan, or `u64::MAX` while the ledger has it.
    last_step: u64,
}

#[derive(Default)]
pub(crate) struct PlanHistory {
    /// The attempt and the index of the ledger that was last recorded.
    recorded_state: (u64, u64),
    /// By revision, stage index and first step. One entry of the ledger can revise several plans of a stage.
    plans: BTreeMap<(u64, usize, u64), RetainedPlan>,
}

impl PlanHistory {
    pub fn record_plans(&mut self, ledger: &Ledger) {
        let (attempt, index) = std::mem::replace(&mut self.recorded_state, (ledger.attempt, ledger.index));
        if attempt != ledger.attempt || index > ledger.index {
            self.plans.clear();
        } else if index == ledger.index {
            return;
        }
        let saved_step = ledger.get_saved_step();
        let last_step = saved_step.saturating_add(ledger.get_config().training.max_unsaved_steps);
        self.plans.retain(|_, retained| {
            retained.last_step = retained.last_step.min(last_step);
            retained.last_step > saved_step
        });
        for plan in &ledger.plans {
            for (stage_index, stage) in plan.stages.iter().enumerate() {
                let entry = self.plans.entry((stage.revision, stage_index, plan.first_step));
                entry.or_insert_with(|| RetainedPlan { plan: stage.clone(), last_step }).last_step = u64::MAX;
            }
        }
        while self.plans.len() > MAX_PLANS_PER_STAGE * ledger.get_stage_count() {
            self.plans.pop_first();
        }
    }

    /// Returns the plan of `stage_index` that `step` had in `revision`.
    pub fn find_plan(&self, stage_index: usize, revision: u64, step: u64) -> Option<&StagePlan> {
        let (_, retained) = self.plans.range((revision, stage_index, 0)..=(revision, stage_index, step)).next_back()?;
        (step <= retained.last_step).then_some(&retained.plan)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::genesis::{Genesis, GenesisContents};
    use crate::ledger::Plan;

    #[test]
    fn bound_the_history_while_no_step_is_saved() {
        let (config, founders, voters, dataset_digest, nonce) = Default::default();
        let mut ledger =
            Ledger::new(Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce }).into());
        let (mut history, stage_count) = (PlanHistory::default(), ledger.get_stage_count());
        for revision in 1..=1000 {
            let stages = vec![StagePlan { revision, ..StagePlan::default() }; stage_count];
            (ledger.index, ledger.plans) = (revision, vec![Plan { first_step: 1, stages }]);
            history.record_plans(&ledger);
        }
        assert_eq!(history.plans.len(), MAX_PLANS_PER_STAGE * stage_count);
        assert_eq!([1, 999].map(|revision| history.find_plan(0, revision, 1).is_some()), [false, true]);
    }
}
