//! Single-use invitations and the tokens that carry them.
//!
//! Founders sign an invitation for a public key. A vetted invitation names the invitee's identity. An open one names
//! a fresh key whose secret is in the token; the bearer signs its identity with that secret, so a peer that sees the
//! [`Redemption`] cannot spend the invitation for another identity.
//!
//! A vetter can sign a vetted invitation in place of the founders. An operator signs bearer invitations for its machines.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::signatures::{QuorumError, SignatureSet, get_majority_size};
use super::text::{TextError, decode_text, encode_text};
use super::vetting::{Delegation, DelegationProof, Vetting, VettingAuthority};
use crate::committee::CommitteeAnchor;
use crate::genesis::{Contact, Genesis};
use crate::identity::{PublicKey, SecretKey, Signature};
use crate::metering::format_unix_time;
use crate::recovery::format_generation_id;

const INVITATION_DOMAIN: &str = "shapeshift invitation v1";
const REDEMPTION_DOMAIN: &str = "shapeshift redemption v1";
const TOKEN_PREFIX: &str = "invite1_";

/// What the issuer signs, together with the run ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationTerms {
    /// The invitation's ID: the invitee's identity if it names one, otherwise the bearer key.
    pub key: PublicKey,
    /// Whether the invitee may receive a guarded stage.
    pub is_vetted: bool,
    /// Unix time in seconds after which the invitation cannot be spent.
    pub expires_at: u64,
    /// `None` if the founders have signed the invitation.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub delegation: Option<Delegation>,
    /// The ID of the generation for which the invitation was issued. It is void in any other history, and after a later
    /// restart that accepts a loss.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub generation: u64,
}

/// An invitation as it is given to a volunteer. Its text form is one line.
#[derive(Clone, Serialize, Deserialize)]
pub struct InvitationToken {
    /// The run that the invitation is for.
    pub run_id: [u8; 32],
    /// Members to contact first.
    pub contacts: Vec<Contact>,
    holder: Holder,
    expires_at: u64,
    signatures: SignatureSet,
    /// This and `anchor` must stay the last fields, which the text forms of earlier releases omit.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    generation: u64,
    /// The issuer's ratified committee. Like `run_id`, it is trusted with the token, and nobody signs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchor: Option<CommitteeAnchor>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Holder {
    Bearer {
        secret_key: [u8; 32],
    },
    Invitee {
        identity: PublicKey,
    },
    /// The operator's own key, or with `secret_key`, any one machine of the operator.
    Delegate {
        secret_key: Option<[u8; 32]>,
        proof: Box<DelegationProof>,
    },
}

/// Proof that one identity holds an invitation. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redemption {
    /// The invitation's terms.
    pub terms: InvitationTerms,
    founder_signatures: SignatureSet,
    bearer_signature: Option<Signature>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    delegation_proof: Option<Box<DelegationProof>>,
}

