//! The signatures that make a key an operator, and that tie a machine's invitation to its operator.

use serde::{Deserialize, Serialize};

use super::invitation::{InvitationError, InvitationTerms};
use super::signatures::{QuorumError, SignatureSet};
use crate::genesis::Genesis;
use crate::identity::{PublicKey, SecretKey, Signature};

const VETTING_DOMAIN: &str = "shapeshift vetting v1";
const MACHINE_DOMAIN: &str = "shapeshift machine invitation v1";

/// The proof that a key is an operator. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vetting {
    pub operator: PublicKey,
    /// Unix time in seconds by which the operator's first machine must have joined.
    pub(super) expires_at: u64,
    pub(super) authority: VettingAuthority,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum VettingAuthority {
    /// The operator is a first voter.
    Genesis,
    /// The signatures of the operator's vetted invitation.
    Founders(SignatureSet),
    Vetter {
        vetter: PublicKey,
        signature: Signature,
    },
    /// Like `Founders`, for a generation above 0. Text forms cannot gain fields.
    LaterFounders {
        signatures: SignatureSet,
        generation: u64,
    },
    /// Like `Vetter`, for a generation above 0.
    LaterVetter {
        vetter: PublicKey,
        signature: Signature,
        generation: u64,
    },
}

/// What the ledger and certificates record of an invitation that a vetter or an operator has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    pub operator: PublicKey,
    /// `None` if the founders have vetted the operator.
    pub vetter: Option<PublicKey>,
    pub vetting_expires_at: u64,
}

/// The signatures behind a [`Delegation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DelegationProof {
    pub vetting: Vetting,
    /// Over the terms of a machine's invitation. `None` if the operator's own key joins.
    pub operator_signature: Option<Signature>,
}

fn require_signature(is_valid: bool) -> Result<(), QuorumError> {
    is_valid.then_some(()).ok_or(QuorumError { valid_count: 0, required_count: 1 })
}

impl Vetting {
    /// Returns the vetting of `operator` if it is a first voter.
    pub fn from_genesis(genesis: &Genesis, operator: PublicKey) -> Option<Self> {
        let vetting = Self { operator, expires_at: u64::MAX, authority: VettingAuthority::Genesis };
        vetting.verify_signatures(genesis).is_ok().then_some(vetting)
    }

    pub(super) fn from_vetter(
        genesis: &Genesis,
        key: &SecretKey,
        operator: PublicKey,
        expires_at: u64,
        generation: u64,
    ) -> Self {
        let (vetter, content) = (key.get_public_key(), (genesis.get_run_id(), operator, expires_at));
        let authority = match generation {
            0 => VettingAuthority::Vetter { vetter, signature: key.sign(VETTING_DOMAIN, &content) },
            _ => VettingAuthority::LaterVetter {
                vetter,
                signature: key.sign(VETTING_DOMAIN, &(content, generation)),
                generation,
            },
        };
        Self { operator, expires_at, authority }
    }

    /// Returns the generation for which the operator was vetted.
    pub(super) fn get_generation(&self) -> u64 {
        match self.authority {
            VettingAuthority::LaterFounders { generation, .. } | VettingAuthority::LaterVetter { generation, .. } => {
                generation
            }
            _ => 0,
        }
    }

    pub(super) fn get_delegation(&self) -> Delegation {
        let vetter = match self.authority {
            VettingAuthority::Vetter { vetter, .. } | VettingAuthority::LaterVetter { vetter, .. } => Some(vetter),
            _ => None,
        };
        Delegation { operator: self.operator, vetter, vetting_expires_at: self.expires_at }
    }

    /// A vetter's appointment is checked separately, against the proposal that the ledger holds.
    pub(super) fn verify_signatures(&self, genesis: &Genesis) -> Result<(), QuorumError> {
        let (operator, expires_at) = (self.operator, self.expires_at);
        let content = (genesis.get_run_id(), operator, expires_at);
        match &self.authority {
            VettingAuthority::Genesis => require_signature(genesis.get_voter_keys().contains(&operator)),
            VettingAuthority::Founders(signatures) | VettingAuthority::LaterFounders { signatures, .. } => {
                let terms = InvitationTerms {
                    generation: self.get_generation(),
                    ..InvitationTerms::new(operator, true, expires_at)
                };
                terms.verify_founder_signatures(genesis, signatures)
            }
            VettingAuthority::Vetter { vetter, signature } => {
                require_signature(vetter.verify(VETTING_DOMAIN, &content, signature))
            }
            VettingAuthority::LaterVetter { vetter, signature, generation } => {
                require_signature(vetter.verify(VETTING_DOMAIN, &(content, generation), signature))
            }
        }
    }
}

impl Delegation {
    pub(super) fn check_expiry(&self, unix_time: u64) -> Result<(), InvitationError> {
        InvitationTerms::new(self.operator, true, self.vetting_expires_at).check_expiry(unix_time)
    }
}

impl DelegationProof {
    /// Signs the invitation with `bearer_key` for a machine of `operator`.
    pub fn for_machine(
        genesis: &Genesis,
        (operator, vetting): (&SecretKey, Vetting),
        bearer_key: PublicKey,
        expires_at: u64,
    ) -> Self {
        let delegation = Some(vetting.get_delegation());
        let terms = InvitationTerms {
            key: bearer_key,
            is_vetted: true,
            expires_at,
            delegation,
            generation: vetting.get_generation(),
        };
        Self { vetting, operator_signature: Some(operator.sign(MACHINE_DOMAIN, &(genesis.get_run_id(), terms))) }
    }

    /// Checks that the operator in `terms` is vetted, and that the invitation is for its own key or signed by it.
    pub fn verify_signatures(&self, genesis: &Genesis, terms: &InvitationTerms) -> Result<(), QuorumError> {
        let operator = self.vetting.operator;
        let is_signed = |signature| operator.verify(MACHINE_DOMAIN, &(genesis.get_run_id(), terms), &signature);
        require_signature(terms.is_vetted && terms.delegation == Some(self.vetting.get_delegation()))?;
        require_signature(terms.generation == self.vetting.get_generation())?;
        require_signature(match self.operator_signature {
            Some(signature) => is_signed(signature),
            None => (terms.key, terms.expires_at) == (operator, self.vetting.expires_at),
        })?;
        self.vetting.verify_signatures(genesis)
    }
}
