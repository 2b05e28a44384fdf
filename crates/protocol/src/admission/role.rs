//! Admission's role in an admitted node: its own certificate and status, and a validator's duties.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::draw_voter::DrawVoter;
use super::expiry::ExpiryNoticeCache;
use super::intake::Intake;
use super::ledger_requests::LedgerRequests;
use super::ratifier::{Ratifier, describe_ratification_wait};
use super::removal_proof::{RemovalVerifier, send_removal_proof};
use super::renewal::InvitationRenewal;
use crate::context::Context;
use crate::genesis::Contact;
use crate::identity::PublicKey;
use crate::io::StoredContents;
use crate::ledger::admission::{
    AdmissionCommand, AdmissionStatus, Certificate, CertificateError, InvitationError, Proposal, Redemption,
};
use crate::ledger::recovery::AcceptedLoss;
use crate::ledger::{Ledger, MemberId};
use crate::message::{AdmissionMessage, Message, RecoveryMessage, VoterMessage};
use crate::status::Status;
use crate::stored_records::{CHECKED_AT_START, RecordError};

const CERTIFICATE_FILE_NAME: &str = "certificate.log";
/// Proposals and requests can be lost. They are repeated at this interval until they have had their effect.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What the rest of the node must do after admission has handled an input.
pub(crate) enum AdmissionOutcome {
    /// The founders have removed this identity, in a history with this accepted loss.
    Removed(Option<Box<AcceptedLoss>>),
    /// A member asks for the ledger.
    SendSnapshot(MemberId),
}

pub(crate) struct AdmissionRole {
    redemption: Option<Redemption>,
    renewal: Option<InvitationRenewal>,
    /// The last invitation that the ledger has recorded for this node.
    certificate: Option<Certificate>,
    /// Peers that asked for the certificate before this node had it.
    certificate_requesters: BTreeSet<MemberId>,
    access_request_time: Option<Instant>,
    intake: Intake,
    expiry_notices: ExpiryNoticeCache,
    ledger_requests: LedgerRequests,
    removal_verifier: RemovalVerifier,
    draw: DrawVoter,
    ratifier: Ratifier,
}

/// Sends `message` to every other validator.
pub(super) fn send_to_validators(context: &mut Context, message: VoterMessage) {
    let (ledger, own_id) = (context.ledger, context.member_id);
    ledger.list_validators().filter(|id| *id != own_id).for_each(|id| context.send(id, message.clone().into()));
}

/// Returns true, and restarts `timer`, if `interval` has passed since it was last restarted.
pub(super) fn take_timeout(timer: &mut Option<Instant>, now: Instant, interval: Duration) -> bool {
    let is_due = timer.is_none_or(|time| now - time >= interval);
    if is_due {
        *timer = Some(now);
    }
    is_due
}

pub(crate) fn read_stored_certificate(contents: &StoredContents) -> Result<Option<Certificate>, RecordError> {
    Ok(contents.read_records(CERTIFICATE_FILE_NAME)?.pop())
}

impl AdmissionRole {
    pub fn new(context: &mut Context, redemption: Option<Redemption>, contents: &StoredContents) -> Self {
        let stored = read_stored_certificate(contents).expect(CHECKED_AT_START);
        let mut role = Self {
            renewal: redemption.clone().map(InvitationRenewal::new),
            redemption: stored.as_ref().map(|certificate| certificate.redemption.clone()).or(redemption),
            certificate: stored,
            certificate_requesters: BTreeSet::new(),
            access_request_time: None,
            intake: Intake::default(),
            expiry_notices: ExpiryNoticeCache::default(),
            ledger_requests: LedgerRequests::default(),
            removal_verifier: RemovalVerifier::default(),
            draw: DrawVoter::default(),
            ratifier: Ratifier::default(),
        };
        role.update_certificate(context);
        role
    }

