//! The check in every node's send path: state, tensors and seeds go only to a peer whose certificate names a stage
//! that may have them.
//!
//! The ledger is not enough for this, because a Byzantine coordinator writes the ledger. It can only withhold: a peer
//! must also be active there. A certificate is fetched and verified once per peer; until then messages are held.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::identity::PublicKey;
use crate::ledger::admission::{Certificate, CertificateError, CertificateVerifier};
use crate::ledger::{Ledger, MemberId};
use crate::message::{AdmissionMessage, Audience, Message};

const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Held messages are dropped after this long, like any that the network loses.
const HOLD_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HELD_BYTES: usize = 64 << 20;

impl Audience {
    fn includes_stage(self, own_stage: usize, peer_stage: usize, stage_count: usize) -> bool {
        match self {
            Self::OwnStage => peer_stage == own_stage,
            Self::NextStage => peer_stage == own_stage + 1,
            Self::PreviousStage => peer_stage + 1 == own_stage,
            Self::LastStage => own_stage == 0 && peer_stage + 1 == stage_count,
            Self::FirstStage => peer_stage == 0 && own_stage + 1 == stage_count,
            Self::Boundary(index) => [own_stage, peer_stage].iter().all(|stage| [*stage, stage + 1].contains(&index)),
        }
    }
}

struct HeldMessage {
    recipient: MemberId,
    message: Message,
    byte_count: usize,
    hold_time: Instant,
}

struct CertificateRequest {
    send_time: Instant,
    deadline: Instant,
}

#[derive(Default)]
pub(crate) struct Gate {
    verifier: Option<CertificateVerifier>,
    /// The certified stage and operator of each verified identity, this node's own included.
    assignments: BTreeMap<PublicKey, (usize, PublicKey)>,
    own_certificate: Option<Certificate>,
    requests: BTreeMap<MemberId, CertificateRequest>,
    held_messages: VecDeque<HeldMessage>,
    held_byte_count: usize,
}

impl Gate {
    /// Returns the stage that a certificate, or the genesis, assigns to `identity`.
    pub fn get_certified_stage(&self, ledger: &Ledger, identity: &PublicKey) -> Option<usize> {
        self.get_assignment(ledger, identity).map(|(stage_index, _)| stage_index)
    }

    pub fn get_certified_operator(&self, ledger: &Ledger, identity: &PublicKey) -> Option<PublicKey> {
        self.get_assignment(ledger, identity).map(|(_, operator)| operator)
    }

    fn get_assignment(&self, ledger: &Ledger, identity: &PublicKey) -> Option<(usize, PublicKey)> {
        let is_genesis_voter = ledger.genesis.voters.iter().any(|voter| voter.public_key == *identity);
        if is_genesis_voter { Some((0, *identity)) } else { self.assignments.get(identity).copied() }
    }

    pub fn get_own_certificate(&self) -> Option<&Certificate> {
        self.own_certificate.as_ref()
    }

    pub fn get_verifier(&mut self, ledger: &Ledger) -> &mut CertificateVerifier {
        self.verifier.get_or_insert_with(|| CertificateVerifier::new(&ledger.genesis))
    }

    /// Whether `signer` may endorse `snapshot`, a ledger of this run, to a node whose own ledger is `current`.
    pub fn verify_snapshot_signer(
        &mut self,
        current: Option<&Ledger>,
        snapshot: &Ledger,
        signer: PublicKey,
        certificate: Option<&Certificate>,
    ) -> bool {
        if let Some(current) = current {
            let member_id = current.find_member_id(&signer);
            if member_id.is_some_and(|member_id| current.is_voter(member_id)) {
                return true;
            }
            // The founders have signed both recoveries. A conflicting ledger only stops this node.
            let is_rival =
                snapshot.admission.has_rival_recovery(&current.admission) && snapshot.conflicts_with(current);
            // A former voter could otherwise present the chain as it was when it voted.
            if member_id.is_some_and(|member_id| current.admission.is_removed(member_id))
                || snapshot.relies_on_replaced_founders(current)
                || !(snapshot.admission.supersedes_voter_chain(&current.admission) || is_rival)
            {
                return false;
            }
        }
        let verifier = self.get_verifier(snapshot);
        let last_set = verifier.chain.verify_set(snapshot, snapshot.admission.voter_set_changes.len());
        if last_set.is_some_and(|voter_set| voter_set.contains(&signer)) {
            return true;
        }
        // While a run forms, the chain lags behind the replica set of stage 0.
        let certificate = certificate.filter(|_| current.is_none_or(|current| current.next_epoch == 0));
        certificate.is_some_and(|certificate| {
            certificate.stage_index == 0 && verifier.verify(snapshot, signer, certificate).is_ok()
        })
    }
}

