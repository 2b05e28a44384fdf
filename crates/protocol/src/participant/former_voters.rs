//! How the two sides of a healed partition find each other, if the founders have recovered on one of them.
//!
//! The sides evict each other, so no other message crosses. The earlier generation must end, and two recoveries of one
//! generation are a fork. Each side may have admitted members that the other's ledger does not name. Those exchange a
//! [`RecoveryProof`], because a ledger goes only to its own members.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Participant;
use crate::context::{Context, Environment};
use crate::identity::PublicKey;
use crate::io::ExitReason;
use crate::ledger::admission::{RecoveryProof, get_majority_size};
use crate::ledger::{Ledger, MemberId};
use crate::message::{AdmissionMessage, FeedMessage, Message};

const REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// Well below the time for which a first voter without a ledger delays the formation of a run.
const FIRST_VOTER_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COORDINATOR_REQUEST_COUNT: usize = 16;
/// All members of a run can lose their coordinator at once.
const MAX_MEMBER_REQUEST_COUNT: usize = 2;

/// What follows from the proofs of a later generation that does not name this node.
#[derive(Default)]
pub(super) struct AdmissionLoss {
    /// Otherwise this node's own side may have begun a generation that names it, and the founders may choose that one.
    is_final: bool,
    /// The voters that have still reported this node's generation after the first proof.
    remaining_voters: BTreeSet<MemberId>,
}

impl AdmissionLoss {
    pub fn record_index(&mut self, ledger: &Ledger, peer: &PublicKey, index: u64) {
        let voter = ledger.find_member_id(peer).filter(|id| ledger.is_voter(*id));
        self.remaining_voters.extend(voter.filter(|_| ledger.compare_generation(index).is_eq()));
        self.is_final |= self.remaining_voters.len() >= get_majority_size(ledger.get_voter_ids().count());
    }
}

pub(super) const ADMISSION_LOSS_WAIT_REASON: &str = "a recovery has continued a history that lacks this admission; \
    unless the founders have also recovered a history that has it, join with a new key and invitation";

/// Sends this node's proof to `peer`, if it has one.
pub(super) fn send_recovery_proof(context: &mut Context, peer: PublicKey) {
    let ledger = context.ledger;
    let is_member = ledger.find_member_id(&peer).is_some();
    // Any other peer ends its generation without seeing the ledger, so it could not defer the recovery.
    let can_continue = || {
        let has_holders = ledger.replicas.iter().all(|replicas| replicas.iter().any(|id| ledger.is_live(*id)));
        !ledger.has_unconfirmed_recovery() && context.is_registered() && (has_holders || ledger.saved.is_none())
    };
    if (is_member || can_continue())
        && let Some(proof) = RecoveryProof::new(ledger, &context.environment.public_key)
    {
        let proof = Box::new(proof);
        context.environment.send_public_message(peer, AdmissionMessage::RecoveryProof { proof, is_member });
    }
}

impl Participant {
    /// Makes the coordinator contact the first voters that have left. One that returns without any files cannot tell
    /// that from its first start, and would help to form the run a second time.
    pub(super) fn poll_first_voters(&mut self, environment: &mut Environment) {
        if self.coordinator.is_none() || environment.now - self.first_voter_request_time < FIRST_VOTER_REQUEST_INTERVAL
        {
            return;
        }
        self.first_voter_request_time = environment.now;
        let ledger = self.process.feed.get_ledger();
        for voter in ledger.genesis.get_voter_keys() {
            if ledger.find_member_id(&voter).is_some_and(|id| !ledger.admission.is_active(id)) {
                environment.send_public_message(voter, AdmissionMessage::LedgerIndexRequest);
            }
        }
    }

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
            let has_coordinator = self.group.has_coordinator_contact(context.now)
                && !self.admission.is_generation_suspended(ledger, context.now);
            let is_sender_live = ledger.find_member_id(&peer).is_some_and(|id| ledger.is_live(id));
            let loss = self.admission_loss.get_or_insert_default();
            loss.is_final |= has_coordinator || is_sender_live || self.fork.is_some();
            // The promise keeps a restart from resuming the generation. The first proof after its sync ends the process.
            if self.admission.end_generation(context) && loss.is_final {
                self.request_exit(environment, ExitReason::AdmissionLost);
            }
        }
    }
}
