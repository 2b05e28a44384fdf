//! Admission's messages.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Priority, Snapshot, SnapshotKind, SnapshotTransfer};
use crate::genesis::{Contact, Genesis};
use crate::introduction::IntroductionDetails;
use crate::ledger::admission::{Certificate, InvitationError, MachineClaim, Proposal, Redemption};
use crate::ledger::recovery::AcceptedLoss;
use crate::ledger::serving::FinalCharges;
use crate::message::Message;

/// A message about joining, certificates or the draw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdmissionMessage {
    /// From an applicant, or a member that reaches no coordinator, to any member.
    IntroductionRequest,
    /// The genesis, and some current voters.
    Introduction {
        genesis: Arc<Genesis>,
        voters: Vec<Contact>,
        #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
        details: Box<IntroductionDetails>,
    },
    /// From an applicant to a voter. It is repeated until the applicant is assigned or refused.
    JoinRequest {
        redemption: Box<Redemption>,
        addresses: Vec<String>,
        #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
        claim: MachineClaim,
    },
    /// The applicant waits for the draw. `position` counts from 1; it is `None` until the ledger has the applicant.
    Queued {
        position: Option<usize>,
    },
    Refused(InvitationError),
    /// The ledger names the applicant, who should copy it from one of `sources`.
    Assigned {
        sources: Vec<Contact>,
    },
    LedgerRequest,
    Ledger(Box<Snapshot>),
    /// The answer to any message from a removed identity: the proposal that removed it.
    Removed {
        proposal: Box<Proposal>,
        /// [`Ledger::get_generation_id`](crate::Ledger::get_generation_id) of the sender.
        generation_id: u64,
        /// That of the sender's last restart, by which the recipient lists the proposals that only it may have.
        accepted_loss: Option<Box<AcceptedLoss>>,
    },
    /// Asks a peer for its certificate.
    CertificateRequest,
    Certificate(Box<Certificate>),
    Voter(VoterMessage),
    /// The coordinator's answer to an expired proposal.
    ProposalExpired(ExpiryNotice),
    /// Every unguarded stage has `open_limit` open members. The applicant's invitation stays unspent.
    NoVacancy {
        open_limit: usize,
    },
    SnapshotTransfer(SnapshotKind, SnapshotTransfer),
    /// To a voter, from a temporary identity of a gateway's replaced process.
    FinalCharges(Box<FinalCharges>),
    /// The sender's ledger has no reservation of the `FinalCharges` that begin with `first_request_id`.
    FinalChargesSettled {
        first_request_id: u64,
    },
}

/// A message between validators about the draw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VoterMessage {
    /// The sender has proposed its commitment for this round of the draw.
    Committed { round: u64 },
    /// The sender's secret, so that the coordinator cannot claim that it was withheld.
    Secret { round: u64, secret: [u8; 32] },
}

impl AdmissionMessage {
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Ledger(_) => Priority::Serving,
            Self::SnapshotTransfer(_, SnapshotTransfer::Chunk { .. }) => Priority::Bulk,
            _ => Priority::Control,
        }
    }
}

impl From<AdmissionMessage> for Message {
    fn from(message: AdmissionMessage) -> Self {
        Self::Admission(message)
    }
}

impl From<VoterMessage> for Message {
    fn from(message: VoterMessage) -> Self {
        Self::Admission(AdmissionMessage::Voter(message))
    }
}

/// The coordinator's reason for dropping a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExpiryNotice {
    pub proposal_id: [u8; 16],
    /// The coordinator's clock, in seconds.
    pub unix_time: u64,
}
