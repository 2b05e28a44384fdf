//! Assignment certificates: the proof, independent of the ledger, that an identity belongs to one stage.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::invitation::{InvitationError, InvitationTerms, Redemption};
use super::signatures::{QuorumError, SignatureSet};
use super::voter_chain::VerifiedVoterChain;
use crate::Ledger;
use crate::genesis::Genesis;
use crate::identity::{PublicKey, compute_digest};
use crate::merkle::compute_root;

pub const BATCH_DOMAIN: &str = "shapeshift assignment batch v1";
const MAX_CACHED_BATCH_COUNT: usize = 1024;

/// The statement that `identity`, admitted by the invitation with `terms`, holds `stage_index` for life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub identity: PublicKey,
    pub stage_index: usize,
    pub terms: InvitationTerms,
}

/// What voters sign: the Merkle root of a batch of assignments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchHeader {
    pub run_id: [u8; 32],
    pub voter_set_index: usize,
    pub root: [u8; 32],
}

/// The voters' part of a certificate: their signatures over a batch, and the proof that the batch has the assignment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attestation {
    pub voter_set_index: usize,
    pub proof: Vec<[u8; 32]>,
    pub signatures: SignatureSet,
}

/// What a node presents to a peer before that peer sends it state, tensors or seeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificate {
    pub stage_index: usize,
    pub redemption: Redemption,
    pub attestation: Attestation,
}

/// Why a certificate proves nothing.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CertificateError {
    #[error(transparent)]
    Invitation(#[from] InvitationError),
    #[error("stage {0} is guarded, but the certificate has an open invitation")]
    Unvetted(usize),
    #[error("the founders have not appointed vetter {vetter} for stage {stage_index}")]
    UnappointedVetter { vetter: PublicKey, stage_index: usize },
    #[error("voter set {0} does not follow from the genesis in this node's ledger")]
    UnknownVoterSet(usize),
    #[error("the assignment lacks a majority of voters: {0}")]
    Unsigned(QuorumError),
}

// The message includes the cause, so `#[from]` would repeat it in an error chain.
impl From<QuorumError> for CertificateError {
    fn from(error: QuorumError) -> Self {
        Self::Unsigned(error)
    }
}

impl Assignment {
    pub fn get_digest(&self) -> [u8; 32] {
        compute_digest("shapeshift assignment v1", self)
    }
}

/// Verifies certificates against the genesis. From the ledger it takes only the voter chain and the vetters'
/// appointments, which it verifies too.
pub struct CertificateVerifier {
    run_id: [u8; 32],
    pub chain: VerifiedVoterChain,
    /// Members that joined together share a batch, whose signatures are checked once.
    verified_batches: BTreeSet<BatchHeader>,
}

impl CertificateVerifier {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            run_id: genesis.get_run_id(),
            chain: VerifiedVoterChain::new(genesis),
            verified_batches: BTreeSet::new(),
        }
    }

    /// Checks that `certificate` assigns its stage to `identity`.
    pub fn verify(
        &mut self,
        ledger: &Ledger,
        identity: PublicKey,
        certificate: &Certificate,
    ) -> Result<(), CertificateError> {
        let Certificate { stage_index, ref redemption, ref attestation } = *certificate;
        ledger.genesis.verify_with_any_founders(|genesis| redemption.verify(genesis, identity))?;
        if let Some(vetter) = redemption.terms.get_vetter() {
            let appointment = ledger.admission.get_appointment(vetter);
            if appointment.is_none_or(|appointment| !appointment.stage_indices.contains(&stage_index))
                || ledger
                    .genesis
                    .verify_with_any_founders(|genesis| ledger.admission.vetters[&vetter].verify_signatures(genesis))
                    .is_err()
            {
                return Err(CertificateError::UnappointedVetter { vetter, stage_index });
            }
        }
        if ledger.get_config().placement.is_guarded(stage_index, ledger.get_stage_count())
            && !redemption.terms.is_vetted
        {
            return Err(CertificateError::Unvetted(stage_index));
        }
        let leaf = Assignment { identity, stage_index, terms: redemption.terms }.get_digest();
        let voter_set_index = attestation.voter_set_index;
        let header = BatchHeader { run_id: self.run_id, voter_set_index, root: compute_root(leaf, &attestation.proof) };
        if !self.verified_batches.contains(&header) {
            let voter_set = self.chain.verify_set(ledger, voter_set_index);
            let voter_set = voter_set.ok_or(CertificateError::UnknownVoterSet(voter_set_index))?;
            attestation.signatures.verify_majority(&voter_set.voters, BATCH_DOMAIN, &header)?;
            if self.verified_batches.len() >= MAX_CACHED_BATCH_COUNT {
                self.verified_batches.pop_first();
            }
            self.verified_batches.insert(header);
        }
        Ok(())
    }
}