/// Why an invitation does not admit an identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum InvitationError {
    /// Too few founders of this run signed it.
    #[error("the invitation has too few founder signatures for this run: {0}")]
    MissingSignatures(QuorumError),
    /// It was issued to, or redeemed by, another identity.
    #[error("invitation {invitation} does not belong to identity {identity}")]
    IdentityMismatch {
        /// The invitation's ID.
        invitation: PublicKey,
        /// The identity that presented it.
        identity: PublicKey,
    },
    /// Its expiry time has passed.
    #[error(
        "the invitation expired at {}, and the time is {}; ask for a new one",
        format_unix_time(*expires_at),
        format_unix_time(*unix_time)
    )]
    Expired {
        /// The invitation's expiry time.
        expires_at: u64,
        /// The verifier's time.
        unix_time: u64,
    },
    /// Another identity spent it.
    #[error("invitation {0} was already used by another identity")]
    Spent(PublicKey),
    /// The founders revoked it.
    #[error("invitation {0} was revoked")]
    Revoked(PublicKey),
    /// It is open, and the run has no unguarded stage or the identity was admitted as a vetted one.
    #[error("this identity needs a vetted invitation: every stage is guarded, or it was first admitted with one")]
    VettingRequired,
    #[error("key {identity} belongs to operator {operator} for life; join with a new key")]
    OperatorMismatch { identity: PublicKey, operator: PublicKey },
    #[error("the founders have removed operator {0} or revoked its vetting")]
    OperatorRemoved(PublicKey),
    #[error("operator {operator} has reached the limit of {limit} machine identities and revocations")]
    MachineLimitReached { operator: PublicKey, limit: usize },
    #[error("the founders have not appointed {0} as a vetter, or not for this operator's stage")]
    UnknownVetter(PublicKey),
    #[error("vetter {vetter} has reached its quota of {quota} operators")]
    VetterQuotaReached { vetter: PublicKey, quota: usize },
    #[error("the operator's stage has reached the limit of {limit} machines beyond each operator's first")]
    StageLimitReached { limit: usize },
    #[error(
        "a recovery has made the unused invitations void; ask for one that is issued with --generation {}",
        format_generation_id(*generation)
    )]
    Void { generation: u64 },
}

/// A key that is not a founder's key in the run of the value to sign.
#[derive(Debug, thiserror::Error)]
#[error("key {public_key} is not a founder of run {}", hex::encode(run_id))]
pub struct NotFounderError {
    /// The key that tried to sign.
    pub public_key: PublicKey,
    /// The run that the value belongs to.
    pub run_id: [u8; 32],
}

/// Adds `founder`'s signature over `(run_id, value)` to `signatures`.
pub(super) fn add_founder_signature<T: Serialize>(
    signatures: &mut SignatureSet,
    genesis: &Genesis,
    founder: &SecretKey,
    domain: &str,
    (run_id, value): ([u8; 32], &T),
) -> Result<(), NotFounderError> {
    let public_key = founder.get_public_key();
    let is_added = run_id == genesis.get_run_id()
        && signatures.insert(&genesis.founders, public_key, founder.sign(domain, &(run_id, value)));
    is_added.then_some(()).ok_or(NotFounderError { public_key, run_id })
}

impl InvitationToken {
    /// Creates an unsigned open invitation. `entropy` must be fresh secret randomness. One founder must sign it.
    pub fn new_open(genesis: &Genesis, entropy: [u8; 32], expires_at: u64) -> Self {
        Self::new(genesis, Holder::Bearer { secret_key: entropy }, expires_at)
    }

    /// Creates an unsigned vetted invitation for `identity`. A majority of founders must sign it.
    pub fn new_vetted(genesis: &Genesis, identity: PublicKey, expires_at: u64) -> Self {
        Self::new(genesis, Holder::Invitee { identity }, expires_at)
    }

    /// Like [`Self::new_vetted`], without the genesis.
    pub(super) fn new_unsigned(run_id: [u8; 32], contacts: Vec<Contact>, identity: PublicKey, expires_at: u64) -> Self {
        let (holder, signatures) = (Holder::Invitee { identity }, SignatureSet::default());
        Self { run_id, contacts, holder, expires_at, signatures, generation: 0, anchor: None }
    }

    /// Makes an invitation that founders have yet to sign one for `generation`.
    pub fn with_generation(self, generation: u64) -> Self {
        Self { generation, ..self }
    }

    /// Creates a vetted invitation for `operator`, which is valid if the founders have appointed `vetter`.
    pub fn from_vetter(
        genesis: &Genesis,
        vetter: &SecretKey,
        operator: PublicKey,
        expires_at: u64,
        generation: u64,
    ) -> Self {
        let vetting = Vetting::from_vetter(genesis, vetter, operator, expires_at, generation);
        let proof = Box::new(DelegationProof { vetting, operator_signature: None });
        Self::new(genesis, Holder::Delegate { secret_key: None, proof }, expires_at)
    }

