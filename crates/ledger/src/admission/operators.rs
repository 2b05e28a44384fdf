//! Operators: vetted keys with one stage for life, which all their machines inherit.
//!
//! An operator has no record of its own. A member's invitation names its operator, or else the member is its own.

use std::collections::BTreeSet;

use super::command::AdmissionRefusal;
use super::invitation::{InvitationError, InvitationTerms};
use super::proposal::{FounderAction, Proposal};
use super::state::{AdmissionState, AdmissionStatus};
use super::vetting::{Delegation, Vetting};
use crate::identity::PublicKey;
use crate::view::borrow_run_view;
use crate::{Ledger, MemberId};

/// Bounds an operator's part of the ledger: the sum of its machine identities and revocations.
const MAX_MACHINE_COUNT: usize = 1024;
/// Bounds the present machines of a stage beyond each operator's first. The messages of a stage grow with the square of its
/// size, and its report must fit one control message.
pub(super) const MAX_FURTHER_MACHINE_COUNT: usize = 256;
/// An operator may always have this many present machines, so that it can replace one.
const GUARANTEED_MACHINE_COUNT: usize = 2;

impl AdmissionState {
    /// Returns a superset of the members' and candidates' delegations whose operator or vetter is `key`.
    pub(super) fn list_delegations(&self, key: PublicKey) -> impl Iterator<Item = Delegation> {
        let terms = self.records.list_ids_by_key(key).into_iter().filter_map(|id| self.get_invitation(id));
        terms.chain(self.candidates.iter().map(|candidate| candidate.terms)).filter_map(|terms| terms.delegation)
    }
}

impl Ledger {
    /// Returns the key that votes and earns for `member_id`. An open member's is its own.
    pub fn get_operator(&self, member_id: MemberId) -> Option<PublicKey> {
        borrow_run_view!(self).get_operator(member_id)
    }

