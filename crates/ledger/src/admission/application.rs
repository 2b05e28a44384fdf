//! The reusable token with which volunteers apply for a vetted invitation. It admits nobody.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::invitation::{InvitationError, InvitationToken, NotFounderError, add_founder_signature};
use super::signatures::SignatureSet;
use super::text::{TextError, decode_text, encode_text};
use crate::Ledger;
use crate::committee::CommitteeAnchor;
use crate::genesis::{Contact, Genesis};
use crate::identity::{PublicKey, SecretKey};

const APPLICATION_DOMAIN: &str = "shapeshift application token v1";
const TOKEN_PREFIX: &str = "apply1_";

/// Its text form is one line.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApplicationToken {
    pub run_id: [u8; 32],
    /// The members that keep the applications.
    pub contacts: Vec<Contact>,
    /// What `propose revoke` names.
    pub id: PublicKey,
    expires_at: u64,
    signatures: SignatureSet,
    /// See [`InvitationToken::anchor`]. It must stay the last field, which releases up to 0.5.0 have omitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchor: Option<CommitteeAnchor>,
}

impl ApplicationToken {
    /// One founder signs it. `entropy` must be fresh randomness.
    pub fn new(
        genesis: &Genesis,
        founder: &SecretKey,
        contacts: Vec<Contact>,
        entropy: [u8; 32],
        expires_at: u64,
    ) -> Result<Self, NotFounderError> {
        let (run_id, id) = (genesis.get_run_id(), SecretKey::from_bytes(entropy).get_public_key());
        let mut signatures = SignatureSet::default();
        add_founder_signature(&mut signatures, genesis, founder, APPLICATION_DOMAIN, (run_id, &(id, expires_at)))?;
        Ok(Self { run_id, contacts, id, expires_at, signatures, anchor: None })
    }

    /// Whether `text` is meant as this kind of token.
    pub fn has_prefix(text: &str) -> bool {
        text.trim().starts_with(TOKEN_PREFIX)
    }

    /// Returns an unsigned invitation with this token's run, contacts and expiry, which stands in for the approved one.
    pub fn create_placeholder(&self, identity: PublicKey) -> InvitationToken {
        let mut token = InvitationToken::new_unsigned(self.run_id, self.contacts.clone(), identity, self.expires_at);
        token.anchor.clone_from(&self.anchor);
        token
    }

    /// Checks that the token still opens new applications.
    pub fn check_validity(&self, ledger: &Ledger, unix_time: u64) -> Result<(), InvitationError> {
        let content = (ledger.genesis.get_run_id(), &(self.id, self.expires_at));
        let result = self.signatures.verify(&ledger.genesis.founders, 1, APPLICATION_DOMAIN, &content);
        result.map_err(InvitationError::MissingSignatures)?;
        ledger.admission.check_unspent(self.id)?;
        self.create_placeholder(self.id).get_terms().check_expiry(unix_time)
    }
}

impl fmt::Display for ApplicationToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_text(TOKEN_PREFIX, self))
    }
}

impl FromStr for ApplicationToken {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        decode_text(TOKEN_PREFIX, text)
    }
}
