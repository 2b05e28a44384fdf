//! The commands that state a member's own knowledge or request, and so need its signature.

use serde::{Deserialize, Serialize};

use super::{Evidence, EvidenceError, Submission};
use crate::admission::AdmissionCommand;
use crate::checkpoints::CheckpointCommand;
use crate::encoding::encode_versioned;
use crate::identity::{Signature, Signer};
use crate::serving::LeaseCommand;
use crate::{Command, Ledger, MemberId};

const AUTHOR_DOMAIN: &str = "shapeshift command author v1";
/// Bounds the replay of a report without a sequence number. Its author repeats it while the ledger differs.
pub(super) const MAX_SIGNATURE_AGE_INDICES: u64 = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuthorSignature {
    member_id: MemberId,
    /// The index of the author's ledger.
    ledger_index: u64,
    signature: Signature,
}

/// Whose signature a command needs.
enum Author {
    Member(MemberId),
    /// The member, provided that it is vetted.
    QuorumMember(MemberId),
    /// Any member of stage 0.
    Gateway,
    /// Any vetted member of stage 0.
    QuorumGateway,
}

fn get_required_author(command: &Command) -> Option<Author> {
    match *command {
        Command::Lease(LeaseCommand { gateway: member_id, update: Some(_), .. })
        | Command::ReportDatasets { member_id, .. }
        | Command::RequestEviction { member_id, .. }
        | Command::ReportMemory(member_id, _)
        | Command::Admission(
            AdmissionCommand::RequestAccess(member_id)
            | AdmissionCommand::ReportInvalidTensor { reporter: member_id, .. },
        ) => Some(Author::Member(member_id)),
        Command::Checkpoint(
            CheckpointCommand::ReportFiles { member_id, .. } | CheckpointCommand::ReportLostPin { member_id, .. },
        ) => Some(Author::QuorumMember(member_id)),
        Command::Lease(LeaseCommand { update: None, .. }) => Some(Author::Gateway),
        Command::Checkpoint(CheckpointCommand::ReportCheck { .. } | CheckpointCommand::ReportLostVersion { .. }) => {
            Some(Author::QuorumGateway)
        }
        // `Ledger::check_evidence` requires other evidence for these.
        Command::Save(_)
        | Command::SetReplicas { .. }
        | Command::ShrinkStage(_)
        | Command::Register { .. }
        | Command::SettleFinalCharges(_)
        | Command::Contradiction(_)
        | Command::Admission(AdmissionCommand::Enqueue(_)) => None,
        // Every node verifies these, from the signatures that they contain or from its ledger.
        Command::Verdict(_)
        | Command::Checkpoint(CheckpointCommand::CompleteRollback { .. })
        | Command::Admission(
            AdmissionCommand::Vote { .. }
            | AdmissionCommand::Reveal { .. }
            | AdmissionCommand::Ratify { .. }
            | AdmissionCommand::Execute { .. }
            | AdmissionCommand::RepeatRevocation(_),
        ) => None,
        // The coordinator's own decisions. A false one costs time.
        Command::SetAvailability { .. }
        | Command::SetPlan(_)
        | Command::SetDepth(_)
        | Command::BeginRotation { .. }
        | Command::CommitSeed { .. }
        | Command::SetEpochStart { .. }
        | Command::Abort { .. }
        | Command::PenalizeLead(_)
        | Command::AnnounceEvictions { .. }
        | Command::Admission(AdmissionCommand::ExpireLearner(_)) => None,
    }
}

impl Ledger {
    /// Adds the signature of `member_id` if `command` needs its author's.
    pub fn sign_command(&self, command: Command, member_id: MemberId, signer: &Signer) -> Submission {
        let evidence = get_required_author(&command).map_or(Evidence::None, |_| {
            let signature = signer.sign(AUTHOR_DOMAIN, &(self.get_run_id(), self.index, encode_versioned(&command)));
            Evidence::Author(AuthorSignature { member_id, ledger_index: self.index, signature })
        });
        Submission { command, evidence }
    }

    pub(super) fn check_author(&self, command: &Command, evidence: &Evidence) -> Result<(), EvidenceError> {
        let Some(author) = get_required_author(command) else { return Ok(()) };
        let &Evidence::Author(AuthorSignature { member_id, ledger_index, ref signature }) = evidence else {
            return Err(EvidenceError::Missing("its author's signature"));
        };
        let member = self.members.get(&member_id).filter(|member| match author {
            Author::Member(expected_id) => member_id == expected_id,
            Author::QuorumMember(expected_id) => member_id == expected_id && self.is_quorum_member(member_id),
            Author::Gateway => member.stage_index == 0,
            Author::QuorumGateway => member.stage_index == 0 && self.is_quorum_member(member_id),
        });
        let public_key = member.ok_or(EvidenceError::UnauthorizedAuthor(member_id))?.public_key;
        if self.admission.is_removed(member_id) || self.index.abs_diff(ledger_index) > MAX_SIGNATURE_AGE_INDICES {
            return Err(EvidenceError::Outdated);
        }
        let content = (self.get_run_id(), ledger_index, encode_versioned(command));
        public_key
            .verify(AUTHOR_DOMAIN, &content, signature)
            .then_some(())
            .ok_or(EvidenceError::InvalidSignature(member_id))
    }
}