    /// Answers any message from a removed identity with the proof of its removal. Returns whether to drop the
    /// message. A handshake is kept, because it may show a restart that has given the removal up.
    ///
    /// A removed identity that has lost its disk needs the genesis to check that proof, and the genesis is public.
    pub fn refuse_removed_peer(context: &mut Context, peer: PublicKey, message: &Message) -> bool {
        let admission = &context.ledger.admission;
        let Some(proposal) = context.ledger.find_member_id(&peer).and_then(|id| admission.removals.get(&id)) else {
            return false;
        };
        match message {
            Message::Admission(AdmissionMessage::IntroductionRequest) => Intake::send_introduction(context, peer),
            Message::Admission(AdmissionMessage::Removed { .. }) => {}
            // The revocation of an earlier invitation proves nothing to an applicant that has another.
            Message::Admission(AdmissionMessage::JoinRequest { redemption, .. })
                if !proposal.names_identity(peer, Some(redemption.terms)) =>
            {
                context.environment.send_public_message(
                    peer,
                    AdmissionMessage::Refused(InvitationError::Revoked(redemption.terms.key)),
                )
            }
            _ => send_removal_proof(context, peer, proposal),
        }
        !matches!(message, Message::Recovery(RecoveryMessage::Handshake(_)))
    }

