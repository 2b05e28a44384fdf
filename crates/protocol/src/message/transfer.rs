//! The messages of state transfer. A chunk has at most 256 KiB and its Merkle proof, whatever the stage's size.

use serde::{Deserialize, Serialize};
use shapeshift_model::Seed;

use crate::blob::{BlobId, ProvenChunk};
use crate::ledger::amendments::SettingChanges;
use crate::version::{Digest, Position, Version, VersionRecord};

/// The most operations in one message.
pub(crate) const MAX_OFFER_COUNT: usize = 64;
/// The bytes of updates that a source may push after each `RenewPin` that subscribes.
pub(crate) const PUSH_CREDIT_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferMessage {
    /// Asks for the operations that follow `parent`.
    SuccessorRequest {
        parent: Version,
    },
    /// Consecutive operations. If `is_pushed`, their chunks follow without a request.
    Successors {
        operations: Vec<(VersionRecord, OperationOffer)>,
        is_pushed: bool,
    },
    /// Asks the source to keep the operations after `position`, and with `is_subscription` to push its new ones.
    RenewPin {
        position: Position,
        is_subscription: bool,
    },
    /// Asks the source to pin `version`, or its saved version if that is newer.
    SnapshotRequest {
        version: Version,
    },
    Snapshot {
        blob_id: BlobId,
        byte_count: usize,
    },
    /// The source cannot answer the request that named `version`.
    Unavailable {
        version: Version,
    },
    ChunkRequest {
        blob_id: BlobId,
        chunk_index: usize,
    },
    /// `bytes` is `None` if the source does not have the blob.
    Chunk {
        blob_id: BlobId,
        chunk_index: usize,
        bytes: Option<Box<ProvenChunk>>,
    },
    Checkpoint(CheckpointMessage),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperationOffer {
    Update {
        learning_rate_scale: f32,
        root: Digest,
        byte_count: usize,
        #[serde(default, skip_serializing_if = "SettingChanges::is_empty")]
        setting_changes: SettingChanges,
    },
    Fold {
        seeds: Vec<Seed>,
    },
}

/// Copies a checkpoint between two vetted members of a stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckpointMessage {
    /// Repeated until the source sends `Offer`.
    Request {
        version: Version,
    },
    /// The source is reading and verifying the requested checkpoint.
    Preparing,
    Offer {
        blob_id: BlobId,
        byte_count: usize,
    },
    ChunkRequest {
        blob_id: BlobId,
        chunk_index: usize,
    },
    Chunk {
        blob_id: BlobId,
        chunk_index: usize,
        bytes: Box<ProvenChunk>,
    },
}
