//! Admission's role in an admitted node: its own certificate and status, and at stage 0 the voter's duties.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::backoff::Backoff;
use super::draw_voter::DrawVoter;
use super::expiry::ExpiryNoticeCache;
use super::intake::Intake;
use super::issuer::Issuer;
use super::ledger_requests::LedgerRequests;
use super::pledge_records::PledgeRecords;
use super::removal_proof::{RemovalVerifier, send_removal_proof};
use super::renewal::InvitationRenewal;
use super::signer::BatchSigner;
use crate::context::Context;
use crate::genesis::Contact;
use crate::identity::PublicKey;
use crate::io::StoredContents;
use crate::ledger::admission::{
    AdmissionCommand, AdmissionStatus, Attestation, Certificate, CertificateError, InvitationError,
    MINIMUM_VOTER_COUNT, Proposal, Redemption, VOTER_SET_DOMAIN, VoterSet, get_majority_size,
};
use crate::ledger::{Ledger, MemberId};
use crate::message::{AdmissionMessage, Message, VoterMessage};
use crate::status::Status;
use crate::stored_records::{CHECKED_AT_START, RecordError};

const CERTIFICATE_FILE_NAME: &str = "certificate.log";
/// Proposals and requests can be lost. They are repeated at this interval until they have had their effect.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Issuing a certificate takes several round trips, and a second when a voter is down.
const MIN_ATTESTATION_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ATTESTATION_TIMEOUT: Duration = Duration::from_secs(6);

/// The duties of a member of stage 0.
struct Voter {
    draw: DrawVoter,
    issuer: Issuer,
    signer: BatchSigner,
    /// The change of the voter set that this voter last signed, and when.
    signed_change: Option<(Vec<PublicKey>, Instant)>,
}

/// What the rest of the node must do after admission has handled an input.
pub(crate) enum AdmissionOutcome {
    /// The founders have removed this identity.
    Removed,
    /// A member asks for the ledger.
    SendSnapshot(MemberId),
}

pub(crate) struct AdmissionRole {
    redemption: Option<Redemption>,
    renewal: Option<InvitationRenewal>,
    certificate: Option<Certificate>,
    /// The voters that have signed `certificate`.
    certifying_set: Option<VoterSet>,
    /// A stored certificate whose voter set is newer than the ledger. A power loss can cost the ledger its last
    /// entries.
    unverified_certificate: Option<Certificate>,
    /// Peers that asked for the certificate before this node had it.
    certificate_requesters: BTreeSet<MemberId>,
    attestation_deadline: Option<Instant>,
    attestation_backoff: Backoff,
    access_request_time: Option<Instant>,
    intake: Intake,
    expiry_notices: ExpiryNoticeCache,
    ledger_requests: LedgerRequests,
    removal_verifier: RemovalVerifier,
    voter: Option<Voter>,
    /// What voters have pledged to this member of another stage.
    witness_records: Option<PledgeRecords>,
}

/// Sends `message` to every other voter of the voter chain's last set.
pub(super) fn send_to_voters(context: &mut Context, message: VoterMessage) {
    let (ledger, own_id) = (context.ledger, context.member_id);
    let voters = ledger.admission.get_voters().iter().filter_map(|voter| ledger.find_member_id(voter));
    voters.filter(|voter| *voter != own_id).for_each(|voter| context.send(voter, message.clone().into()));
}

