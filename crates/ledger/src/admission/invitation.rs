//! Single-use invitations and the tokens that carry them.
//!
//! Founders sign an invitation for a public key. A vetted invitation names the invitee's identity. An open one names
//! a fresh key whose secret is in the token; the bearer signs its identity with that secret, so a peer that sees the
//! [`Redemption`] cannot spend the invitation for another identity.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::signatures::{QuorumError, SignatureSet, get_majority_size};
use super::text::{TextError, decode_text, encode_text};
use crate::genesis::{Contact, Genesis};
use crate::identity::{PublicKey, SecretKey, Signature};

const INVITATION_DOMAIN: &str = "shapeshift invitation v1";
const REDEMPTION_DOMAIN: &str = "shapeshift redemption v1";
const TOKEN_PREFIX: &str = "invite1_";

/// What the founders sign, together with the run ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationTerms {
    /// The invitation's ID: the invitee's identity if vetted, otherwise the bearer key.
    pub key: PublicKey,
    /// Whether the invitee may receive a guarded stage.
    pub is_vetted: bool,
    /// Unix time in seconds after which the invitation cannot be spent.
    pub expires_at: u64,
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
}

#[derive(Clone, Serialize, Deserialize)]
enum Holder {
    Bearer { secret_key: [u8; 32] },
    Invitee { identity: PublicKey },
}

/// Proof that one identity holds an invitation. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redemption {
    /// The invitation's terms.
    pub terms: InvitationTerms,
    founder_signatures: SignatureSet,
    bearer_signature: Option<Signature>,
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
    #[error("the invitation expired at Unix time {expires_at}; the time is {unix_time}")]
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

    fn new(genesis: &Genesis, holder: Holder, expires_at: u64) -> Self {
        let contacts = genesis.voters.clone();
        Self { run_id: genesis.get_run_id(), contacts, holder, expires_at, signatures: SignatureSet::default() }
    }

    /// Returns what the founders sign.
    pub fn get_terms(&self) -> InvitationTerms {
        let (key, is_vetted) = match self.holder {
            Holder::Bearer { secret_key } => (SecretKey::from_bytes(secret_key).get_public_key(), false),
            Holder::Invitee { identity } => (identity, true),
        };
        InvitationTerms { key, is_vetted, expires_at: self.expires_at }
    }

    /// Adds one founder's signature.
    pub fn sign(&mut self, genesis: &Genesis, founder: &SecretKey) -> Result<(), NotFounderError> {
        let terms = self.get_terms();
        add_founder_signature(&mut self.signatures, genesis, founder, INVITATION_DOMAIN, (self.run_id, &terms))
    }

    /// Checks that enough founders have signed.
    pub fn verify_signatures(&self, genesis: &Genesis) -> Result<(), QuorumError> {
        self.get_terms().verify_signatures(&genesis.founders, genesis.get_run_id(), &self.signatures)
    }

    /// Binds the invitation to `identity`.
    pub fn redeem(&self, identity: PublicKey) -> Result<Redemption, InvitationError> {
        let bearer_signature = match self.holder {
            Holder::Bearer { secret_key } => Some(SecretKey::from_bytes(secret_key).sign(REDEMPTION_DOMAIN, &identity)),
            Holder::Invitee { identity: invitee } if invitee == identity => None,
            Holder::Invitee { identity: invitation } => {
                return Err(InvitationError::IdentityMismatch { invitation, identity });
            }
        };
        Ok(Redemption { terms: self.get_terms(), founder_signatures: self.signatures.clone(), bearer_signature })
    }
}

impl InvitationTerms {
    fn verify_signatures(
        &self,
        founders: &[PublicKey],
        run_id: [u8; 32],
        set: &SignatureSet,
    ) -> Result<(), QuorumError> {
        let required_count = if self.is_vetted { get_majority_size(founders.len()) } else { 1 };
        set.verify(founders, required_count, INVITATION_DOMAIN, &(run_id, self))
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
    pub fn verify(&self, founders: &[PublicKey], run_id: [u8; 32], identity: PublicKey) -> Result<(), InvitationError> {
        let invitation = self.terms.key;
        let is_holder = if self.terms.is_vetted {
            invitation == identity
        } else {
            self.bearer_signature.is_some_and(|signature| invitation.verify(REDEMPTION_DOMAIN, &identity, &signature))
        };
        if !is_holder {
            return Err(InvitationError::IdentityMismatch { invitation, identity });
        }
        self.terms
            .verify_signatures(founders, run_id, &self.founder_signatures)
            .map_err(InvitationError::MissingSignatures)
    }
}

impl fmt::Display for InvitationToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_text(TOKEN_PREFIX, self))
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
