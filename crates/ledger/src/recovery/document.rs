//! The proof of a restart, which any node can relay and any member can verify without the new ledger.
//!
//! The founders' signatures alone prove only a request, which the run may have refused. The first voter's seal shows
//! that the generation has begun, and fixes its first ledger.

use serde::{Deserialize, Serialize};

use super::{AcceptedLoss, RestartWitness};
use crate::admission::Proposal;
use crate::committee::Committee;
use crate::identity::{PublicKey, Signature, Signer};
use crate::version::Digest;
use crate::{Genesis, Ledger};

/// Release 0.5.0 has sealed no committee.
const SEAL_DOMAIN: &str = "shapeshift restart seal v1";
const COMMITTEE_SEAL_DOMAIN: &str = "shapeshift restart seal v2";

/// The first voter's signature over the restart and its result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestartSeal {
    /// The state digest of the generation's first ledger, without this seal.
    pub first_digest: Digest,
    /// Of this restart, or of the last one in its history that has accepted a loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_loss: Option<AcceptedLoss>,
    /// The committee of the first ledger. Until the first ratification, it authenticates snapshots as the named voters do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_committee: Option<Committee>,
    /// The promises of a few other operators, which a first voter cannot produce alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<RestartWitness>,
    signature: Signature,
}

impl RestartSeal {
    pub fn new(
        proposal: &Proposal,
        first_digest: Digest,
        accepted_loss: Option<AcceptedLoss>,
        first_committee: Committee,
        witnesses: Vec<RestartWitness>,
        signer: &Signer,
    ) -> Self {
        let content = (proposal.run_id, &proposal.terms, first_digest, &accepted_loss);
        let signature = signer.sign(COMMITTEE_SEAL_DOMAIN, &(content, &first_committee, &witnesses));
        Self { first_digest, accepted_loss, first_committee: Some(first_committee), witnesses, signature }
    }

    /// Whether the first voter of `proposal` has signed this seal.
    fn verify_signature(&self, proposal: &Proposal) -> bool {
        let content = (proposal.run_id, &proposal.terms, self.first_digest, &self.accepted_loss);
        let first_voter = proposal.get_recovery_voters().and_then(<[_]>::first);
        first_voter.is_some_and(|voter| match &self.first_committee {
            Some(committee) => {
                voter.verify(COMMITTEE_SEAL_DOMAIN, &(content, committee, &self.witnesses), &self.signature)
            }
            None => voter.verify(SEAL_DOMAIN, &content, &self.signature),
        })
    }
}

impl Ledger {
    /// Whether the first voter of the last restart has signed `restart_seal`.
    pub fn has_valid_seal(&self) -> bool {
        let restart = self.restart_seal.as_ref().zip(self.admission.find_last_recovery());
        restart.is_some_and(|(seal, proposal)| seal.verify_signature(proposal))
    }

    /// Whether this is the first ledger that `restart_seal` names.
    pub fn is_sealed_state(&self) -> bool {
        let compute_digest = || Self { restart_seal: None, ..self.clone() }.compute_state_digest();
        self.get_generation_number() > 0
            && self.restart_seal.as_ref().is_some_and(|seal| seal.first_digest == compute_digest())
    }
}

/// A restart with the signatures that authorize it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestartDocument {
    /// The replacements of founders, whose new keys may have signed `proposal`.
    pub founder_changes: Vec<Proposal>,
    pub proposal: Proposal,
    /// `None` while the first voter prepares the restart.
    pub seal: Option<RestartSeal>,
}

impl RestartDocument {
    /// Returns the unsealed document of a restart that the founders of `ledger` have signed.
    pub fn from_proposal(ledger: &Ledger, proposal: Proposal) -> Self {
        Self { founder_changes: ledger.amendments.founder_changes.clone(), proposal, seal: None }
    }

