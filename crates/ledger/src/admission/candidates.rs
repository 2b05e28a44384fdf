//! How applicants become candidates, and the candidates of a completed draw become members.

use std::collections::BTreeSet;

use super::command::AdmissionRefusal;
use super::draw::{Candidate, MAX_CANDIDATE_COUNT};
use super::invitation::{InvitationError, InvitationTerms};
use super::state::{AdmissionStatus, MemberRecord};
use crate::identity::PublicKey;
use crate::recovery::extract_generation_number;
use crate::{Ledger, MemberId};

/// Bounds a member's replaced invitations that name its own key. Each other one counts as a revocation.
const MAX_EARLIER_RENEWAL_COUNT: usize = 32;

impl Ledger {
    /// Checks that `identity` may spend the invitation with `terms`. All vetted invitations for one key have the same
    /// ID, so a member's own record does not spend its next one.
    pub fn check_spendable(&self, identity: PublicKey, terms: &InvitationTerms) -> Result<(), InvitationError> {
        let is_renewal = terms.key == identity
            && self.find_member_id(&identity).is_some_and(|id| self.admission.find_invitee(identity) == Some(id));
        match self.admission.check_unspent(terms.key) {
            Err(InvitationError::Spent(_)) if is_renewal => Ok(()),
            result => result,
        }
    }

    pub(super) fn enqueue_candidates(&mut self, candidates: &[Candidate]) {
        for candidate in candidates {
            let (admission, identity) = (&self.admission, candidate.contact.public_key);
            if admission.candidates.len() < MAX_CANDIDATE_COUNT
                && candidate.contact.has_bounded_addresses()
                && admission.candidates.iter().all(|queued| queued.contact.public_key != identity)
                // The invitation of a later generation could otherwise be spent in both.
                && extract_generation_number(candidate.terms.generation) <= self.get_generation_number()
                && self.check_spendable(identity, &candidate.terms).is_ok()
                // The ledger has no time until the draw, which checks the expiry.
                && self.check_operator(identity, &candidate.terms, 0).is_ok()
            {
                self.admission.candidates.push(candidate.clone());
            }
        }
    }

    /// With the last secret, each new operator draws one stage, and all other machines get their operator's.
    pub fn reveal_secret(&mut self, round: u64, secret: [u8; 32]) -> Result<(), AdmissionRefusal> {
        let draw = self.admission.reveal_secret(round, secret)?;
        let Some((inputs, randomness, unix_time)) = draw.and_then(|draw| draw.into_outcome()) else { return Ok(()) };
        let candidate_count = inputs.candidate_count.min(self.admission.candidates.len());
        let (mut joiners, mut further_machines, mut new_operators) = (Vec::new(), Vec::new(), BTreeSet::new());
        let mut vacancy_count = inputs.vacancy_count;
        for candidate in self.admission.candidates.drain(..candidate_count).collect::<Vec<_>>() {
            let (identity, terms) = (candidate.contact.public_key, candidate.terms);
            let operator = terms.get_operator(identity);
            if terms.check_expiry(unix_time).and(self.check_operator(identity, &terms, unix_time)).is_err()
                || self.admission.revoked_invitations.contains(&terms.key)
            {
                continue;
            }
            if let Some(member_id) = self.find_member_id(&identity) {
                self.replace_invitation(member_id, identity, terms);
            } else if self.find_operator_stage(operator).is_some() || new_operators.contains(&operator) {
                further_machines.push(candidate);
            } else if terms.is_vetted && vacancy_count == Some(0) {
                self.admission.candidates.push(candidate);
            } else {
                vacancy_count = vacancy_count.map(|count| count - usize::from(terms.is_vetted));
                new_operators.insert(operator);
                joiners.push(candidate);
            }
        }
        let (config, rules) = (&self.genesis.config, (self.restricts_open_members(), self.awaits_upgrade()));
        for (joiner, stage_index) in inputs.assign_stages(config, &self.admission, rules, joiners, randomness) {
            // An earlier joiner of this draw may have bound one of the two keys to another operator.
            if self.check_operator(joiner.contact.public_key, &joiner.terms, unix_time).is_ok() {
                self.admit_candidate(joiner, stage_index);
            }
        }
        for machine in further_machines {
            let (identity, terms) = (machine.contact.public_key, machine.terms);
            if let Some(stage_index) = self.find_operator_stage(terms.get_operator(identity))
                && self.check_operator(identity, &terms, unix_time).is_ok()
            {
                self.admit_candidate(machine, stage_index);
            }
        }
        Ok(())
    }

    /// The identity has lost its first invitation. It keeps its stage.
    fn replace_invitation(&mut self, member_id: MemberId, identity: PublicKey, terms: InvitationTerms) {
        let awaits_upgrade = self.awaits_upgrade();
        let Some(record) = self.admission.records.get_mut(&member_id) else { return };
        let Some(previous) = record.invitation.filter(|current| terms.is_vetted || !current.is_vetted) else { return };
        record.invitation = Some(terms);
        if !awaits_upgrade {
            let earlier = &mut record.earlier_invitations;
            earlier.push(previous);
            earlier.retain(|it| *it != terms);
            let mut renewal_indices = (0..earlier.len()).filter(|index| earlier[*index].key == identity).rev();
            if let Some(index) = renewal_indices.nth(MAX_EARLIER_RENEWAL_COUNT) {
                earlier.remove(index);
            }
        }
        self.record_checkpoint_exposure(member_id);
        // Revoking the invitation for an operator's own key would revoke its vetting.
        if previous.key == terms.key || terms.delegation.is_some_and(|delegation| delegation.operator == previous.key) {
            return;
        }
        self.admission.revoked_invitations.insert(previous.key);
        if let Some(delegation) = previous.delegation {
            self.admission.revoked_machines.entry(delegation.operator).or_default().insert(previous.key);
        }
    }

    fn admit_candidate(&mut self, Candidate { contact, terms, claim }: Candidate, stage_index: usize) {
        let member_id = self.add_member(contact.public_key, stage_index, contact.addresses);
        let (invitation, status) = (Some(terms), AdmissionStatus::Inactive);
        let (earlier_invitations, exposure, checkpoint_epochs) = Default::default();
        let record = MemberRecord { invitation, earlier_invitations, status, exposure, claim, checkpoint_epochs };
        self.admission.records.insert(member_id, record);
        self.enqueue_member(member_id);
    }
}
