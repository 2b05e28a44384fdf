//! The messages that carry the ledger outside consensus.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::CoordinatorAnnouncement;
use crate::identity::Signature;
use crate::ledger::admission::Certificate;
use crate::ledger::{Entry, Ledger, Lineage, MemberId};
use crate::version::Digest;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedMessage {
    /// Asks for everything after `index`.
    Request {
        index: u64,
    },
    /// Sent by a node whose ledger is too old to name the voter that endorsed the entries.
    SnapshotRequest,
    Entries(Box<EntryBatch>),
    Snapshot(Box<Snapshot>),
    /// A restarted voter asks what the recipient knows to be committed.
    WitnessRequest {
        survey_id: u64,
    },
    WitnessReport(Box<WitnessReport>),
    /// The sender has stopped because of a fork. It answers a `SnapshotRequest` with both ledgers.
    ForkNotice {
        generation_number: u64,
    },
    /// Asks for `Durable` once the recipient's disk holds this state or a descendant.
    DurabilityRequest(LedgerStateId),
    Durable(LedgerStateId),
    /// Asks which side of a fork the recipient is on.
    LineageRequest,
    Lineage(Lineage),
    /// Replaces `Durable` while the sender cannot rule out that its disk has lost a promise to a recovery.
    DurableAfterRestart(LedgerStateId),
}

/// Identifies the ledger after one entry of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerStateId {
    pub index: u64,
    pub history_digest: Digest,
}

impl LedgerStateId {
    pub fn from_ledger(ledger: &Ledger) -> Self {
        Self { index: ledger.index, history_digest: ledger.history_digest }
    }
}

/// The statement of `signer` that a ledger state is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endorsement {
    pub signer: MemberId,
    /// The result of `Ledger::compute_state_digest`.
    pub state_digest: Digest,
    pub signature: Signature,
    /// Present only if `signer` votes but is not in the voter chain yet, which happens while a run forms.
    pub(crate) certificate: Option<Box<Certificate>>,
}

/// Consecutive entries, and the endorsement of the state after the last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryBatch {
    pub entries: Vec<Entry>,
    pub endorsement: Endorsement,
}

/// The bytes of `Ledger::to_bytes`, and their endorsement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub bytes: Bytes,
    pub endorsement: Endorsement,
}

/// The transfer of a snapshot that is too large for one message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotTransfer {
    /// Replaces the snapshot of a ledger with this index and lineage.
    Offer {
        index: u64,
        lineage: Lineage,
    },
    /// The first request with a `transfer_id` fixes the state, which may be later than the offered one.
    ChunkRequest {
        transfer_id: u64,
        offset: usize,
    },
    Chunk {
        transfer_id: u64,
        offset: usize,
        bytes: Bytes,
        total_byte_count: usize,
        endorsement: Box<Endorsement>,
    },
}

/// The message that a [`SnapshotTransfer`] replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SnapshotKind {
    /// `AdmissionMessage::Ledger`.
    Admission,
    /// `FeedMessage::Snapshot` with the sender's ledger.
    Feed,
    /// `FeedMessage::Snapshot` with the other ledger of a recorded fork.
    Fork,
    /// `RecoveryMessage::Ledger` with the sender's ledger.
    Restart,
    /// `RecoveryMessage::Ledger` with the ledger that the sender has archived.
    Archive,
}

impl SnapshotKind {
    /// Whether the first voter of a restart has requested the snapshot, which may be older than its own ledger.
    pub(crate) fn is_for_restart(self) -> bool {
        matches!(self, Self::Restart | Self::Archive)
    }
}

/// What a member knew to be committed when it received the request of the survey `survey_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessReport {
    pub survey_id: u64,
    pub ledger_index: u64,
    /// The announcement with the highest term that the member has seen.
    #[serde(rename = "hint")]
    pub announcement: Option<CoordinatorAnnouncement>,
    /// The member's ledger names its present process, so it is newer than anything that its disk may have lost.
    pub is_registered: bool,
}
