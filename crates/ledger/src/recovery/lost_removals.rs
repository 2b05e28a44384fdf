//! Decides between a restart and a removal that its history lacks.
//!
//! A node ignores the removals of the histories that its generation has replaced. Those must then stop, although a removed
//! first voter could also seal a restart that the run has refused. The promise of another operator distinguishes the two.

use serde::{Deserialize, Serialize};

use super::{RestartDocument, extract_generation_number};
use crate::admission::Proposal;
use crate::identity::{PublicKey, Signature, Signer};
use crate::{Ledger, MemberId};

const PROMISE_DOMAIN: &str = "shapeshift restart promise v1";
const MAX_WITNESS_COUNT: usize = 4;

/// A member's signed statement that it has ended its generation for a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestartWitness(PublicKey, Signature);

impl RestartWitness {
    pub fn sign_promise(restart: &Proposal, signer: &Signer) -> Self {
        Self(signer.get_public_key(), signer.sign(PROMISE_DOMAIN, &(restart.run_id, &restart.terms)))
    }

    fn verify_promise(&self, restart: &Proposal) -> bool {
        self.0.verify(PROMISE_DOMAIN, &(restart.run_id, &restart.terms), &self.1)
    }

    /// Returns the signer if it is a vetted member, removed or not, of another operator than the first voter of `restart`.
    fn find_independent_member(&self, ledger: &Ledger, restart: &Proposal) -> Option<MemberId> {
        let voter_id = ledger.find_member_id(restart.get_recovery_voters()?.first()?)?;
        let is_independent = |id: &MemberId| ledger.get_operator(*id) != ledger.get_operator(voter_id);
        ledger.find_member_id(&self.0).filter(|id| ledger.is_quorum_member(*id) && is_independent(id))
    }
}

impl Ledger {
    /// Whether this ledger's generation has replaced, or is a rival of, the one with `generation_id`. A removal of this
    /// ledger's own generation, or of a later one, is always in force.
    pub fn overrides_removals_of(&self, generation_id: u64) -> bool {
        generation_id != self.get_generation_id()
            && extract_generation_number(generation_id) <= self.get_generation_number()
    }

    /// Returns the valid `promises` of the oldest members, whom any other history is most likely to name.
    pub(super) fn select_witnesses(&self, restart: &Proposal, promises: Vec<RestartWitness>) -> Vec<RestartWitness> {
        let add_member_id = |it: RestartWitness| Some((it.find_independent_member(self, restart)?, it));
        let mut promises = Vec::from_iter(promises.into_iter().filter_map(add_member_id));
        promises.sort_by_key(|(member_id, _)| *member_id);
        promises.dedup();
        let witnesses = promises.into_iter().map(|(_, witness)| witness);
        witnesses.filter(|witness| witness.verify_promise(restart)).take(MAX_WITNESS_COUNT).collect()
    }
}

impl RestartDocument {
    /// Whether the restart counts although `ledger` has removed its first voter: another operator has promised it, or it
    /// expires after that removal. The seal's time cannot decide, because the first voter chooses it.
    pub fn overrides_voter_removal(&self, ledger: &Ledger) -> bool {
        let member_id = self.get_first_voter().and_then(|voter| ledger.find_member_id(&voter));
        let removal = member_id.and_then(|member_id| ledger.admission.removals.get(&member_id));
        let mut witnesses = self.seal.iter().flat_map(|seal| &seal.witnesses).take(MAX_WITNESS_COUNT);
        removal.is_some_and(|removal| self.proposal.terms.expires_at > removal.terms.expires_at)
            || witnesses.any(|it| {
                it.find_independent_member(ledger, &self.proposal).is_some() && it.verify_promise(&self.proposal)
            })
    }
}