    /// Returns every member that `operator` has ever had, oldest first.
    pub fn list_machines(&self, operator: PublicKey) -> impl Iterator<Item = MemberId> + '_ {
        let mut member_ids = self.admission.records.list_ids_by_key(operator);
        member_ids.extend(self.find_member_id(&operator));
        member_ids.into_iter().filter(move |member_id| self.get_operator(*member_id) == Some(operator))
    }

    /// Returns the machines of the operator of `member_id`, which include it.
    pub(super) fn list_sibling_machines(&self, member_id: MemberId) -> impl Iterator<Item = MemberId> + '_ {
        self.get_operator(member_id).into_iter().flat_map(|operator| self.list_machines(operator))
    }

    pub fn find_operator_stage(&self, operator: PublicKey) -> Option<usize> {
        self.get_member_stage(self.list_machines(operator).next()?)
    }

    /// Whether the run has accepted a vetting of `operator`. An open member has a stage without one.
    pub fn has_vetted_machine(&self, operator: PublicKey) -> bool {
        self.list_machines(operator).any(|member_id| self.admission.is_vetted(member_id))
    }

    /// Whether `identity` is a vetted member, or else an operator's key, which would inherit the operator's stage.
    pub fn requires_vetted_terms(&self, identity: PublicKey) -> bool {
        let member_id = self.find_member_id(&identity);
        member_id.map_or_else(|| self.has_vetted_machine(identity), |member_id| self.admission.is_vetted(member_id))
    }

    /// Whether the stage of `operator` admits none of its further machines.
    pub(super) fn has_reached_stage_limit(&self, operator: PublicKey) -> bool {
        let machine_count = self.list_machines(operator).filter(|member_id| self.is_present(*member_id)).count();
        if machine_count < GUARANTEED_MACHINE_COUNT {
            return false;
        }
        let stage_index = self.find_operator_stage(operator);
        let member_ids =
            self.admission.records.list_present_ids().filter(|id| self.get_member_stage(*id) == stage_index);
        let operators = Vec::from_iter(member_ids.map(|member_id| self.get_operator(member_id)));
        operators.len() - BTreeSet::from_iter(&operators).len() >= MAX_FURTHER_MACHINE_COUNT
    }

    fn is_operator_removed(&self, operator: PublicKey) -> bool {
        let is_removal = |proposal: &Proposal| proposal.terms.action == FounderAction::RemoveIdentity(operator);
        self.admission.removals.values().any(is_removal)
    }

    /// Checks the rules for operators and vetters on an invitation with `terms` that `identity` spends at `unix_time`.
    pub fn check_operator(
        &self,
        identity: PublicKey,
        terms: &InvitationTerms,
        unix_time: u64,
    ) -> Result<(), InvitationError> {
        let (admission, operator) = (&self.admission, terms.get_operator(identity));
        let get_recorded_operator = |key| {
            let member_id = self.find_member_id(&key).or_else(|| self.list_machines(key).next());
            member_id.and_then(|member_id| self.get_operator(member_id))
        };
        for identity in [identity, operator] {
            if let Some(operator) = get_recorded_operator(identity).filter(|recorded| *recorded != operator) {
                return Err(InvitationError::OperatorMismatch { identity, operator });
            }
        }
        // A lost entry may have spent the invitation and drawn a stage. An operator's stage needs no further draw.
        if self.is_void_generation(terms.generation)
            && self.find_operator_stage(operator).is_none()
            && self.find_member_id(&identity).is_none()
        {
            return Err(InvitationError::Void { generation: self.get_generation_id() });
        }
        if self.requires_vetted_terms(identity) && !terms.is_vetted {
            return Err(InvitationError::VettingRequired);
        }
        if admission.revoked_invitations.contains(&operator)
            || self.is_operator_removed(operator)
            || self.has_reached_verdict_limit(operator)
        {
            return Err(InvitationError::OperatorRemoved(operator));
        }
        let is_revoked = |keys: &BTreeSet<PublicKey>| keys.contains(&terms.key) || keys.contains(&identity);
        if admission.revoked_machines.get(&operator).is_some_and(is_revoked) {
            return Err(InvitationError::Revoked(terms.key));
        }
        if self.find_member_id(&identity).is_none() && self.has_reached_stage_limit(operator) {
            return Err(InvitationError::StageLimitReached { limit: MAX_FURTHER_MACHINE_COUNT });
        }
        let Some(delegation) = terms.delegation else { return Ok(()) };
        let machine_count = admission.list_delegations(operator).filter(|other| other.operator == operator).count();
        if machine_count + admission.revoked_machines.get(&operator).map_or(0, BTreeSet::len) >= MAX_MACHINE_COUNT {
            return Err(InvitationError::MachineLimitReached { operator, limit: MAX_MACHINE_COUNT });
        }
        if !self.has_vetted_machine(operator) {
            delegation.check_expiry(unix_time)?;
        }
        let stage_index = self.find_operator_stage(operator);
        delegation.vetter.map_or(Ok(()), |vetter| admission.check_vetter(vetter, operator, stage_index))
    }

    /// Removes the member with `identity` and, if that key is an operator's, all its machines.
    pub(super) fn remove_identity(&mut self, identity: PublicKey, proposal: &Proposal) -> Result<(), AdmissionRefusal> {
        let member_ids: BTreeSet<_> = self.list_machines(identity).chain(self.find_member_id(&identity)).collect();
        member_ids.first().ok_or(AdmissionRefusal::UnknownIdentity(identity))?;
        for member_id in member_ids {
            // The removal of a machine must not overwrite that of its operator, which bars later machines.
            let operator = self.get_operator(member_id).filter(|operator| *operator != identity);
            if !operator.is_some_and(|operator| self.is_operator_removed(operator)) {
                self.remove_member(member_id, proposal);
            }
        }
        Ok(())
    }

    /// Revokes `machine`, which is the identity or the invitation ID of a machine of `operator`.
    pub(super) fn revoke_machine(
        &mut self,
        operator: PublicKey,
        machine: PublicKey,
        proposal: &Proposal,
    ) -> Result<(), AdmissionRefusal> {
        if !self.has_vetted_machine(operator) {
            return Err(AdmissionRefusal::UnknownOperator(operator));
        }
        let member_id = self.find_member_id(&machine).or_else(|| self.admission.find_invitee(machine));
        if member_id.is_some_and(|member_id| self.get_operator(member_id) != Some(operator)) {
            return Err(AdmissionRefusal::ForeignMachine { machine, operator });
        }
        let is_replaced = !self.awaits_upgrade() && self.admission.revoked_invitations.contains(&machine);
        let revoked_machines = self.admission.revoked_machines.entry(operator).or_default();
        // Releases up to 0.5.0 have not recorded whose a replaced invitation was.
        if member_id.is_none() && is_replaced && revoked_machines.contains(&machine) {
            let requirement =
                "the machine's public key or present invitation, because it has replaced this one".to_owned();
            return Err(AdmissionRefusal::InvalidValue { name: "machine", value: machine.to_string(), requirement });
        }
        if member_id.is_none() && revoked_machines.len() >= MAX_MACHINE_COUNT {
            let requirement = format!("a member, because the operator has made {MAX_MACHINE_COUNT} revocations");
            return Err(AdmissionRefusal::InvalidValue { name: "machine", value: machine.to_string(), requirement });
        }
        revoked_machines.insert(machine);
        // An earlier removal stays on record, because the founders' removal of the operator bars its later machines.
        if let Some(member_id) = member_id.filter(|member_id| !self.admission.is_removed(*member_id)) {
            self.remove_member(member_id, proposal);
        }
        Ok(())
    }

    /// Revokes the invitation ID `machine` of the operator in `vetting`, of which no machine has joined.
    pub(super) fn revoke_first_machine(
        &mut self,
        vetting: &Vetting,
        machine: PublicKey,
    ) -> Result<(), AdmissionRefusal> {
        let Delegation { operator, vetter, .. } = vetting.get_delegation();
        if self.genesis.verify_with_any_founders(|genesis| vetting.verify_signatures(genesis)).is_err()
            || vetter.is_some_and(|vetter| self.admission.check_vetter(vetter, operator, None).is_err())
        {
            let requirement = "vetted by the founders, or by a vetter with remaining quota".to_owned();
            return Err(AdmissionRefusal::InvalidValue { name: "operator", value: operator.to_string(), requirement });
        }
        // Only `revoke_machine` removes a member, so it must handle a machine that has joined in the meantime.
        if self.has_vetted_machine(operator) {
            return Err(AdmissionRefusal::JoinedOperator(operator));
        }
        // A vetter can sign any number of vettings, so all operators without a member share one limit.
        let revocations = self.admission.revoked_machines.iter().filter(|(key, _)| !self.has_vetted_machine(**key));
        if revocations.map(|(_, machines)| machines.len()).sum::<usize>() >= MAX_MACHINE_COUNT {
            return Err(AdmissionRefusal::UnknownOperator(operator));
        }
        self.admission.revoked_machines.entry(operator).or_default().insert(machine);
        Ok(())
    }

    /// A removed replica stays in its replica set, unavailable, until the coordinator can evict it safely.
    fn remove_member(&mut self, member_id: MemberId, proposal: &Proposal) {
        self.deactivate_member(member_id, AdmissionStatus::Removed);
        self.set_availability(member_id, false);
        self.admission.removals.insert(member_id, proposal.clone());
    }
}