    /// Creates an invitation for one machine of `operator`. `entropy` must be fresh secret randomness.
    pub fn for_machine(genesis: &Genesis, operator: (&SecretKey, Vetting), entropy: [u8; 32], expires_at: u64) -> Self {
        let bearer_key = SecretKey::from_bytes(entropy).get_public_key();
        let proof = Box::new(DelegationProof::for_machine(genesis, operator, bearer_key, expires_at));
        Self::new(genesis, Holder::Delegate { secret_key: Some(entropy), proof }, expires_at)
    }

    fn new(genesis: &Genesis, holder: Holder, expires_at: u64) -> Self {
        let contacts = genesis.voters.clone();
        let generation = if let Holder::Delegate { proof, .. } = &holder { proof.vetting.get_generation() } else { 0 };
        Self {
            run_id: genesis.get_run_id(),
            contacts,
            holder,
            expires_at,
            signatures: SignatureSet::default(),
            generation,
            anchor: None,
        }
    }

    fn get_delegation_proof(&self) -> Option<&DelegationProof> {
        if let Holder::Delegate { proof, .. } = &self.holder { Some(proof) } else { None }
    }

    fn get_bearer_key(&self) -> Option<SecretKey> {
        match self.holder {
            Holder::Bearer { secret_key } => Some(SecretKey::from_bytes(secret_key)),
            Holder::Delegate { secret_key, .. } => secret_key.map(SecretKey::from_bytes),
            Holder::Invitee { .. } => None,
        }
    }

    /// Returns what the issuer signs.
    pub fn get_terms(&self) -> InvitationTerms {
        let key = match &self.holder {
            Holder::Bearer { secret_key } | Holder::Delegate { secret_key: Some(secret_key), .. } => {
                SecretKey::from_bytes(*secret_key).get_public_key()
            }
            Holder::Invitee { identity } => *identity,
            Holder::Delegate { proof, .. } => proof.vetting.operator,
        };
        let delegation = self.get_delegation_proof().map(|proof| proof.vetting.get_delegation());
        let is_vetted = !matches!(self.holder, Holder::Bearer { .. });
        InvitationTerms { key, is_vetted, expires_at: self.expires_at, delegation, generation: self.generation }
    }

    /// Returns the vetting of the invitee's operator, or `None` if the invitation is open.
    pub fn get_vetting(&self) -> Option<Vetting> {
        let Holder::Invitee { identity: operator } = self.holder else {
            return self.get_delegation_proof().map(|proof| proof.vetting.clone());
        };
        let authority = match self.generation {
            0 => VettingAuthority::Founders(self.signatures.clone()),
            generation => VettingAuthority::LaterFounders { signatures: self.signatures.clone(), generation },
        };
        Some(Vetting { operator, expires_at: self.expires_at, authority })
    }

    /// Adds one founder's signature.
    pub fn sign(&mut self, genesis: &Genesis, founder: &SecretKey) -> Result<(), NotFounderError> {
        let terms = self.get_terms();
        add_founder_signature(&mut self.signatures, genesis, founder, INVITATION_DOMAIN, (self.run_id, &terms))
    }

    /// Checks that enough founders have signed, or else the vetter or operator.
    pub fn verify_signatures(&self, genesis: &Genesis) -> Result<(), QuorumError> {
        self.get_terms().verify_signatures(genesis, &self.signatures, self.get_delegation_proof())
    }

    /// Returns the terms and their signatures without the bearer's, so that a recipient can verify them but spend nothing.
    pub fn create_unbound_redemption(&self) -> Redemption {
        let (terms, delegation_proof) = (self.get_terms(), self.get_delegation_proof().cloned().map(Box::new));
        Redemption { terms, founder_signatures: self.signatures.clone(), bearer_signature: None, delegation_proof }
    }

    /// Binds the invitation to `identity`.
    pub fn redeem(&self, identity: PublicKey) -> Result<Redemption, InvitationError> {
        let bearer_signature = self.get_bearer_key().map(|key| key.sign(REDEMPTION_DOMAIN, &identity));
        let terms = self.get_terms();
        if bearer_signature.is_none() && terms.key != identity {
            return Err(InvitationError::IdentityMismatch { invitation: terms.key, identity });
        }
        Ok(Redemption { bearer_signature, ..self.create_unbound_redemption() })
    }
}

