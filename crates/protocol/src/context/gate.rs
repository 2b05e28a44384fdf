//! The check in every node's send path: state, tensors and seeds go only to a peer whose certificate names a stage
//! that may have them.
//!
//! A commit is not enough for this, because it tolerates few faulty validators. The peer must be active in the ledger,
//! more than two thirds of the validators must have ratified its stage, and it must show its invitation. Its certificate
//! is fetched and verified once; until then messages are held.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::identity::PublicKey;
use crate::ledger::admission::{Certificate, CertificateError};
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
    /// The certified stage of each verified identity. It outlasts a change of the history.
    stages: BTreeMap<PublicKey, usize>,
    requests: BTreeMap<MemberId, CertificateRequest>,
    held_messages: VecDeque<HeldMessage>,
    held_byte_count: usize,
}

impl Gate {
    /// Returns the stage that a certificate, or the genesis, assigns to `identity`.
    pub fn get_certified_stage(&self, ledger: &Ledger, identity: &PublicKey) -> Option<usize> {
        let is_genesis_voter = ledger.genesis.voters.iter().any(|voter| voter.public_key == *identity);
        if is_genesis_voter { Some(0) } else { self.stages.get(identity).copied() }
    }
}

impl Context<'_> {
    /// Sends `message` if `recipient` is certified for `audience`, or holds it until that is known.
    pub(super) fn send_restricted(&mut self, recipient: MemberId, audience: Audience, message: Message) {
        let ledger = self.ledger;
        let Some(member) = ledger.members.get(&recipient).filter(|_| ledger.has_stage_access(recipient)) else {
            return;
        };
        let gate = &mut self.environment.gate;
        let own_stage = self.stage_index;
        match gate.get_certified_stage(ledger, &member.public_key) {
            Some(peer_stage) if audience.includes_stage(own_stage, peer_stage, ledger.get_stage_count()) => {
                self.environment.outbox.enqueue_message(member.public_key, message);
            }
            Some(peer_stage) => self.reject_message(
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

    /// Verifies the certificate of a peer, and sends the messages that waited for it.
    pub fn accept_certificate(
        &mut self,
        member_id: MemberId,
        certificate: &Certificate,
    ) -> Result<(), CertificateError> {
        let (ledger, gate) = (self.ledger, &mut self.environment.gate);
        let Some(identity) = ledger.members.get(&member_id).map(|member| member.public_key) else { return Ok(()) };
        if !gate.requests.contains_key(&member_id) {
            return Ok(());
        }
        ledger.verify_certificate(member_id, certificate)?;
        gate.stages.entry(identity).or_insert(certificate.stage_index);
        gate.requests.remove(&member_id);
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