/// Returns the set of the ledger's voter chain against which `certificate` is verified.
fn find_certifying_set<'a>(context: &'a mut Context, certificate: &Certificate) -> Option<&'a VoterSet> {
    let verifier = context.environment.gate.get_verifier(context.ledger);
    verifier.chain.verify_set(context.ledger, certificate.attestation.voter_set_index)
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
        let voter = (context.stage_index == 0).then(|| Voter {
            draw: DrawVoter::default(),
            issuer: Issuer::default(),
            signer: BatchSigner::new(context, contents),
            signed_change: None,
        });
        let mut role = Self {
            renewal: redemption.clone().map(InvitationRenewal::new),
            redemption: stored.as_ref().map(|certificate| certificate.redemption.clone()).or(redemption),
            certificate: None,
            certifying_set: None,
            unverified_certificate: stored,
            certificate_requesters: BTreeSet::new(),
            attestation_deadline: None,
            attestation_backoff: Backoff::new(MIN_ATTESTATION_TIMEOUT, MAX_ATTESTATION_TIMEOUT),
            access_request_time: None,
            intake: Intake::default(),
            expiry_notices: ExpiryNoticeCache::default(),
            ledger_requests: LedgerRequests::default(),
            removal_verifier: RemovalVerifier::default(),
            witness_records: voter.is_none().then(|| PledgeRecords::new(contents)),
            voter,
        };
        role.verify_stored_certificate(context);
        role
    }

    /// Answers any message from a removed identity with the proof of its removal. Returns whether `peer` is one.
    ///
    /// A removed identity that has lost its disk needs the genesis to check that proof, and the genesis is public.
    pub fn refuse_removed_peer(context: &mut Context, peer: PublicKey, message: &Message) -> bool {
        let admission = &context.ledger.admission;
        let Some(proposal) = context.ledger.find_member_id(&peer).and_then(|id| admission.removals.get(&id)) else {
            return false;
        };
        match message {
            Message::Admission(AdmissionMessage::IntroductionRequest) => Intake::send_introduction(context, peer),
            Message::Admission(AdmissionMessage::Removed(_)) => {}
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
        true
    }

    /// Handles a message from any peer, which need not be a member. With `is_suspended`, a recovery has stopped this
    /// node, and the next generation may give the identities of further pledges another stage.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PublicKey,
        message: AdmissionMessage,
        is_suspended: bool,
    ) -> Option<AdmissionOutcome> {
        match (message, context.ledger.find_member_id(&peer)) {
            (AdmissionMessage::Removed(proposal), _) => {
                let terms = self.redemption.as_ref().map(|redemption| redemption.terms);
                let (genesis, identity) = (&context.ledger.genesis, context.environment.public_key);
                let is_removed = self.removal_verifier.verify_proposal(genesis, &proposal, identity, terms);
                return is_removed.then_some(AdmissionOutcome::Removed);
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
            (AdmissionMessage::AttestationRequest, Some(sender)) => {
                self.voter.iter_mut().for_each(|voter| voter.issuer.handle_request(sender));
            }
            (AdmissionMessage::Attestation(attestation), Some(sender)) => {
                self.handle_attestation(context, sender, *attestation)
            }
            (AdmissionMessage::CertificateRequest, Some(sender)) => {
                self.certificate_requesters.insert(sender);
                self.send_certificates(context);
                self.send_vetting(context, sender);
            }
            (AdmissionMessage::Vetting(redemption), Some(_)) => {
                self.voter
                    .iter_mut()
                    .for_each(|voter| voter.signer.quorum.accept_vetting(context.ledger, peer, &redemption));
            }
            (AdmissionMessage::Certificate(certificate), Some(sender)) => {
                let result = context.accept_certificate(sender, &certificate);
                report_certificate_error(context, sender, result);
            }
            (AdmissionMessage::Voter(message), Some(sender)) => {
                match (&mut self.voter, &mut self.witness_records, message) {
                    (Some(voter), _, message) => voter.handle_message(context, peer, sender, message),
                    (_, Some(records), VoterMessage::Pledge { round, assignments })
                        if context.ledger.admission.voter_set.contains(&peer) && !is_suspended =>
                    {
                        records.handle_pledge(context, sender, round, &assignments)
                    }
                    _ => {}
                }
            }
            // Late answers to this node's own application, and members that this ledger does not name yet.
            _ => {}
        }
        None
    }

    /// Passes a proposal on toward the ledger. It may be lost, so the submitter repeats it until it has taken effect.
    pub fn submit_proposal(&mut self, context: &mut Context, proposal: Box<Proposal>) {
        let unix_time = context.environment.get_unix_time().as_secs();
        context.propose(AdmissionCommand::Execute { proposal, unix_time }.into());
    }

    fn handle_attestation(&mut self, context: &mut Context, sender: MemberId, attestation: Attestation) {
        let Some(redemption) = self.redemption.clone().filter(|_| self.certificate.is_none()) else { return };
        let certificate = Certificate { stage_index: context.stage_index, redemption, attestation };
        let result = context.accept_certificate(context.member_id, &certificate);
        if result.is_ok() {
            context.environment.store_record(CERTIFICATE_FILE_NAME, &certificate);
            self.set_certificate(context, certificate);
        }
        report_certificate_error(context, sender, result);
    }

    fn verify_stored_certificate(&mut self, context: &mut Context) {
        let Some(certificate) = self.unverified_certificate.take().filter(|_| self.certificate.is_none()) else {
            return;
        };
        match context.accept_certificate(context.member_id, &certificate) {
            Ok(()) => self.set_certificate(context, certificate),
            Err(CertificateError::UnknownVoterSet(_)) => self.unverified_certificate = Some(certificate),
            Err(_) => {}
        }
    }

    fn set_certificate(&mut self, context: &mut Context, certificate: Certificate) {
        self.certifying_set = find_certifying_set(context, &certificate).cloned();
        self.certificate = Some(certificate);
        self.send_certificates(context);
    }

    fn send_certificates(&mut self, context: &mut Context) {
        let Some(certificate) = &self.certificate else { return };
        for requester in std::mem::take(&mut self.certificate_requesters) {
            context.send(requester, AdmissionMessage::Certificate(Box::new(certificate.clone())).into());
        }
    }

    /// The voters may need this replica as a witness before they can replace its own lost certificate.
    fn send_vetting(&self, context: &mut Context, requester: MemberId) {
        let is_needed = self.certificate.is_none() && context.ledger.is_voter(requester);
        if let Some(redemption) = self.redemption.as_ref().filter(|redemption| is_needed && redemption.terms.is_vetted)
        {
            context.send(requester, AdmissionMessage::Vetting(Box::new(redemption.clone())).into());
        }
    }

    /// Whether this node may receive its stage, and can prove that to its peers.
    pub fn has_access(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        ledger.admission.is_active(member_id) && !self.lacks_certificate(ledger, member_id)
    }

    fn lacks_certificate(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        self.certificate.is_none() && ledger.admission.get_invitation(member_id).is_some()
    }

    pub fn handle_tick(&mut self, context: &mut Context, is_leaving: bool) -> Option<AdmissionOutcome> {
        self.verify_stored_certificate(context);
        let (ledger, now) = (context.ledger, context.now);
        context.retry_certificate_requests();
        self.intake.handle_tick(context);
        if let Some(recorded) = self.renewal.as_mut().and_then(|renewal| renewal.poll_redemption(context))
            && self.redemption.as_ref().is_none_or(|redemption| redemption.terms != recorded.terms)
        {
            self.redemption = Some(recorded.clone());
        }
        if self.lacks_certificate(ledger, context.member_id)
            && self.attestation_deadline.is_none_or(|deadline| now >= deadline)
        {
            self.request_attestation(context);
        }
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
        if let Some(voter) = &mut self.voter {
            voter.issuer.handle_tick(context, &voter.signer);
            voter.run_voter_tasks(context);
        }
        self.ledger_requests.take_recipient(context).map(AdmissionOutcome::SendSnapshot)
    }

    /// The first request prefers a voter to which this node is already connected.
    fn request_attestation(&mut self, context: &mut Context) {
        let ledger = context.ledger;
        let deadline = context.now + self.attestation_backoff.draw_delay(&mut context.environment.rng);
        let is_first_request = self.attestation_deadline.replace(deadline).is_none();
        self.attestation_backoff.increase_delay();
        let voters = ledger.admission.get_voters().iter().filter_map(|voter| ledger.find_member_id(voter));
        let get_rank = |voter: &MemberId| {
            let is_connected = context.get_link(*voter).is_some_and(|link| link.unreachable_duration.is_zero());
            (ledger.is_available(*voter), is_connected && is_first_request)
        };
        let best_rank = voters.clone().map(|voter| get_rank(&voter)).max();
        let best_voters: Vec<_> = voters.filter(|voter| Some(get_rank(voter)) == best_rank).collect();
        if let Some(voter) = best_voters.into_iter().choose(&mut context.environment.rng) {
            context.send(voter, AdmissionMessage::AttestationRequest.into());
        }
    }

    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        // A recovery or a fork's resolution may abandon that voter set, and peers then refuse the certificate.
        self.certificate
            .take_if(|certificate| find_certifying_set(context, certificate) != self.certifying_set.as_ref());
        self.intake.handle_ledger_change(context);
        self.voter.iter_mut().for_each(|voter| voter.run_voter_tasks(context));
    }

    pub fn handle_storage_result(&mut self, context: &mut Context, request_id: u64, is_durable: bool) {
        self.voter.iter_mut().for_each(|voter| voter.signer.handle_storage_result(context, request_id, is_durable));
        self.witness_records
            .iter_mut()
            .for_each(|records| records.handle_storage_result(context, request_id, is_durable));
    }

    /// Replaces the activity of a node that may not receive its stage yet.
    pub fn describe_activity(&self, ledger: &Ledger, member_id: MemberId, now: Instant, status: &mut Status) {
        status.wait_reasons.extend(self.voter.as_ref().and_then(|voter| voter.signer.describe_wait(now)));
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
        } else if !ledger.is_replica(member_id) && ledger.admission.get_proposed_voter_ids().any(|id| *id == member_id)
        {
            "waiting for a majority of voters to sign the voter set that includes this node".to_owned()
        } else if !self.lacks_certificate(ledger, member_id) {
            return;
        } else if self.redemption.as_ref().map(|redemption| redemption.terms)
            == ledger.admission.get_invitation(member_id)
        {
            "waiting for a majority of voters to sign this node's certificate".to_owned()
        } else {
            "the certificate is lost: restart with the invitation that admitted this identity".to_owned()
        };
        status.wait_reasons.push(status.activity.clone());
    }
}