    /// Handles a message from any peer, which need not be a member.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PublicKey,
        message: AdmissionMessage,
    ) -> Option<AdmissionOutcome> {
        match (message, context.ledger.find_member_id(&peer)) {
            (AdmissionMessage::Removed { proposal, generation_id, accepted_loss }, _) => {
                let (genesis, identity) = (&context.ledger.genesis, context.environment.public_key);
                let held_terms = self.redemption.as_ref().map(|redemption| redemption.terms);
                let mut invitations = context.ledger.admission.list_invitations(context.member_id);
                let terms = invitations.find(|terms| proposal.names_identity(identity, Some(*terms))).or(held_terms);
                let is_removed = self.removal_verifier.verify_proposal(genesis, &proposal, identity, terms);
                let is_in_force = is_removed && !context.ledger.overrides_removals_of(generation_id);
                return is_in_force.then_some(AdmissionOutcome::Removed(accepted_loss));
            }
            (AdmissionMessage::IntroductionRequest, _) => Intake::send_introduction(context, peer),
            (AdmissionMessage::JoinRequest { redemption, addresses, claim }, _) => {
                self.intake.handle_join_request(context, Contact { public_key: peer, addresses }, &redemption, claim);
            }
            (AdmissionMessage::LedgerRequest, Some(sender)) => {
                self.ledger_requests.record_request(context.now, sender);
                return self.ledger_requests.take_recipient(context).map(AdmissionOutcome::SendSnapshot);
            }
            (AdmissionMessage::ProposalExpired(notice), Some(sender)) if context.ledger.is_voter(sender) => {
                self.expiry_notices.set_notice(context.now, notice)
            }
            (AdmissionMessage::Refused(error), Some(sender)) if context.ledger.is_voter(sender) => {
                self.renewal.iter_mut().for_each(|renewal| renewal.record_refusal(error))
            }
            (AdmissionMessage::CertificateRequest, Some(sender)) => {
                self.certificate_requesters.insert(sender);
                self.send_certificates(context);
            }
            (AdmissionMessage::Certificate(certificate), Some(sender)) => {
                match context.accept_certificate(sender, &certificate) {
                    // One of the two ledgers is behind. The request is repeated.
                    Ok(()) | Err(CertificateError::Unratified) => {}
                    Err(error) => context.reject_message(sender, format_args!("invalid certificate: {error}")),
                }
            }
            (AdmissionMessage::Voter(message), Some(sender)) if context.ledger.is_validator(sender) => match message {
                VoterMessage::Secret { round, secret } => self.draw.handle_secret(context, round, secret),
                VoterMessage::Committed { round } => self.draw.handle_commitment(context, peer, round),
            },
            // Late answers to this node's own application, and members that this ledger does not name yet.
            _ => {}
        }
        None
    }

    /// Passes a proposal on toward the ledger. It may be lost, so the submitter repeats it until it has taken effect.
    pub fn submit_proposal(&mut self, context: &mut Context, proposal: Box<Proposal>) {
        let unix_time = context.environment.get_ledger_time().as_secs();
        context.propose(AdmissionCommand::Execute { proposal, unix_time }.into());
    }

    /// Makes this node's invitation its certificate, once the ledger has recorded it.
    fn update_certificate(&mut self, context: &mut Context) {
        let Context { ledger, member_id, stage_index, .. } = *context;
        let is_new = |redemption: &&Redemption| {
            ledger.admission.has_invitation(member_id, redemption.terms)
                && self.certificate.as_ref().is_none_or(|stored| stored.redemption.terms != redemption.terms)
        };
        if let Some(redemption) = self.redemption.as_ref().filter(is_new).cloned() {
            let certificate = self.certificate.insert(Certificate { stage_index, redemption });
            context.environment.store_record(CERTIFICATE_FILE_NAME, certificate);
            self.send_certificates(context);
        }
    }

    fn send_certificates(&mut self, context: &mut Context) {
        let Some(certificate) = &self.certificate else { return };
        for requester in std::mem::take(&mut self.certificate_requesters) {
            context.send(requester, AdmissionMessage::Certificate(Box::new(certificate.clone())).into());
        }
    }

    /// Whether this node may receive its stage, and can prove that to its peers.
    pub fn has_access(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        ledger.has_stage_access(member_id) && !self.lacks_certificate(ledger, member_id)
    }

    fn lacks_certificate(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        let terms = self.certificate.as_ref().map(|certificate| certificate.redemption.terms);
        ledger.admission.get_invitation(member_id).is_some()
            && !terms.is_some_and(|terms| ledger.admission.has_invitation(member_id, terms))
    }

    pub fn handle_tick(&mut self, context: &mut Context, is_leaving: bool) -> Option<AdmissionOutcome> {
        let (ledger, now) = (context.ledger, context.now);
        context.retry_certificate_requests();
        self.intake.handle_tick(context);
        if let Some(recorded) = self.renewal.as_mut().and_then(|renewal| renewal.poll_redemption(context))
            && self.redemption.as_ref().is_none_or(|redemption| redemption.terms != recorded.terms)
        {
            self.redemption = Some(recorded.clone());
        }
        self.update_certificate(context);
        let is_inactive = ledger.admission.get_status(context.member_id) == Some(AdmissionStatus::Inactive)
            && ledger.get_suspension_end(context.member_id).is_none();
        if is_inactive
            && !is_leaving
            && context.is_registered()
            && take_timeout(&mut self.access_request_time, now, RETRY_INTERVAL)
            && !ledger.lacks_vacancy(context.member_id)
        {
            context.propose(AdmissionCommand::RequestAccess(context.member_id).into());
        }
        self.ledger_requests.take_recipient(context).map(AdmissionOutcome::SendSnapshot)
    }

    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        self.intake.handle_ledger_change(context);
    }

    /// Proposes this validator's due votes and signatures. A recovery suspends them.
    pub fn run_validator_tasks(&mut self, context: &mut Context) {
        self.draw.cast_due_votes(context);
        self.ratifier.sign_pending_statement(context);
    }

    /// Replaces the activity of a node that may not receive its stage yet.
    pub fn describe_activity(&self, ledger: &Ledger, member_id: MemberId, now: Instant, status: &mut Status) {
        let is_ratified = ledger.ratifications.covers_member(member_id);
        let notices = if is_ratified { &mut status.warnings } else { &mut status.wait_reasons };
        notices.extend(describe_ratification_wait(ledger));
        status.warnings.extend(self.renewal.as_ref().and_then(InvitationRenewal::describe_refusal));
        let queue = &ledger.admission.queue;
        status.queue_position = queue.iter().position(|queued| *queued == member_id).map(|index| index + 1);
        status.expiry_notice = self.expiry_notices.get_notice(now);
        status.activity = if let Some(position) = status.queue_position {
            let stage_limit = ledger.get_config().placement.get_newcomer_stage_limit(ledger.get_stage_count());
            format!(
                "waiting at position {position} of {}: newcomers have received the limit of {stage_limit} stages in \
                 epoch {}, so admission continues after the next rotation",
                queue.len(),
                status.epoch
            )
        } else if let Some(epoch) = ledger.get_suspension_end(member_id) {
            format!("suspended until epoch {epoch}: peers repeatedly refused this node's tensors; check its hardware")
        } else if !ledger.admission.is_active(member_id) {
            let reason = ledger.describe_missing_vacancy(member_id);
            reason.unwrap_or_else(|| "rejoining the same stage after an absence".to_owned())
        } else if !is_ratified {
            "waiting for more than two thirds of the validators to ratify this node's stage".to_owned()
        } else if !self.lacks_certificate(ledger, member_id) {
            return;
        } else {
            "the certificate is lost: restart with the invitation that admitted this identity".to_owned()
        };
        status.wait_reasons.push(status.activity.clone());
    }
}
