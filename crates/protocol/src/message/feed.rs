//! The messages that carry the ledger outside consensus.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_bft::{Block, Committee, Header, VoteSet};
use std::sync::Arc;

use crate::ledger::{Entry, Ledger, Lineage, MemberId};
use crate::version::Digest;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedMessage {
    /// Asks for everything after `index`.
    Request {
        index: u64,
    },
    /// Sent by a node that cannot verify the entries with its ledger.
    SnapshotRequest,
    Entries(Box<EntryBatch>),
    Snapshot(Box<Snapshot>),
    /// The sender's last block, for a validator that has another one.
    Tip(Box<Endorsement>),
    /// The sender has stopped because of a fork. It answers a `SnapshotRequest` with both ledgers.
    ForkNotice {
        generation_number: u64,
    },
    /// Like `Entries`, from a lead or a voter. The receiver passes them on to `recipients`.
    Relay {
        batch: Box<EntryBatch>,
        recipients: Vec<MemberId>,
    },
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

/// A committed block as the proof of the ledger state after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endorsement {
    pub state: LedgerStateId,
    /// The result of `Ledger::compute_state_digest`.
    pub state_digest: Digest,
    pub header: Header,
    pub certificate: VoteSet,
    /// The committee that has decided the block, if the block has replaced it.
    pub previous_committee: Option<Committee>,
    /// The blocks that lead from the last ratified committee to the present one, if those have too few common validators.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub committee_changes: Vec<CommitteeChange>,
}

/// A block that has replaced `previous_committee`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitteeChange {
    pub state: LedgerStateId,
    pub state_digest: Digest,
    pub header: Header,
    pub certificate: VoteSet,
    pub previous_committee: Committee,
}

/// A block with an entry that a quorum has prevoted, and that some node may therefore have committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockedEntry {
    pub block: Arc<Block>,
    pub prevotes: VoteSet,
}

/// Consecutive entries, and the endorsement of the last one. Only that may change the committee.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryBatch {
    pub entries: Vec<Entry>,
    pub endorsement: Endorsement,
}

/// The bytes of `Ledger::to_bytes`, and their endorsement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub bytes: Bytes,
    /// `None` for the first ledger of a restart, which its seal covers, and for a ledger of an earlier release.
    pub endorsement: Option<Endorsement>,
}

/// The transfer of a snapshot that is too large for one message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotTransfer {
    /// Replaces the snapshot of a ledger with this index and lineage.
    Offer { index: u64, lineage: Lineage },
    /// The first request with a `transfer_id` fixes the state, which may be later than the offered one.
    ChunkRequest { transfer_id: u64, offset: usize },
    Chunk {
        transfer_id: u64,
        offset: usize,
        bytes: Bytes,
        total_byte_count: usize,
        /// Only in the first chunk.
        endorsement: Option<Box<Endorsement>>,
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