/// An unknown voter set only means that this node's ledger is behind. The request is repeated.
fn report_certificate_error(context: &mut Context, sender: MemberId, result: Result<(), CertificateError>) {
    match result {
        Ok(()) | Err(CertificateError::UnknownVoterSet(_)) => {}
        Err(error) => context.reject_message(sender, format_args!("invalid certificate: {error}")),
    }
}

impl Voter {
    fn handle_message(&mut self, context: &mut Context, peer: PublicKey, sender: MemberId, message: VoterMessage) {
        let is_voter = context.ledger.admission.voter_set.contains(&peer);
        match message {
            VoterMessage::PledgeReply { round, conflicts } if !is_voter => {
                self.signer.handle_witness_reply(context, peer, round, !conflicts.is_empty())
            }
            _ if context.ledger.get_member_stage(sender) != Some(0) => {}
            VoterMessage::Secret { round, secret } => self.draw.handle_secret(context, round, secret),
            VoterMessage::SignatureRequest { voter_set_index, member_ids } => {
                self.signer.handle_request(context, sender, voter_set_index, &member_ids);
            }
            _ if !is_voter => {}
            VoterMessage::Committed { round } => self.draw.handle_commitment(context, peer, round),
            VoterMessage::BatchSignature { root, signature } => {
                self.issuer.handle_signature(context, peer, root, signature)
            }
            VoterMessage::Pledge { round, assignments } => {
                self.signer.records.handle_pledge(context, sender, round, &assignments)
            }
            VoterMessage::PledgeReply { round, conflicts } => {
                self.signer.handle_pledge_reply(context, peer, round, &conflicts)
            }
        }
    }

