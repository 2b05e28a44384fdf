//! Verdicts: a quorum of a stage's operators has recomputed a result, and found one of the stage's members at fault.
//!
//! The member loses its work at once. It is removed only once a later save shows a quorum of holders without it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shapeshift_model::compute::ResultKind;

use crate::admission::AdmissionStatus;
use crate::identity::{PublicKey, Signature, Signer};
use crate::{Ledger, MemberId, QuarantineCause, Refusal};

const VOTE_DOMAIN: &str = "shapeshift verdict vote v1";
/// An operator with this many verdicts can add no machines, and loses the share of all its past work.
const MAX_OPERATOR_VERDICT_COUNT: usize = 3;
/// An earlier verdict costs the whole stage's work in this many steps, twice as many as a persistent error lasts.
const CANCELLED_STEP_COUNT: u64 = 100;

/// What a member has done wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offense {
    pub step: u64,
    pub result: ResultKind,
    /// The member has called another's correct result wrong. Otherwise its own result is wrong.
    pub is_false_accusation: bool,
}

/// An offense with the signatures of the replicas that confirm it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub member_id: MemberId,
    pub offense: Offense,
    pub votes: BTreeMap<MemberId, Signature>,
}

impl Offense {
    /// Confirms that `member_id` has committed this offense.
    pub fn sign_vote(&self, ledger: &Ledger, member_id: MemberId, signer: &Signer) -> Signature {
        signer.sign(VOTE_DOMAIN, &(ledger.get_run_id(), member_id, self))
    }

    pub fn verify_vote(&self, ledger: &Ledger, member_id: MemberId, voter: MemberId, signature: &Signature) -> bool {
        ledger.may_check_work(voter, member_id)
            && ledger.members[&voter].public_key.verify(VOTE_DOMAIN, &(ledger.get_run_id(), member_id, self), signature)
    }
}

impl std::fmt::Display for Offense {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let action = if self.is_false_accusation { "disputed correct" } else { "sent wrong" };
        write!(formatter, "{action} {} in step {}", self.result, self.step)
    }
}

impl Ledger {
    pub fn verifies_work(&self) -> bool {
        self.get_config().training.verify_work
    }

    /// Whether `checker` is a vetted replica without a verdict, in the stage of `member_id` and of another operator.
    pub fn may_check_work(&self, checker: MemberId, member_id: MemberId) -> bool {
        self.is_replica(checker)
            && self.is_quorum_member(checker)
            && self.admission.is_active(checker)
            && !self.verdicts.contains_key(&checker)
            && self.get_member_stage(checker) == self.get_member_stage(member_id)
            && self.get_operator(checker) != self.get_operator(member_id)
    }

    /// The live replicas that may check the work of `member_id`.
    pub fn list_checkers(&self, member_id: MemberId) -> Vec<MemberId> {
        let replicas = self.get_member_stage(member_id).into_iter().flat_map(|stage_index| &self.replicas[stage_index]);
        replicas.copied().filter(|id| self.is_live(*id) && self.may_check_work(*id, member_id)).collect()
    }

    pub fn count_operators(&self, member_ids: impl IntoIterator<Item = MemberId>) -> usize {
        BTreeSet::from_iter(member_ids.into_iter().map(|member_id| self.get_operator(member_id))).len()
    }

    /// Checks that `verdict` has a quorum, and names an earlier step than any recorded verdict on its member.
    pub fn check_verdict(&self, Verdict { member_id, offense, votes }: &Verdict) -> Result<(), Refusal> {
        let stage_index = self.get_member_stage(*member_id).ok_or(Refusal::UnknownMember(*member_id))?;
        let quorum_size = self.get_quorum_size(stage_index);
        let is_valid = self.verifies_work()
            && self.verdicts.get(member_id).is_none_or(|recorded| offense.step < recorded.step)
            && self.count_operators(votes.keys().copied()) >= quorum_size
            && votes.iter().all(|(voter, signature)| offense.verify_vote(self, *member_id, *voter, signature));
        if is_valid { Ok(()) } else { Err(Refusal::InvalidVerdict { member_id: *member_id, quorum_size }) }
    }

    pub(super) fn record_verdict(&mut self, verdict: &Verdict) -> Result<(), Refusal> {
        self.check_verdict(verdict)?;
        let member_id = verdict.member_id;
        if self.verdicts.insert(member_id, verdict.offense).is_some() {
            return Ok(());
        }
        // Unsaved updates may contain further wrong results.
        if !verdict.offense.is_false_accusation && self.is_training() {
            self.abort_attempt();
        }
        let quarantine = self.is_live(member_id).then_some(QuarantineCause::Verdict);
        self.set_availability(member_id, false);
        self.members.entry(member_id).and_modify(|member| member.quarantine = quarantine);
        self.cancel_work(member_id);
        self.penalize_lead(member_id)
    }

    /// Follows a verdict on `member_id`, which may be a hardware fault rather than a sign that all its work was wrong.
    pub(super) fn cancel_work(&mut self, member_id: MemberId) {
        let (Some(operator), Some(stage_index)) = (self.get_operator(member_id), self.get_member_stage(member_id))
        else {
            return;
        };
        let token_count = CANCELLED_STEP_COUNT.saturating_mul(self.get_config().training.batch_tokens as u64);
        let max_work = if !self.has_reached_verdict_limit(operator) {
            self.metering.compute_training_work(stage_index, token_count)
        } else {
            u64::MAX
        };
        self.metering.cancel_work(operator, max_work);
    }

    /// Follows every save. Removes each member with a verdict whose stage has saved on a quorum of others.
    pub(super) fn execute_verdicts(&mut self) {
        let Some(saved) = &self.saved else { return };
        let is_replaced = |member_id: &MemberId| {
            self.admission.get_status(*member_id) != Some(AdmissionStatus::Removed)
                && self.get_member_stage(*member_id).is_some_and(|stage_index| {
                    let holders = saved.stages[stage_index].holders.iter().filter(|id| !self.verdicts.contains_key(id));
                    self.count_quorum_members(holders) >= self.get_quorum_size(stage_index)
                })
        };
        for member_id in Vec::from_iter(self.verdicts.keys().copied().filter(is_replaced)) {
            self.deactivate_member(member_id, AdmissionStatus::Removed);
            self.set_availability(member_id, false);
        }
    }

    /// Returns the offense for which `member_id` has been removed.
    pub fn find_executed_verdict(&self, member_id: MemberId) -> Option<Offense> {
        let is_removed = self.admission.get_status(member_id) == Some(AdmissionStatus::Removed);
        self.verdicts.get(&member_id).copied().filter(|_| is_removed)
    }

    pub(crate) fn has_reached_verdict_limit(&self, operator: PublicKey) -> bool {
        self.verdicts.keys().filter(|id| self.get_operator(**id) == Some(operator)).count()
            >= MAX_OPERATOR_VERDICT_COUNT
    }
}
