//! Compares the reports of invalid tensors, to tell a faulty member from a model that has outgrown a limit.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::divergence::Symptom;
use crate::{Ledger, MemberId};

/// Refused tensors from this many replicas of one stage, or from its quorum, are not due to their hardware.
const MAX_FAULTY_SENDER_COUNT: usize = 3;
/// Once members without a vote are part of the refusals of this many senders, the voting replicas repeat their work.
const MAX_UNCONFIRMED_SENDER_COUNT: usize = 2;

/// The reporters and senders of refused tensors.
pub(super) type RefusalPairs = BTreeSet<(MemberId, MemberId)>;

/// The refused tensors of one unsaved step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StepRefusals {
    /// Those between voting replicas.
    pub pairs: RefusalPairs,
    /// The senders of the others, up to `MAX_UNCONFIRMED_SENDER_COUNT` for each stage.
    pub unconfirmed_senders: BTreeSet<MemberId>,
    /// Whether members without a vote have lost their shares because of `unconfirmed_senders`.
    pub is_repeated: bool,
}

impl Ledger {
    /// Whether voting replicas have taken over the shares of other members, which a new plan must not return.
    pub fn repeats_refused_work(&self) -> bool {
        self.checkpoints.step_refusals.values().any(|refusals| refusals.is_repeated)
    }

    /// Compares a report of an invalid tensor with the others of `step`. Returns whether they exonerate `sender`.
    pub(crate) fn diagnose_refusal(&mut self, reporter: MemberId, sender: MemberId, step: Option<u64>) -> bool {
        let step = step.unwrap_or(self.get_saved_step() + 1);
        if self.checkpoints.divergence.is_some() || !self.get_open_steps().contains(&step) {
            return self.checkpoints.divergence.is_some();
        }
        if !self.is_quorum_replica(reporter) || !self.is_quorum_replica(sender) {
            return self.repeat_refused_work(reporter, sender, step);
        }
        let [reporter_stage_index, sender_stage_index] = [reporter, sender].map(|id| self.members[&id].stage_index);
        let pairs = &mut self.checkpoints.step_refusals.entry(step).or_default().pairs;
        pairs.insert((reporter, sender));
        let mut pairs = pairs.clone();
        pairs.retain(|(_, id)| self.get_member_stage(*id) == Some(sender_stage_index));
        let senders = BTreeSet::from_iter(pairs.iter().map(|(_, sender)| *sender));
        let explains_all = |member_id| pairs.iter().all(|pair| pair.0 == member_id || pair.1 == member_id);
        if self.count_quorum_members(&senders) < self.get_quorum_size(sender_stage_index).min(MAX_FAULTY_SENDER_COUNT)
            || explains_all(sender)
        {
            return false;
        }
        if explains_all(reporter) {
            // Another replica takes the reporter's work, and accepts or refuses the same tensors.
            self.set_availability(reporter, false);
        } else {
            self.admission.containment.forget_incidents();
            self.pause_diverged_run(step, Symptom::RefusedTensors { sender_stage_index, reporter_stage_index });
        }
        true
    }

    /// Records a refusal of which `reporter` or `sender` has no vote. Several such refusals cannot pause the run, so the
    /// work moves to members whose refusals can. Returns whether the verdict on a voting `sender` is left to those.
    fn repeat_refused_work(&mut self, reporter: MemberId, sender: MemberId, step: u64) -> bool {
        let mut refusals = self.checkpoints.step_refusals.remove(&step).unwrap_or_default();
        let count_senders = |senders: &BTreeSet<MemberId>| {
            senders.iter().filter(|id| self.get_member_stage(**id) == self.get_member_stage(sender)).count()
        };
        if count_senders(&refusals.unconfirmed_senders) < MAX_UNCONFIRMED_SENDER_COUNT {
            refusals.unconfirmed_senders.insert(sender);
        }
        let mut is_repeated = false;
        if count_senders(&refusals.unconfirmed_senders) >= MAX_UNCONFIRMED_SENDER_COUNT {
            for member_id in [reporter, sender] {
                if !self.is_quorum_replica(member_id) {
                    is_repeated |= self.restrict_shares_to_voting_replicas(self.members[&member_id].stage_index);
                }
            }
        }
        refusals.is_repeated |= is_repeated;
        self.checkpoints.step_refusals.insert(step, refusals);
        is_repeated && self.is_quorum_replica(sender)
    }

    /// Changes the plans in which a voting replica of the stage can take over, and returns whether there is one.
    fn restrict_shares_to_voting_replicas(&mut self, stage_index: usize) -> bool {
        let voting_replicas = BTreeSet::from_iter(self.get_quorum_replicas(stage_index));
        let mut is_restricted = false;
        for plan_index in 0..self.plans.len() {
            let stage = &self.plans[plan_index].stages[stage_index];
            let members = BTreeSet::from_iter(stage.get_active_shares().map(|share| share.member_id));
            if !members.is_disjoint(&voting_replicas) {
                members
                    .difference(&voting_replicas)
                    .for_each(|id| self.deactivate_shares(plan_index, stage_index, *id));
                is_restricted = true;
            }
        }
        is_restricted
    }
}
