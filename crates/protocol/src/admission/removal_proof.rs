//! Proves to a removed identity that it was removed, although it no longer receives the ledger.
//!
//! The proof is the removal, preceded by the replacements of founders, whose new keys may have signed it.

use crate::context::Context;
use crate::genesis::Genesis;
use crate::identity::PublicKey;
use crate::ledger::admission::{InvitationTerms, Proposal};
use crate::message::AdmissionMessage;

pub(super) fn send_removal_proof(context: &mut Context, peer: PublicKey, removal: &Proposal) {
    let generation_id = context.ledger.get_generation_id();
    let accepted_loss = context.ledger.restart_seal.as_ref().and_then(|seal| seal.accepted_loss.as_ref());
    for proposal in context.ledger.amendments.founder_changes.iter().chain([removal]) {
        let (proposal, accepted_loss) = (Box::new(proposal.clone()), accepted_loss.cloned().map(Box::new));
        let message = AdmissionMessage::Removed { proposal, generation_id, accepted_loss };
        context.environment.send_public_message(peer, message);
    }
}

#[derive(Default)]
pub(super) struct RemovalVerifier {
    /// The genesis after the replacements of founders that only proofs have shown to this node.
    later_genesis: Option<Genesis>,
}

impl RemovalVerifier {
    /// Returns whether `proposal` completes the proof that `identity` is removed. `genesis` has the founders of this
    /// node's own ledger, and no earlier founder's signature counts.
    pub fn verify_proposal(
        &mut self,
        genesis: &Genesis,
        proposal: &Proposal,
        identity: PublicKey,
        terms: Option<InvitationTerms>,
    ) -> bool {
        let known_count = genesis.list_founder_sets().count();
        self.later_genesis.take_if(|later| later.list_founder_sets().all(|set| set.founders != genesis.founders));
        let newest = self.later_genesis.as_ref().unwrap_or(genesis);
        if let Ok(next) = newest.apply_founder_change(proposal) {
            self.later_genesis = Some(next);
            return false;
        }
        let later_count = newest.list_founder_sets().count().saturating_sub(known_count);
        newest.list_founder_sets().take(later_count + 1).any(|set| proposal.proves_removal(set, identity, terms))
    }
}
