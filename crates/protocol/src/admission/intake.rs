//! A member's answers to applicants: introductions and join requests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::genesis::Contact;
use crate::identity::PublicKey;
use crate::ledger::admission::{
    AdmissionCommand, Candidate, InvitationError, MAX_CANDIDATE_COUNT, MachineClaim, Redemption,
};
use crate::ledger::evidence::{Evidence, Submission};
use crate::ledger::{Ledger, MemberId};
use crate::message::AdmissionMessage;

/// While a run forms, each member of a stage passes the ledger on to this many later ones.
const LEDGER_FANOUT: usize = 4;
/// A candidate is not proposed again within this time, because its entry may still be in flight.
const ENQUEUE_TIMEOUT: Duration = Duration::from_secs(3);

/// The candidates of one command, which must fit an entry together with their invitations.
const MAX_BATCH_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct Intake {
    /// Verified applicants for the next `Enqueue` command.
    candidates: BTreeMap<PublicKey, (Candidate, Redemption)>,
    /// Applicants that are told as soon as the ledger names them.
    applicants: BTreeSet<PublicKey>,
    /// When the candidates of recent `Enqueue` commands were proposed.
    proposal_times: BTreeMap<PublicKey, Instant>,
}

impl Intake {
    pub fn send_introduction(context: &mut Context, peer: PublicKey) {
        super::send_introduction(context, peer, Vec::new());
    }

    pub fn handle_join_request(
        &mut self,
        context: &mut Context,
        contact: Contact,
        redemption: &Redemption,
        claim: MachineClaim,
    ) {
        let peer = contact.public_key;
        // A returning voter may be needed to elect a coordinator, so any ledger that names it must do.
        let is_member = find_returning_member(context.ledger, peer, redemption).is_some();
        // Before the first election a voter collects applicants, so that they need not ask again.
        let is_current = context.is_registered() || context.ledger.index == 0;
        if !is_member && (context.stage_index != 0 || !is_current) {
            return Self::send_introduction(context, peer);
        }
        let answer = self.admit_applicant(context, contact, redemption, claim).unwrap_or_else(|error| {
            context.environment.reject_message(peer, error);
            AdmissionMessage::Refused(error)
        });
        context.environment.send_public_message(peer, answer);
    }

    fn admit_applicant(
        &mut self,
        context: &Context,
        contact: Contact,
        redemption: &Redemption,
        claim: MachineClaim,
    ) -> Result<AdmissionMessage, InvitationError> {
        let (ledger, identity, terms) = (context.ledger, contact.public_key, redemption.terms);
        let member_id = ledger.find_member_id(&identity);
        if let Some(member_id) = find_returning_member(ledger, identity, redemption) {
            return Ok(AdmissionMessage::Assigned { sources: choose_ledger_sources(ledger, member_id) });
        }
        let candidates = &ledger.admission.candidates;
        if let Some(index) = candidates.iter().position(|candidate| candidate.contact.public_key == identity) {
            return Ok(self.queue_applicant(identity, Some(index + 1)));
        }
        ledger.verify_redemption(identity, redemption)?;
        ledger.check_spendable(identity, &terms)?;
        let unix_time = context.environment.get_ledger_time().as_secs();
        terms.check_expiry(unix_time)?;
        ledger.check_operator(identity, &terms, unix_time)?;
        let is_fully_guarded = ledger.get_config().placement.guards_every_stage(ledger.get_stage_count());
        if !terms.is_vetted && (is_fully_guarded || ledger.requires_vetted_terms(identity)) {
            return Err(InvitationError::VettingRequired);
        }
        if !terms.is_vetted && member_id.is_none() && !ledger.has_open_vacancy() {
            let open_limit = ledger.get_config().placement.max_open_members_per_stage;
            return Ok(AdmissionMessage::NoVacancy { open_limit });
        }
        let is_proposed = self.proposal_times.contains_key(&identity);
        if !is_proposed && self.candidates.len() < MAX_CANDIDATE_COUNT && contact.has_bounded_addresses() {
            self.candidates.insert(identity, (Candidate { contact, terms, claim }, redemption.clone()));
        }
        Ok(self.queue_applicant(identity, None))
    }

    fn queue_applicant(&mut self, identity: PublicKey, position: Option<usize>) -> AdmissionMessage {
        if self.applicants.len() >= MAX_CANDIDATE_COUNT {
            self.applicants.pop_first();
        }
        self.applicants.insert(identity);
        AdmissionMessage::Queued { position }
    }

    /// Proposes the applicants of the last tick.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.proposal_times.retain(|_, time| context.now - *time < ENQUEUE_TIMEOUT);
        if !self.candidates.is_empty() && context.is_registered() {
            self.proposal_times.extend(self.candidates.keys().map(|identity| (*identity, context.now)));
            for batch in Vec::from_iter(std::mem::take(&mut self.candidates).into_values()).chunks(MAX_BATCH_SIZE) {
                let (candidates, redemptions) = batch.iter().cloned().unzip();
                let command = AdmissionCommand::Enqueue(candidates).into();
                context
                    .environment
                    .proposals
                    .push(Submission { command, evidence: Evidence::Invitations(redemptions) });
            }
        }
    }

    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        let ledger = context.ledger;
        self.applicants.retain(|identity| {
            let Some(member_id) = ledger.find_member_id(identity) else { return true };
            // A member that replaces its invitation learns of the replacement when it asks again.
            if ledger.members[&member_id].registration_count == 0 {
                context.send(
                    member_id,
                    AdmissionMessage::Assigned { sources: choose_ledger_sources(ledger, member_id) }.into(),
                );
            }
            false
        });
    }
}

/// Returns the member with `identity` if it is a first voter, or has spent the invitation of `redemption`.
fn find_returning_member(ledger: &Ledger, identity: PublicKey, redemption: &Redemption) -> Option<MemberId> {
    let admission = &ledger.admission;
    let member_id = ledger.find_member_id(&identity);
    member_id.filter(|id| admission.get_invitation(*id).is_none() || admission.has_invitation(*id, redemption.terms))
}

/// Returns members of the applicant's own stage, to which it has to connect anyway, so that no voter's uplink carries
/// more than one copy of the ledger per stage. An empty list means the voter itself.
fn choose_ledger_sources(ledger: &Ledger, member_id: MemberId) -> Vec<Contact> {
    let stage_index = ledger.members[&member_id].stage_index;
    let mut sources: Vec<_> = ledger.get_available_replicas(stage_index).filter(|id| *id != member_id).collect();
    let first_index = member_id.0 as usize % sources.len().max(1);
    sources.rotate_left(first_index);
    if ledger.saved.is_none() {
        let earlier = ledger.members.range(..member_id).filter(|(_, member)| member.stage_index == stage_index);
        let earlier: Vec<MemberId> = earlier.map(|(member_id, _)| *member_id).collect();
        sources.splice(..0, earlier.len().checked_sub(1).map(|index| earlier[index / LEDGER_FANOUT]));
    }
    sources.into_iter().take(2).filter_map(|source| ledger.get_contact(source)).collect()
}
