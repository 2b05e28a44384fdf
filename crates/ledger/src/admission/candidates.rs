//! How applicants become candidates, and the candidates of a completed draw become members.

use std::collections::BTreeSet;

use super::command::AdmissionRefusal;
use super::draw::{Candidate, MAX_CANDIDATE_COUNT};
use super::invitation::InvitationTerms;
use super::state::{AdmissionStatus, MemberRecord};
use crate::{Ledger, MemberId};

impl Ledger {
    pub(super) fn enqueue_candidates(&mut self, candidates: &[Candidate]) {
        for candidate in candidates {
            let (admission, identity) = (&self.admission, candidate.contact.public_key);
            if admission.candidates.len() < MAX_CANDIDATE_COUNT
                && candidate.contact.has_bounded_addresses()
                && admission.candidates.iter().all(|queued| queued.contact.public_key != identity)
                && admission.check_unspent(candidate.terms.key).is_ok()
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
                self.replace_invitation(member_id, terms);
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
        let (config, is_restricted) = (&self.genesis.config, self.restricts_open_members());
        for (joiner, stage_index) in inputs.assign_stages(config, &self.admission, is_restricted, joiners, randomness) {
            self.admit_candidate(joiner, stage_index);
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
    fn replace_invitation(&mut self, member_id: MemberId, terms: InvitationTerms) {
        let current = self.admission.records.get_mut(&member_id).and_then(|record| record.invitation.as_mut());
        let Some(current) = current.filter(|current| terms.is_vetted || !current.is_vetted) else { return };
        let previous = std::mem::replace(current, terms);
        // Revoking the invitation for an operator's own key would revoke its vetting.
        if terms.delegation.is_some_and(|delegation| delegation.operator == previous.key) {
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
        self.admission.records.insert(member_id, MemberRecord { invitation, status, exposure: Vec::new(), claim });
        self.enqueue_member(member_id);
    }
}
