//! The replaced revisions of the plans under which an unsaved step may have been computed, so that every coordinator can
//! credit that step to the replicas that computed it.

use serde::{Deserialize, Serialize};

use crate::{Ledger, MemberId, StagePlan};

/// Revisions expire with saved steps, but a stalled run saves none while its members change.
const MAX_PLANS_PER_STAGE: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplacedPlan {
    stage_index: usize,
    first_step: u64,
    /// The last step that can have used `plan`.
    last_step: u64,
    plan: StagePlan,
}

impl Ledger {
    /// Returns the plan of `stage_index` that `step` had in `revision`.
    pub fn find_plan_revision(&self, stage_index: usize, revision: u64, step: u64) -> Option<&StagePlan> {
        let replaced = self.replaced_plans.iter().filter(|it| it.stage_index == stage_index && step <= it.last_step);
        let current = self.plans.iter().map(|plan| (plan.first_step, &plan.stages[stage_index]));
        let candidates = replaced.map(|replaced| (replaced.first_step, &replaced.plan)).chain(current);
        // One entry can revise several plans of a stage.
        let candidates = candidates.filter(|(first_step, plan)| plan.revision == revision && *first_step <= step);
        let (_, plan) = candidates.max_by_key(|(first_step, _)| *first_step)?;
        plan.covers_batch(self.get_config()).then_some(plan)
    }

    /// Must precede a change or a removal of `stage_index` in `plans[plan_index]`.
    pub(crate) fn retain_plan_revision(&mut self, plan_index: usize, stage_index: usize) {
        let (first_step, plan) = (self.plans[plan_index].first_step, &self.plans[plan_index].stages[stage_index]);
        let last_step = self.get_saved_step().saturating_add(self.get_config().training.max_unsaved_steps);
        // No replica has seen a revision of the present entry.
        let may_be_used = self.is_training() && first_step <= last_step && plan.revision < self.index;
        if may_be_used {
            self.replaced_plans.push(ReplacedPlan { stage_index, first_step, last_step, plan: plan.clone() });
            if self.replaced_plans.len() > MAX_PLANS_PER_STAGE * self.get_stage_count() {
                self.replaced_plans.remove(0);
            }
        }
    }

    /// Gives the shares of `member_id` in `plans[plan_index]` to the other replicas of `stage_index`.
    pub(crate) fn deactivate_shares(&mut self, plan_index: usize, stage_index: usize, member_id: MemberId) {
        if self.plans[plan_index].stages[stage_index].get_active_shares().any(|share| share.member_id == member_id) {
            self.retain_plan_revision(plan_index, stage_index);
            self.plans[plan_index].stages[stage_index].deactivate_member(member_id, self.index);
        }
    }

    pub(crate) fn remove_finished_revisions(&mut self) {
        let saved_step = self.get_saved_step();
        self.replaced_plans.retain(|replaced| replaced.last_step > saved_step);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::genesis::Contact;
    use crate::identity::PublicKey;
    use crate::version::Position;
    use crate::{Genesis, GenesisContents, Plan, SavedVersion, Share};

    #[test]
    fn bound_the_history_while_no_step_is_saved() {
        let (config, founders, dataset_digest, nonce) = Default::default();
        let voters = vec![Contact { public_key: PublicKey([1; 32]), addresses: Vec::new() }];
        let mut ledger =
            Ledger::new(Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce }).into());
        ledger.saved =
            Some(SavedVersion { position: Position { step: 0, epoch: 0 }, stages: Vec::new(), training_loss: None });
        let (stage_count, microbatch_count) = (ledger.get_stage_count(), ledger.get_config().get_microbatch_count());
        let shares = vec![Share { member_id: MemberId(0), microbatch_count, shard_weight: 1, is_active: true }];
        for revision in 1..=1000 {
            let stages = vec![StagePlan { revision, shares: shares.clone(), ..StagePlan::default() }; stage_count];
            (ledger.index, ledger.plans) = (revision + 1, vec![Plan { first_step: 1, stages }]);
            (0..stage_count).for_each(|stage_index| ledger.retain_plan_revision(0, stage_index));
        }
        assert_eq!(ledger.replaced_plans.len(), MAX_PLANS_PER_STAGE * stage_count);
        assert_eq!([1, 999].map(|revision| ledger.find_plan_revision(0, revision, 1).is_some()), [false, true]);
    }
}
