//! The messages that carry the ledger outside consensus.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::identity::Signature;
use crate::ledger::{Entry, Lineage, MemberId};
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
    /// The sender has stopped because of a fork. It answers a `SnapshotRequest` with both ledgers.
    ForkNotice {
        generation_number: u64,
    },
}

/// The statement of `signer` that a ledger state is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endorsement {
    pub signer: MemberId,
    /// The result of `Ledger::compute_state_digest`.
    pub state_digest: Digest,
    pub signature: Signature,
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
