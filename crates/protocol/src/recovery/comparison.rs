//! What a node concludes from a peer's handshake: that it must follow a restart, or that the two have different histories.

use super::reports::{exceeds_fault_tolerance, is_vetted_member};
use super::{HaltedPeer, RecoveryOutcome, RecoveryRole};
use crate::context::Context;
use crate::identity::PublicKey;
use crate::ledger::Ledger;
use crate::ledger::recovery::{Ancestry, RestartDocument};
use crate::message::{Handshake, RecoveryMessage};

impl RecoveryRole {
    /// Returns `None` before the generation's first ledger is durable: a crash could seal another.
    fn create_handshake(&self, context: &Context, peer: &PublicKey, is_reply: bool) -> Option<Handshake> {
        let ledger = context.ledger;
        ledger.compare_generation(context.environment.ledger_log.durable_index).is_eq().then(|| Handshake {
            documents: self.suspension.get_documents().to_vec(),
            ledger: ledger.compute_id(),
            is_member: ledger.find_member_id(peer).is_some(),
            has_saved: ledger.has_saved_in_generation(),
            exceeds_accepted_loss: self.exceeds_accepted_loss,
            has_conflict: false,
            revoking_changes: self.suspension.get_revoking_changes(ledger).to_vec(),
            is_reply,
        })
    }

    /// Returns whether it has sent one.
    pub(super) fn send_handshake(&self, context: &mut Context, peer: PublicKey) -> bool {
        let message = self.create_handshake(context, &peer, false).map(|it| RecoveryMessage::Handshake(Box::new(it)));
        message.map(|message| context.environment.send_public_message(peer, message)).is_some()
    }

    /// Ends every generation before that of the authentic `document`.
    pub(super) fn insert_document(&mut self, context: &mut Context, document: &RestartDocument) {
        if self.suspension.is_new_document(document) {
            self.suspension.follow_document(context, document.clone());
            self.handshakes.handle_new_document();
        }
    }

    pub(super) fn handle_handshake(
        &mut self,
        context: &mut Context,
        peer: PublicKey,
        handshake: &Handshake,
    ) -> Option<RecoveryOutcome> {
        let (ledger, index) = (context.ledger, handshake.ledger.index);
        let is_removed = ledger.find_member_id(&peer).is_some_and(|id| ledger.admission.is_removed(id));
        let is_vetted = !is_removed && is_vetted_member(ledger, &peer);
        let mut has_revoked_document = false;
        for document in handshake.documents.iter().take(2) {
            if document.get_generation_number() < ledger.get_generation_number().max(1)
                || !self.suspension.is_new_document(document)
            {
                continue;
            }
            // A removed first voter could seal a refused proposal, so a vetted member must have accepted its document,
            // or the document itself must show that it is in force.
            if document.verify_seal(ledger)
                && (is_vetted || !document.has_removed_voter(ledger) || document.overrides_voter_removal(ledger))
            {
                self.insert_document(context, document);
            } else {
                has_revoked_document |= document.needs_replaced_founder(ledger);
            }
        }
        if is_removed {
            return None;
        }
        let is_comparable = ledger.compare_generation(index).is_eq() && !ledger.awaits_upgrade();
        let has_conflict =
            is_comparable && index <= ledger.index && ledger.compare_history(&handshake.ledger) == Ancestry::Conflict;
        if is_vetted {
            self.record_rival_claims(context, peer, handshake, has_conflict);
        }
        let is_unknown_to_peer = |own: &RestartDocument| !handshake.documents.iter().any(|it| it.is_same_restart(own));
        // Only the longer of two histories can recognize the other's last entry.
        let requires_reply = ledger.compare_generation(index).is_gt()
            || (is_comparable && index > ledger.index)
            || has_revoked_document
            || self.suspension.get_documents().iter().any(is_unknown_to_peer);
        if ((requires_reply && !handshake.is_reply) || (has_conflict && !handshake.has_conflict))
            && let Some(mut reply) = self.create_handshake(context, &peer, true)
        {
            reply.has_conflict = has_conflict;
            if has_revoked_document {
                reply.revoking_changes.clone_from(&ledger.amendments.founder_changes);
            }
            context.environment.send_public_message(peer, RecoveryMessage::Handshake(Box::new(reply)));
        }
        if self.suspension.has_conflicting_documents() {
            return None;
        }
        if is_comparable && handshake.is_member && (has_conflict || handshake.has_conflict) {
            return Some(RecoveryOutcome::RequestForkProof { peer });
        }
        self.follow_later_ledger(ledger, peer, handshake)
    }

    /// `peer` is a vetted member.
    fn record_rival_claims(
        &mut self,
        context: &mut Context,
        peer: PublicKey,
        handshake: &Handshake,
        has_conflict: bool,
    ) {
        let ledger = context.ledger;
        let refused = handshake.documents.first().filter(|_| handshake.exceeds_accepted_loss);
        let has_refused = refused.is_some_and(|it| it.get_generation_number() == ledger.get_generation_number());
        if has_refused || has_conflict || handshake.has_conflict {
            let generation_number = ledger.get_generation_number();
            self.halted_peers.insert(peer, HaltedPeer { generation_number, has_refused, time: context.now });
        }
        // The other history cannot follow this one without returning a replaced key's authority, so this one stops.
        // The founders' signatures do not show that a replacement has taken effect anywhere.
        if ledger.is_restart_revoked_by(&handshake.revoking_changes) {
            self.revoking_peers.insert(peer);
            if exceeds_fault_tolerance(ledger, &self.revoking_peers) {
                self.suspension.revoke_generation(context, &handshake.revoking_changes);
            }
        }
    }

    fn follow_later_ledger(
        &mut self,
        ledger: &Ledger,
        peer: PublicKey,
        handshake: &Handshake,
    ) -> Option<RecoveryOutcome> {
        let index = handshake.ledger.index;
        // A run that has not formed may be a second one of first voters that have lost all their files.
        let may_be_second_run = ledger.saved.is_none() && index > 0 && ledger.find_member_id(&peer).is_none();
        if !(ledger.compare_generation(index).is_lt() || may_be_second_run) {
            return None;
        }
        // Any peer can relay a document, but `is_member` and `has_saved` are not signed.
        let is_trusted = |document: &&RestartDocument| {
            document.get_generation_number() == Ledger::find_generation_number(index)
                && (is_vetted_member(ledger, &peer)
                    || document.proposal.get_recovery_voters().is_some_and(|voters| voters.contains(&peer)))
        };
        let document = self.suspension.get_documents().first().filter(is_trusted);
        if let Some(document) = document {
            self.excluding_generation = if handshake.is_member { 0 } else { document.get_generation_number() };
        }
        if handshake.is_member {
            return Some(RecoveryOutcome::RequestLedger { peer, index });
        }
        (document.is_some() && handshake.has_saved && self.suspension.is_promise_durable())
            .then_some(RecoveryOutcome::AdmissionLost)
    }
}