impl Context<'_> {
    /// Sends `message` if `recipient` is certified for `audience`, or holds it until that is known.
    pub(super) fn send_restricted(&mut self, recipient: MemberId, audience: Audience, message: Message) {
        let ledger = self.ledger;
        let Some(member) = ledger.members.get(&recipient).filter(|_| ledger.admission.is_active(recipient)) else {
            return;
        };
        let gate = &mut self.environment.gate;
        let own_stage = gate.get_certified_stage(ledger, &self.environment.outbox.public_key);
        match own_stage.zip(gate.get_certified_stage(ledger, &member.public_key)) {
            Some((own_stage, peer_stage))
                if audience.includes_stage(own_stage, peer_stage, ledger.get_stage_count()) =>
            {
                self.environment.outbox.enqueue_message(member.public_key, message);
            }
            Some((own_stage, peer_stage)) => self.reject_message(
                recipient,
                format_args!(
                    "stage {own_stage} may not send data for {audience:?} to a member certified for stage {peer_stage}"
                ),
            ),
            None => {
                let byte_count =
                    postcard::experimental::serialized_size(&message).unwrap_or(0) + size_of::<HeldMessage>();
                if gate.held_byte_count + byte_count <= MAX_HELD_BYTES {
                    gate.held_byte_count += byte_count;
                    gate.held_messages.push_back(HeldMessage { recipient, message, byte_count, hold_time: self.now });
                }
                self.request_certificate(recipient);
            }
        }
    }

    /// Fetches a peer's certificate unless it is verified, so that the first message to that peer need not wait.
    pub(crate) fn request_certificate(&mut self, member_id: MemberId) {
        let Some(member) = self.ledger.members.get(&member_id) else { return };
        let gate = &mut self.environment.gate;
        if member_id == self.member_id || gate.get_certified_stage(self.ledger, &member.public_key).is_some() {
            return;
        }
        let deadline = self.now + HOLD_TIMEOUT;
        if let Some(request) = gate.requests.get_mut(&member_id) {
            request.deadline = deadline;
        } else {
            gate.requests.insert(member_id, CertificateRequest { send_time: self.now, deadline });
            self.send(member_id, AdmissionMessage::CertificateRequest.into());
        }
    }

    /// Verifies the certificate of a peer or of this node, and sends the messages that waited for it.
    pub fn accept_certificate(
        &mut self,
        member_id: MemberId,
        certificate: &Certificate,
    ) -> Result<(), CertificateError> {
        let (ledger, gate) = (self.ledger, &mut self.environment.gate);
        let Some(identity) = ledger.members.get(&member_id).map(|member| member.public_key) else { return Ok(()) };
        let is_own = member_id == self.member_id;
        if !is_own && !gate.requests.contains_key(&member_id) {
            return Ok(());
        }
        gate.get_verifier(ledger).verify(ledger, identity, certificate)?;
        if is_own {
            gate.own_certificate = Some(certificate.clone());
        }
        let operator = certificate.redemption.terms.get_operator(identity);
        gate.assignments.entry(identity).or_insert((certificate.stage_index, operator));
        gate.requests.remove(&member_id);
        if gate.get_certified_stage(ledger, &self.environment.outbox.public_key).is_none() {
            return Ok(());
        }
        let held_messages = std::mem::take(&mut gate.held_messages);
        let is_released = |held: &HeldMessage| {
            let recipient = ledger.members.get(&held.recipient);
            recipient.is_none_or(|member| gate.get_certified_stage(ledger, &member.public_key).is_some())
        };
        let (released, retained): (VecDeque<_>, _) = held_messages.into_iter().partition(is_released);
        gate.held_messages = retained;
        gate.held_byte_count -= released.iter().map(|held| held.byte_count).sum::<usize>();
        released.into_iter().for_each(|held| self.send(held.recipient, held.message));
        Ok(())
    }

    /// Repeats unanswered certificate requests and drops what has waited too long.
    pub fn retry_certificate_requests(&mut self) {
        let (gate, now, margin) = (&mut self.environment.gate, self.now, self.environment.timeout_margin);
        while let Some(expired) = gate.held_messages.pop_front_if(|held| now - held.hold_time >= HOLD_TIMEOUT + margin)
        {
            gate.held_byte_count -= expired.byte_count;
        }
        gate.requests.retain(|_, request| now < request.deadline + margin);
        let mut recipients = Vec::new();
        for (member_id, request) in
            gate.requests.iter_mut().filter(|(_, request)| now - request.send_time >= REQUEST_INTERVAL + margin)
        {
            request.send_time = now;
            recipients.push(*member_id);
        }
        recipients.into_iter().for_each(|member_id| self.send(member_id, AdmissionMessage::CertificateRequest.into()));
    }
}