    /// Returns the document that has begun the generation of `ledger`. Releases up to 0.4.0 have sealed none.
    pub fn from_ledger(ledger: &Ledger) -> Option<Self> {
        let seal = Some(ledger.restart_seal.clone()?);
        Some(Self { seal, ..Self::from_proposal(ledger, ledger.admission.find_last_recovery()?.clone()) })
    }

    /// Returns 0 if `proposal` is no restart.
    pub fn get_generation_number(&self) -> u64 {
        self.proposal.get_recovery_generation().unwrap_or(0)
    }

    pub fn get_first_voter(&self) -> Option<PublicKey> {
        self.proposal.get_recovery_voters()?.first().copied()
    }

    /// Whether both documents begin the same history. They may carry different sets of signatures.
    pub fn is_same_restart(&self, other: &Self) -> bool {
        let [digest, other_digest] = [self, other].map(|it| it.seal.as_ref().map(|seal| seal.first_digest));
        self.proposal.terms == other.proposal.terms && digest == other_digest
    }

    /// Whether `ledger` has removed the first voter, whose seal it therefore does not trust.
    pub fn has_removed_voter(&self, ledger: &Ledger) -> bool {
        let member_id = self.get_first_voter().and_then(|voter| ledger.find_member_id(&voter));
        member_id.is_some_and(|member_id| ledger.admission.is_removed(member_id))
    }

    /// Whether the founders have signed a restart whose first voter `ledger` has not removed.
    pub fn verify_proposal(&self, ledger: &Ledger) -> bool {
        !self.has_removed_voter(ledger) && self.verify_founders(ledger)
    }

    /// Whether the present founders of `ledger`, or their successors, have signed the restart.
    fn verify_founders(&self, ledger: &Ledger) -> bool {
        // A restart that has given up a replacement needs the present founders of `ledger`.
        let later_changes =
            self.founder_changes.strip_prefix(&ledger.amendments.founder_changes[..]).unwrap_or_default();
        self.get_first_voter().is_some()
            && self.proposal.run_id == ledger.get_run_id()
            && apply_founder_changes(&ledger.genesis, later_changes).is_some_and(|genesis| {
                let mut founder_sets = genesis.list_founder_sets().take(later_changes.len() + 1);
                founder_sets.any(|founders| self.proposal.verify_signatures(founders).is_ok())
            })
    }

    fn has_valid_seal(&self) -> bool {
        self.seal.as_ref().is_some_and(|seal| seal.verify_signature(&self.proposal))
    }

    /// Whether the founders have signed the restart, and its first voter, which may be removed, has sealed it.
    pub fn verify_seal(&self, ledger: &Ledger) -> bool {
        self.has_valid_seal() && self.verify_founders(ledger)
    }

    /// Whether the restart is sealed, and is authorized only by founders that `ledger` has replaced.
    pub fn needs_replaced_founder(&self, ledger: &Ledger) -> bool {
        !self.verify_founders(ledger)
            && self.has_valid_seal()
            && ledger.genesis.verify_with_any_founders(|genesis| self.proposal.verify_signatures(genesis)).is_ok()
    }
}

impl Ledger {
    /// Whether the founders have signed `founder_changes`, which another history has executed, and they replace a founder
    /// without whom this ledger's generation is not authorized.
    pub fn is_restart_revoked_by(&self, founder_changes: &[Proposal]) -> bool {
        let original = self.genesis.list_founder_sets().last().filter(|_| !founder_changes.is_empty());
        let genesis = original.and_then(|original| apply_founder_changes(original, founder_changes));
        self.admission.find_last_recovery().zip(genesis).is_some_and(|(proposal, genesis)| {
            proposal.verify_signatures(&genesis).is_err()
                && genesis.verify_with_any_founders(|founders| proposal.verify_signatures(founders)).is_ok()
        })
    }
}

fn apply_founder_changes(genesis: &Genesis, changes: &[Proposal]) -> Option<Genesis> {
    changes.iter().try_fold(genesis.clone(), |genesis, change| genesis.apply_founder_change(change).ok())
}
