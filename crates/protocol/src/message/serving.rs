//! Inference traffic. Stages between the first and the last receive activations only, never tokens.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use shapeshift_model::compute::OutputKind;

use crate::inference::{Failure, SampledToken, Scores, ServingError, TracedStream};
use crate::ledger::MemberId;
use crate::ledger::evidence::SignedResult;
use crate::ledger::serving::{FinalCharges, ModelVersion};
use crate::version::Position;

/// Names one sequence's route and key-value caches. A retry opens a new stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub gateway: MemberId,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServingMessage {
    /// To the next stage.
    Batch(Batch),
    /// Confirms the arrival of batches. `load_microseconds` estimates the delay that a new stream would meet.
    Receipt {
        batch_numbers: Vec<u64>,
        refusals: Vec<(StreamId, Failure)>,
        load_microseconds: u32,
        /// The part of the sender's cache memory that requests in progress hold.
        #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
        cache_percentage: u8,
    },
    /// To the next stage: these streams' caches can be freed.
    Close(Vec<StreamId>),
    /// From the last stage to the gateway, for a stream that is scored or that continues an answer with penalties.
    TargetsRequest {
        stream_number: u64,
    },
    Targets {
        stream_number: u64,
        targets: Vec<u32>,
    },
    /// From the last stage to the gateway.
    Results {
        position: Position,
        results: Vec<ChunkResult>,
    },
    /// From any other stage to stage 0, which runs the probe on the sender's behalf.
    ProbeRequest {
        request_id: u64,
    },
    ProbeResult {
        request_id: u64,
        result: Result<Scores, ServingError>,
    },
    /// From any stage to the gateway: the stream is late because it was moved to another replica.
    Rerouted {
        stream_number: u64,
    },
    /// From any stage to the gateway: the stream cannot continue.
    Failed {
        stream_number: u64,
        failure: Failure,
        /// The recipient of the sender's chunks, if that has refused them or not answered.
        next_replica: Option<MemberId>,
    },
    /// From a gateway to a replica of stage 0 that computes a lane.
    TokenBatch(Batch),
    /// From a gateway to other operators, who propose these charges if the gateway does not.
    Charges(Box<FinalCharges>),
    /// To the next stage: after the given number of chunks, each stream is a prefix cache, which may be evicted.
    Suspend(Vec<(StreamId, u32)>),
    /// From the last stage to the gateway, for a chunk whose masks have not arrived before it.
    MasksRequest {
        stream_number: u64,
        index: u32,
    },
    /// The tokens that a grammar allows after each node of a chunk's draft tree. No other stage may see them.
    Masks {
        stream_number: u64,
        index: u32,
        masks: Vec<Bytes>,
    },
    /// To the next stage: the results of these streams are late, so their gateways need a `TraceReport`.
    Trace(Vec<StreamId>),
    /// From any stage to the gateway.
    TraceReport(Vec<TracedStream>),
}

/// Chunks of one version that take the same hop. An empty batch only asks for a receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub number: u64,
    pub position: Position,
    pub chunks: Vec<Chunk>,
}

/// The next rows of a stream: consecutive tokens, then a draft tree whose root is the last of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub stream: StreamId,
    /// Counts the stream's chunks from zero.
    pub index: u32,
    /// An index at which the ledger pins the stream's version. A receiver that is behind it waits before it refuses.
    pub ledger_index: u64,
    /// See `ModelVersion::checkpoint`.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub checkpoint: Option<Position>,
    /// The rows, drafts included, for which the stream's cache needs memory. A later chunk can raise it.
    pub capacity: u32,
    /// The nodes of the previous chunk's draft tree that stay in the cache, without the root.
    pub accepted_nodes: Vec<u16>,
    /// In the first chunk of a further answer or scored document on this stream, the length of the prefix that stays in
    /// the cache.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub resumed_length: Option<u32>,
    /// The number of consecutive tokens.
    pub token_count: u32,
    /// See `DraftTree::parents`.
    pub draft_parents: Vec<u16>,
    pub output: OutputKind,
    /// In chunk 0, the members that have computed it. Each one is appended by its successor, not by itself.
    pub route: Vec<MemberId>,
    /// In chunk 0, the replicas that the route should avoid, with their penalties.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub suspects: Vec<(MemberId, u32)>,
    /// The number of parallel routes of a verified stream, and otherwise zero.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub lane_count: u8,
    /// In chunk 0, two replicas of one stage that have disagreed. The first two lanes take them again.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub disputants: Option<[MemberId; 2]>,
    /// In chunk 0, the recipient's `cache_percentage` above which its sender knows a replica with much more free memory.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub max_cache_percentage: Option<u8>,
    /// In a verified stream, the concatenated attestations of the members that have computed this chunk.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub attestations: Bytes,
    /// In chunk 0 of a stream with a third lane, a secret that keeps later stages from guessing the tokens by the signed
    /// results of stage 0, which removes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input_salt: Option<[u8; 32]>,
    /// The signed results of the members that have computed this chunk, in a stream with a third lane.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signed_results: Vec<SignedResult>,
    /// Little-endian f32 activations; inside a gateway, before stage 0, u32 tokens.
    pub payload: Bytes,
}

impl Chunk {
    /// `position` is that of the chunk's batch.
    pub(crate) fn get_version(&self, position: Position) -> ModelVersion {
        ModelVersion { position, checkpoint: self.checkpoint }
    }

    /// Whether `payload`, which must hold activations, is finite.
    pub(crate) fn has_finite_activations(&self) -> bool {
        self.payload.as_chunks().0.iter().all(|bytes| f32::from_le_bytes(*bytes).is_finite())
    }

    /// Whether the last stage samples from this chunk under masks.
    pub(crate) fn needs_masks(&self) -> bool {
        matches!(self.output, OutputKind::Detailed { sampling: Some(_), options, .. } if options.has_masks)
    }

    pub(crate) fn get_penalty(&self, member_id: MemberId) -> u32 {
        self.suspects.iter().find(|(suspect, _)| *suspect == member_id).map_or(0, |(_, penalty)| *penalty)
    }

    pub(crate) fn get_row_count(&self) -> usize {
        self.token_count as usize + self.draft_parents.len()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkResult {
    pub stream_number: u64,
    pub index: u32,
    pub route: Vec<MemberId>,
    pub tokens: Vec<SampledToken>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub attestations: Bytes,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signed_results: Vec<SignedResult>,
}
