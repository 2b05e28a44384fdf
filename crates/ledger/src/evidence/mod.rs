//! The evidence without which the coordinator cannot commit a command (`docs/design/security.md#evidence`).
//!
//! Validators check it against the ledger that precedes the command's entry. It is not part of the entry, so other nodes
//! neither receive nor verify it, and no ledger stores it.

mod authors;
mod holders;
mod proposed_entry;
mod results;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::authors::AuthorSignature;
pub use self::holders::{VersionCertificate, has_checksum_conflict};
pub use self::proposed_entry::ProposedEntry;
pub use self::results::SignedResult;
use crate::admission::{AdmissionCommand, Candidate, InvitationError, Redemption};
use crate::identity::{PublicKey, Signature};
use crate::version::Position;
use crate::{Command, Ledger, MemberId, Registration, StageShrink};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Evidence {
    #[default]
    None,
    /// The signature of a [`Registration`].
    Registration(Signature),
    /// For a save, one certificate for each stage. For a replica set, those of the holders that the ledger does not record.
    Holders(Vec<VersionCertificate>),
    /// One for each candidate.
    Invitations(Vec<Redemption>),
    Author(AuthorSignature),
    /// The wrong result, and the two that contradict it.
    Results(Box<[SignedResult; 3]>),
}

/// A command on its way to the validators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub command: Command,
    pub evidence: Evidence,
}

impl From<Command> for Submission {
    fn from(command: Command) -> Self {
        Self { command, evidence: Evidence::None }
    }
}

/// Why a command must not be committed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum EvidenceError {
    /// A delay causes this too, so it does not show a fault.
    #[error("the command was created for an earlier state of the ledger")]
    Outdated,
    #[error("the command requires {0}")]
    Missing(&'static str),
    #[error("the signature of member {} is invalid", .0.0)]
    InvalidSignature(MemberId),
    #[error("member {} may not cause this command", .0.0)]
    UnauthorizedAuthor(MemberId),
    #[error("the invitation of identity {identity} is invalid: {error}")]
    InvalidInvitation { identity: PublicKey, error: InvitationError },
    #[error("the command names ledger_index {ledger_index}, but the ledger has index {index}")]
    FutureIndex { ledger_index: u64, index: u64 },
    #[error("the save of step {} in epoch {} differs from what the replicas have signed", .0.step, .0.epoch)]
    AlteredSave(Position),
    #[error("stage {stage_index} has not signed step {} in epoch {} with a quorum of {quorum_size}", position.step, position.epoch)]
    MissingQuorum { stage_index: usize, position: Position, quorum_size: usize },
    #[error("stage {stage_index} has not folded the seeds that the ledger records for epoch {epoch}")]
    WrongSeeds { stage_index: usize, epoch: u64 },
    #[error("the stages have computed step {step} on different versions")]
    ChecksumConflict { step: u64 },
    #[error("member {} has not signed that it holds the saved version", .0.0)]
    UnprovenHolder(MemberId),
}

impl Ledger {
    /// Checks that `command` may be in the entry that follows this ledger. The result depends on nothing else.
    ///
    /// The rules that need no signature, and the signatures that a command contains for every node, are checked when the
    /// entry is applied.
    pub fn check_evidence(&self, command: &Command, evidence: &Evidence) -> Result<(), EvidenceError> {
        let certificates = if let Evidence::Holders(certificates) = evidence { &certificates[..] } else { &[] };
        match (command, evidence) {
            (Command::Save(save), Evidence::Holders(certificates)) => self.check_save(save, certificates),
            (Command::Save(_), _) => Err(EvidenceError::Missing("the signatures of a quorum of every stage")),
            (Command::SetReplicas { stage_index, replicas, position, holders, ledger_index }, _) => {
                self.check_replica_holders(*stage_index, *position, &(replicas & holders), *ledger_index, certificates)
            }
            (Command::ShrinkStage(StageShrink { stage_index, replicas, position, holders, ledger_index }), _) => {
                let holders = replicas & holders;
                self.check_replica_holders(*stage_index, Some(*position), &holders, *ledger_index, certificates)
            }
            (
                &Command::Register { member_id, registration_count, incarnation, ref addresses },
                &Evidence::Registration(signature),
            ) => {
                let member = self.members.get(&member_id).ok_or(EvidenceError::UnauthorizedAuthor(member_id))?;
                let addresses = addresses.as_ref().unwrap_or(&member.addresses).clone();
                let registration = Registration { member_id, registration_count, incarnation, addresses, signature };
                if !registration.is_next(self) {
                    return Err(EvidenceError::Outdated);
                }
                registration.verify(self).then_some(()).ok_or(EvidenceError::InvalidSignature(member_id))
            }
            (Command::Register { .. }, _) => Err(EvidenceError::Missing("the member's signed registration")),
            (Command::Admission(AdmissionCommand::Enqueue(candidates)), Evidence::Invitations(redemptions))
                if candidates.iter().map(|it| it.terms).eq(redemptions.iter().map(|it| it.terms)) =>
            {
                candidates.iter().zip(redemptions).try_for_each(|(Candidate { contact, .. }, redemption)| {
                    let identity = contact.public_key;
                    self.verify_redemption(identity, redemption)
                        .map_err(|error| EvidenceError::InvalidInvitation { identity, error })
                })
            }
            (Command::Admission(AdmissionCommand::Enqueue(_)), _) => {
                Err(EvidenceError::Missing("the invitation of each candidate"))
            }
            (Command::SettleFinalCharges(charges), _) if !charges.is_pending(self) => Err(EvidenceError::Outdated),
            (Command::SettleFinalCharges(charges), _) => charges.check_signature(self),
            (Command::Contradiction(report), Evidence::Results(results)) => self.check_contradiction(*report, results),
            (Command::Contradiction(_), _) => Err(EvidenceError::Missing("three signed results")),
            _ => self.check_author(command, evidence),
        }
    }

    /// Like [`Self::check_evidence`], for the coordinator, which has verified the signatures of a save on their arrival.
    pub fn check_own_evidence(&self, command: &Command, evidence: &Evidence) -> Result<(), EvidenceError> {
        match (command, evidence) {
            (Command::Save(save), Evidence::Holders(certificates)) if save.ledger_index == self.index => {
                self.check_pending_save(save).and_then(|()| self.check_save_contents(save, certificates))
            }
            _ => self.check_evidence(command, evidence),
        }
    }

    /// Checks the signatures with which `identity` presents its invitation.
    pub fn verify_redemption(&self, identity: PublicKey, redemption: &Redemption) -> Result<(), InvitationError> {
        redemption.verify_holder(identity)?;
        self.verify_invitation_signatures(redemption)
    }

    /// The part of [`Self::verify_redemption`] that does not depend on the holder.
    pub fn verify_invitation_signatures(&self, redemption: &Redemption) -> Result<(), InvitationError> {
        // A replaced founder's signature admits nobody new, but an admitted operator stays vetted.
        if redemption.terms.delegation.is_some_and(|delegation| self.has_vetted_machine(delegation.operator)) {
            self.genesis.verify_with_any_founders(|genesis| redemption.verify_signatures(genesis)).map(drop)
        } else {
            redemption.verify_signatures(&self.genesis)
        }
    }
}
