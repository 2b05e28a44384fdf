//! The proof of a restart, which any node can relay and any member can verify without the new ledger.
//!
//! The founders' signatures alone prove only a request, which the run may have refused. The first voter's seal shows
//! that the generation has begun, and fixes its first ledger.

use serde::{Deserialize, Serialize};

use super::{AcceptedLoss, RestartWitness};
use crate::admission::{Proposal, SignatureSet};
use crate::committee::{Committee, list_keys};
use crate::identity::{PublicKey, Signature, Signer};
use crate::version::Digest;
use crate::{Genesis, Ledger};

/// Release 0.5.0 has sealed no committee.
const SEAL_DOMAIN: &str = "shapeshift restart seal v1";
const COMMITTEE_SEAL_DOMAIN: &str = "shapeshift restart seal v2";
const COUNTERSIGNATURE_DOMAIN: &str = "shapeshift restart countersignature v1";

/// The first voter's signature over the restart and its result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestartSeal {
    /// The state digest of the generation's first ledger, without this seal.
    pub first_digest: Digest,
    /// Of this restart, or of the last one in its history that has accepted a loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub accepted_loss: Option<AcceptedLoss>,
    /// The committee of the first ledger. It signs the generation's first ratification.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_committee: Option<Committee>,
    /// The promises of a few other operators, which a first voter cannot produce alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<RestartWitness>,
    /// By the validators of [`Proposal::get_verifying_committee`] that have computed the same first ledger.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    countersignatures: SignatureSet,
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
        let (first_committee, countersignatures) = (Some(first_committee), SignatureSet::default());
        let content = (proposal.run_id, &proposal.terms, first_digest, &accepted_loss, &first_committee);
        let signature = signer.sign(COMMITTEE_SEAL_DOMAIN, &(content, &witnesses, &countersignatures));
        Self { first_digest, accepted_loss, first_committee, witnesses, countersignatures, signature }
    }

    /// Returns the part that follows from the restart's base.
    fn get_content<'a>(&'a self, proposal: &'a Proposal) -> impl Serialize + 'a {
        (proposal.run_id, &proposal.terms, self.first_digest, &self.accepted_loss, &self.first_committee)
    }

    /// States that `signer` has computed this seal's first ledger from a base that has every committed entry.
    pub fn create_countersignature(&self, proposal: &Proposal, signer: &Signer) -> Signature {
        signer.sign(COUNTERSIGNATURE_DOMAIN, &self.get_content(proposal))
    }

    /// Adds the `signature` of `validator` if it is valid, and signs the seal again as `first_voter`. Returns whether it has.
    pub fn add_countersignature(
        &mut self,
        proposal: &Proposal,
        (validator, signature): (PublicKey, Signature),
        first_voter: &Signer,
    ) -> bool {
        let validators = Vec::from_iter(proposal.get_verifying_committee().into_iter().flat_map(list_keys));
        let is_added = validator.verify(COUNTERSIGNATURE_DOMAIN, &self.get_content(proposal), &signature)
            && self.countersignatures.insert(&validators, validator, signature);
        if is_added {
            let (witnesses, set) = (&self.witnesses, &self.countersignatures);
            let signature = first_voter.sign(COMMITTEE_SEAL_DOMAIN, &(self.get_content(proposal), witnesses, set));
            self.signature = signature;
        }
        is_added
    }

    /// Whether more validators have countersigned than may lie, if `proposal` requires that.
    pub fn is_countersigned(&self, proposal: &Proposal) -> bool {
        proposal.get_verifying_committee().is_none_or(|committee| {
            let (validators, count) = (Vec::from_iter(list_keys(committee)), committee.get_fault_tolerance() + 1);
            self.countersignatures
                .verify(&validators, count, COUNTERSIGNATURE_DOMAIN, &self.get_content(proposal))
                .is_ok()
        })
    }

    /// Whether this seal has the signature of the first voter of `proposal`, and the required countersignatures.
    fn verify_signature(&self, proposal: &Proposal) -> bool {
        let first_voter = proposal.get_recovery_voters().and_then(<[_]>::first);
        let is_signed = first_voter.is_some_and(|voter| {
            if self.first_committee.is_some() {
                let content = (self.get_content(proposal), &self.witnesses, &self.countersignatures);
                return voter.verify(COMMITTEE_SEAL_DOMAIN, &content, &self.signature);
            }
            let content = (proposal.run_id, &proposal.terms, self.first_digest, &self.accepted_loss);
            voter.verify(SEAL_DOMAIN, &content, &self.signature)
        });
        is_signed && self.is_countersigned(proposal)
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