impl InvitationTerms {
    /// Returns the terms of an invitation that founders sign.
    pub fn new(key: PublicKey, is_vetted: bool, expires_at: u64) -> Self {
        Self { key, is_vetted, expires_at, delegation: None, generation: 0 }
    }

    /// Returns the operator of the `identity` that spends the invitation.
    pub fn get_operator(&self, identity: PublicKey) -> PublicKey {
        self.delegation.map_or(identity, |delegation| delegation.operator)
    }

    pub fn get_vetter(&self) -> Option<PublicKey> {
        self.delegation?.vetter
    }

    pub(super) fn verify_founder_signatures(&self, genesis: &Genesis, set: &SignatureSet) -> Result<(), QuorumError> {
        let required_count = if self.is_vetted { get_majority_size(genesis.founders.len()) } else { 1 };
        set.verify(&genesis.founders, required_count, INVITATION_DOMAIN, &(genesis.get_run_id(), self))
    }

    fn verify_signatures(
        &self,
        genesis: &Genesis,
        founder_signatures: &SignatureSet,
        delegation_proof: Option<&DelegationProof>,
    ) -> Result<(), QuorumError> {
        match (delegation_proof, self.delegation) {
            (Some(proof), _) => proof.verify_signatures(genesis, self),
            (None, None) => self.verify_founder_signatures(genesis, founder_signatures),
            // Founders cannot sign in an operator's name.
            (None, Some(_)) => self.verify_founder_signatures(genesis, &SignatureSet::default()),
        }
    }

    /// Checks that the invitation has not expired at `unix_time`.
    pub fn check_expiry(&self, unix_time: u64) -> Result<(), InvitationError> {
        if unix_time > self.expires_at {
            return Err(InvitationError::Expired { expires_at: self.expires_at, unix_time });
        }
        Ok(())
    }
}

impl Redemption {
    /// Checks the signatures. Expiry, revocation and single use are checked against the ledger.
    pub fn verify(&self, genesis: &Genesis, identity: PublicKey) -> Result<(), InvitationError> {
        self.verify_holder(identity)?;
        self.verify_signatures(genesis)
    }

    pub(crate) fn verify_holder(&self, identity: PublicKey) -> Result<(), InvitationError> {
        let invitation = self.terms.key;
        let is_machine = self.delegation_proof.as_ref().is_some_and(|proof| proof.operator_signature.is_some());
        let is_holder = if self.terms.is_vetted && !is_machine {
            invitation == identity
        } else {
            self.bearer_signature.is_some_and(|signature| invitation.verify(REDEMPTION_DOMAIN, &identity, &signature))
        };
        is_holder.then_some(()).ok_or(InvitationError::IdentityMismatch { invitation, identity })
    }

    pub(crate) fn verify_signatures(&self, genesis: &Genesis) -> Result<(), InvitationError> {
        self.terms
            .verify_signatures(genesis, &self.founder_signatures, self.delegation_proof.as_deref())
            .map_err(InvitationError::MissingSignatures)
    }
}

impl fmt::Display for InvitationToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { run_id, contacts, holder, expires_at, signatures, generation, anchor } = self;
        // The fields have no names here, so an anchor must follow a generation even if that is 0.
        formatter.write_str(&match anchor {
            Some(_) => {
                encode_text(TOKEN_PREFIX, &(run_id, contacts, holder, expires_at, signatures, generation, anchor))
            }
            None => encode_text(TOKEN_PREFIX, self),
        })
    }
}

/// Omits the bearer secret.
impl fmt::Debug for InvitationToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("InvitationToken").field(&self.get_terms()).finish()
    }
}

impl FromStr for InvitationToken {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        decode_text(TOKEN_PREFIX, text)
    }
}
