//! What the founders sign for a restart.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::generation::GENERATION_SPAN;
use crate::admission::{FounderAction, Proposal, TextError, decode_text, encode_text};
use crate::committee::Committee;
use crate::identity::{PublicKey, compute_digest};
use crate::version::Digest;
use crate::{Ledger, Lineage};

const COMMITTEE_DOMAIN: &str = "shapeshift ratified committee v1";
const RESTART_DOMAIN: &str = "shapeshift restart identity v1";
const LEDGER_ID_PREFIX: &str = "ledger1_";

/// Names the ledger after one entry of one history. Its text form is one line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerId {
    pub index: u64,
    pub history_digest: Digest,
    pub saved_step: u64,
    /// The last range of the lineage, by which a later ledger shows that it descends from this one.
    last_range: Lineage,
    /// Lets a node of another history verify this ledger and its descendants.
    voter_set_digest: [u8; 32],
}

impl Ledger {
    pub fn compute_id(&self) -> LedgerId {
        let (index, history_digest) = (self.index, self.history_digest);
        let (saved_step, last_range) = (self.get_saved_step(), self.get_lineage().get_last_range());
        let voter_set_digest =
            compute_digest(COMMITTEE_DOMAIN, &(self.awaits_upgrade(), self.ratifications.get_committee()));
        LedgerId { index, history_digest, saved_step, last_range, voter_set_digest }
    }
}

/// The signed part of a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestartTerms {
    /// Exceeds the generation of every earlier restart, completed or not.
    pub generation: u64,
    /// The surviving members of stage 0, which become the voters. The first one carries the restart out.
    pub voters: Vec<PublicKey>,
    /// The restart continues from this ledger, or from its newest descendant. `None` stands for the first voter's.
    pub ledger: Option<LedgerId>,
    /// Whether the restart may give up final entries that it cannot obtain, or that conflict with `ledger`.
    pub accepts_loss: bool,
}

impl FounderAction {
    /// Returns a restart from the history of the first of `voters`.
    pub fn create_recovery(generation: u64, voters: Vec<PublicKey>, accepts_loss: bool) -> Self {
        Self::Restart(Box::new(RestartTerms { generation, voters, ledger: None, accepts_loss }))
    }

    /// Returns a restart that `committee` verifies. Nobody can verify who was silent, so one that accepts a loss has none.
    pub fn create_restart(terms: RestartTerms, committee: Option<Committee>) -> Self {
        match committee.filter(|_| !terms.accepts_loss) {
            Some(committee) => Self::VerifiedRestart(Box::new(terms), committee),
            None => Self::Restart(Box::new(terms)),
        }
    }

    /// Returns `None` unless this is a restart.
    pub fn get_restart_terms(&self) -> Option<RestartTerms> {
        match self {
            Self::Restart(terms) | Self::VerifiedRestart(terms, _) => Some((**terms).clone()),
            Self::Recover { generation, voters } => Some(RestartTerms {
                generation: *generation,
                voters: voters.clone(),
                ledger: None,
                accepts_loss: false,
            }),
            _ => None,
        }
    }
}

impl Proposal {
    /// Identifies a restart. The founders may reuse an ID with other voters or another generation, so the digest covers the
    /// action too. It omits the expiry, in which a repetition differs.
    pub fn compute_restart_digest(&self) -> Digest {
        Digest(compute_digest(RESTART_DOMAIN, &(self.terms.id, &self.terms.action)))
    }

    /// Whether both proposals have the same [`Self::compute_restart_digest`].
    pub fn has_same_restart(&self, other: &Self) -> bool {
        self.compute_restart_digest() == other.compute_restart_digest()
    }

    /// Returns the new voters if this is a restart.
    pub fn get_recovery_voters(&self) -> Option<&[PublicKey]> {
        match &self.terms.action {
            FounderAction::Restart(terms) | FounderAction::VerifiedRestart(terms, _) => Some(&terms.voters),
            FounderAction::Recover { voters, .. } => Some(voters),
            _ => None,
        }
    }

    /// Returns the number of the generation that this proposal starts, if it is a restart.
    pub fn get_recovery_generation(&self) -> Option<u64> {
        self.terms.action.get_restart_terms().map(|terms| terms.generation)
    }

    /// Whether this is a restart that may give up final entries.
    pub fn accepts_loss(&self) -> bool {
        matches!(&self.terms.action, FounderAction::Restart(terms) | FounderAction::VerifiedRestart(terms, _) if terms.accepts_loss)
    }

    /// Returns the committee whose countersignatures the seal of this restart needs.
    pub fn get_verifying_committee(&self) -> Option<&Committee> {
        if let FounderAction::VerifiedRestart(_, committee) = &self.terms.action { Some(committee) } else { None }
    }
}

impl LedgerId {
    pub(super) fn get_last_range(&self) -> &Lineage {
        &self.last_range
    }

    /// Whether the ledger is the result of a restart, without any later entry.
    pub(super) fn is_first_of_generation(&self) -> bool {
        self.index > 0 && self.index.is_multiple_of(GENERATION_SPAN)
    }

    /// Whether both ledgers have the same ratified committee.
    pub fn has_same_validators(&self, other: &Self) -> bool {
        self.voter_set_digest == other.voter_set_digest
    }

    /// Returns the description that a founder compares before signing.
    pub fn describe_ledger(&self) -> String {
        let digest = hex::encode(&self.history_digest.0[..8]);
        format!("ledger {digest} (index {}, saved step {})", self.index, self.saved_step)
    }
}

impl fmt::Display for RestartTerms {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let voters = Vec::from_iter(self.voters.iter().map(PublicKey::to_string)).join(", ");
        write!(formatter, "recover as generation {} with the voters {voters}", self.generation)?;
        if let Some(ledger) = &self.ledger {
            write!(formatter, " from {}", ledger.describe_ledger())?;
        }
        if self.accepts_loss {
            formatter.write_str(", and accept the loss of confirmed saves, deposits, charges and revocations")?;
        }
        Ok(())
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_text(LEDGER_ID_PREFIX, self))
    }
}

impl FromStr for LedgerId {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        decode_text(LEDGER_ID_PREFIX, text)
    }
}