    fn run_voter_tasks(&mut self, context: &mut Context) {
        self.draw.cast_due_votes(context);
        self.signer.sign_pledged_batches(context);
        self.sign_voter_set(context);
    }

    /// Signs stage 0's next replica set, once every new voter has shown a certificate for stage 0.
    fn sign_voter_set(&mut self, context: &mut Context) {
        let ledger = context.ledger;
        let voter_set = &ledger.admission.voter_set;
        // While a run forms, a small voter set keeps the certification of hundreds of members cheap.
        let is_available = |voter: &PublicKey| ledger.find_member_id(voter).is_some_and(|id| ledger.is_available(id));
        let is_deferred = ledger.next_epoch == 0 && !ledger.is_formed() && voter_set.voters.iter().all(is_available);
        if is_deferred || !voter_set.contains(&context.environment.public_key) || !context.is_registered() {
            return;
        }
        let toggled = ledger.get_voter_set_difference();
        let is_signed =
            |(signed, time): &(Vec<PublicKey>, Instant)| *signed == toggled && context.now - *time < RETRY_INTERVAL;
        let (collected, signatures) = &ledger.admission.pending_change;
        let is_complete = *collected == toggled && signatures.get_count() >= get_majority_size(voter_set.voters.len());
        if toggled.is_empty()
            || is_complete
            || self.signed_change.as_ref().is_some_and(is_signed)
            || !self.signer.quorum.verify_voter_set(context)
        {
            return;
        }
        let next_set = voter_set.derive_next(&toggled);
        let is_uncertified = |voter: &&PublicKey| {
            !voter_set.contains(voter) && context.environment.gate.get_certified_stage(ledger, voter) != Some(0)
        };
        let uncertified: Vec<_> =
            toggled.iter().filter(is_uncertified).filter_map(|key| ledger.find_member_id(key)).collect();
        // A forged ledger could give the machines of one operator a vote each, so it is the last source.
        let get_operator = |voter: &PublicKey| {
            (context.environment.gate.get_certified_operator(ledger, voter))
                .or_else(|| self.signer.records.get_operator(voter))
                .or_else(|| ledger.get_operator(ledger.find_member_id(voter)?))
        };
        let operators: BTreeSet<_> = next_set.voters.iter().map(get_operator).collect();
        // Only the founders' recovery makes a set smaller than the minimum.
        if uncertified.is_empty()
            && operators.len() == next_set.voters.len()
            && next_set.voters.len() >= voter_set.voters.len().clamp(2, MINIMUM_VOTER_COUNT)
        {
            let signature = context.environment.signer.sign(VOTER_SET_DOMAIN, &next_set);
            context.propose(AdmissionCommand::SignVoterSet { voter: context.environment.public_key, signature }.into());
            self.signed_change = Some((toggled, context.now));
        }
        uncertified.into_iter().for_each(|member_id| context.request_certificate(member_id));
    }
}
