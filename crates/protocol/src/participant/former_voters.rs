//! How the two sides of a healed partition find each other, if the founders have recovered on one of them.
//!
//! The sides evict each other, so no other message crosses. The earlier generation must end, and two recoveries of one
//! generation are a fork. Each side may have admitted members that the other's ledger does not name. Those exchange a
//! [`RecoveryProof`], because a ledger goes only to its own members.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Participant;
use crate::context::{Context, Environment};
use crate::feature::Feature;
use crate::identity::PublicKey;
use crate::io::ExitReason;
use crate::ledger::admission::RecoveryProof;
use crate::message::{AdmissionMessage, FeedMessage, Message};

const REQUEST_INTERVAL: Duration = Duration::from_secs(5);
const MAX_COORDINATOR_REQUEST_COUNT: usize = 16;
/// All members of a run can lose their coordinator at once.
const MAX_MEMBER_REQUEST_COUNT: usize = 2;

/// Sends this node's proof to `peer`, if it has one.
pub(super) fn send_recovery_proof(context: &mut Context, peer: PublicKey) {
    let ledger = context.ledger;
    let is_member = ledger.find_member_id(&peer).is_some();
    // Any other peer ends its generation without seeing the ledger, so it could not defer an unconfirmed recovery.
    if ledger.is_active(Feature::LongRunRules)
        && (is_member || !ledger.has_unconfirmed_recovery())
        && let Some(proof) = RecoveryProof::new(ledger, &context.environment.public_key)
    {
        let proof = Box::new(proof);
        context.environment.send_public_message(peer, AdmissionMessage::RecoveryProof { proof, is_member });
    }
}

impl Participant {
    /// Asks members of stage 0 for their generation. The coordinator asks inactive ones, and a member without a
    /// coordinator any.
    pub(super) fn poll_former_voters(&mut self, environment: &mut Environment) {
        let context = &mut self.process.get_context(environment);
        let Context { ledger, now, member_id: own_id, .. } = *context;
        // A fork stops the heartbeats that would show the loss of contact.
        let lacks_coordinator =
            self.fork.is_some() || now - self.contact_time >= REQUEST_INTERVAL + 2 * context.environment.timeout_margin;
        let is_coordinator = self.coordinator.is_some();
        if !(is_coordinator || lacks_coordinator) || now - self.former_voter_request_time < REQUEST_INTERVAL {
            return;
        }
        self.former_voter_request_time = now;
        let candidates = ledger.members.iter().filter(|(id, member)| {
            member.stage_index == 0
                && **id != own_id
                && !ledger.admission.is_removed(**id)
                && (lacks_coordinator || !ledger.admission.is_active(**id))
        });
        let max_count = if is_coordinator { MAX_COORDINATOR_REQUEST_COUNT } else { MAX_MEMBER_REQUEST_COUNT };
        for (member_id, member) in candidates.choose_multiple(&mut context.environment.rng, max_count) {
            context.send(*member_id, AdmissionMessage::LedgerIndexRequest.into());
            if is_coordinator && ledger.get_generation_number() > 0 {
                context.send(*member_id, Message::Feed(FeedMessage::LineageRequest));
                send_recovery_proof(context, member.public_key);
            }
        }
    }

    /// `is_member` says whether the ledger of `peer` names this node.
    pub(super) fn handle_recovery_proof(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        proof: &RecoveryProof,
        is_member: bool,
    ) {
        let context = &mut self.process.get_context(environment);
        let ledger = context.ledger;
        let is_superseded = proof.supersedes_ledger(ledger);
        if is_member {
            // The answers to a known peer's requests already lead to its ledger.
            if ledger.find_member_id(&peer).is_none()
                && (is_superseded || (self.fork.is_none() && proof.conflicts_with(ledger)))
                && proof.verify_sender(ledger, &peer)
            {
                self.request_ledger(environment, peer);
            }
        } else if is_superseded && proof.verify_sender(ledger, &peer) {
            // The promise keeps a restart from resuming the generation. The first proof after its sync ends the process.
            if self.admission.end_generation(context) {
                self.request_exit(environment, ExitReason::AdmissionLost);
            }
        }
    }
}
