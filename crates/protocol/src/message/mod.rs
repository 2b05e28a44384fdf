//! Messages between nodes. The transport authenticates the sender and binds each connection to one run and
//! the protocol version.

mod admission;
mod control;
mod feed;
mod monitoring;
mod recovery;
mod seed;
mod serving;
mod step;
mod transfer;
mod verification;
mod version_checksum;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::admission::{AdmissionMessage, ExpiryNotice, VoterMessage};
pub use self::control::{
    AnnouncementVersion, AwaitedResult, ControlMessage, CoordinatorAnnouncement, CopyId, Health, Heartbeat,
    MemberReport, MemberSummary, MissingInput, PassLag, Performance, Presence, Refutation, SeedName, StageReport,
};
pub use self::feed::{
    CommitteeChange, Endorsement, EntryBatch, FeedMessage, LedgerStateId, LockedEntry, Snapshot, SnapshotKind,
    SnapshotTransfer,
};
pub use self::monitoring::{Bottleneck, PassCounts, Resource, ResourceTimes, StageMetrics};
pub use self::recovery::{FinalState, Handshake, LedgerReport, RecoveryMessage, RecoveryRefusal, RestartDraft};
pub use self::seed::SeedMessage;
pub use self::serving::{Batch, Chunk, ChunkResult, OutputKind, ServingMessage, StreamId};
pub use self::step::{Delegation, GradientPart, StepBody, StepMessage, StepTag, TensorKind};
pub use self::transfer::{CheckpointMessage, OperationOffer, TransferMessage};
pub(crate) use self::transfer::{MAX_OFFER_COUNT, PUSH_CREDIT_BYTES};
pub use self::verification::{Challenge, ResultId, ResultItem, VerificationMessage};
pub use self::version_checksum::{ChecksumTrace, StepKey, VersionChecksums};
use crate::compression::{compress_record, decompress_record};
use crate::encoding::{DecodeError, TAGGED_FORMAT, append_tagged, decode_known_fields, encode_versioned, split_header};
use crate::ledger::Ledger;
pub use crate::protocol_version::PROTOCOL_VERSION;
use crate::size_limits::{MAX_CONTROL_MESSAGE_BYTES, MAX_TRANSFER_MESSAGE_BYTES};

/// The transport's limit, which also applies after decompression.
const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// Covers the field names of a tensor message, so that its buffer is allocated once.
const TAG_CAPACITY: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Control(ControlMessage),
    Feed(FeedMessage),
    Step(StepMessage),
    Seed(SeedMessage),
    Transfer(TransferMessage),
    Admission(AdmissionMessage),
    Serving(ServingMessage),
    Verification(VerificationMessage),
    Recovery(RecoveryMessage),
    Consensus(shapeshift_bft::Message),
}

/// A message that cannot contain weights, tensors or seeds. Only these may go to a peer that is not a certified member.
pub(crate) struct PublicMessage(Message);

impl From<FeedMessage> for PublicMessage {
    fn from(message: FeedMessage) -> Self {
        Self(Message::Feed(message))
    }
}

impl From<AdmissionMessage> for PublicMessage {
    fn from(message: AdmissionMessage) -> Self {
        Self(Message::Admission(message))
    }
}

impl From<RecoveryMessage> for PublicMessage {
    fn from(message: RecoveryMessage) -> Self {
        Self(Message::Recovery(message))
    }
}

impl From<shapeshift_bft::Message> for PublicMessage {
    fn from(message: shapeshift_bft::Message) -> Self {
        Self(Message::Consensus(message))
    }
}

impl From<PublicMessage> for Message {
    fn from(message: PublicMessage) -> Self {
        message.0
    }
}

/// The stages that may receive a message, relative to the sender's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Weights, optimizer state, weight gradients and initial seeds.
    OwnStage,
    /// Activations.
    NextStage,
    /// Activation gradients.
    PreviousStage,
    /// Targets, which only stage 0 has.
    LastStage,
    /// Outputs of the last stage.
    FirstStage,
    /// The seed of the boundary that is the input of the stage with this index.
    Boundary(usize),
}

/// Transport classes, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Control,
    Serving,
    Tensor,
    Bulk,
}

impl Message {
    /// Returns the variant's index, followed by its content as a record. Tensors and seeds are never compressed.
    pub fn encode(&self) -> Bytes {
        match self {
            Self::Control(content) => compress_variant(0, content),
            Self::Feed(content) => compress_variant(1, content),
            Self::Step(content) => encode_variant(2, content),
            Self::Seed(content) => encode_variant(3, content),
            Self::Transfer(content) => encode_variant(4, content),
            Self::Admission(content) => compress_variant(5, content),
            Self::Serving(content @ ServingMessage::Batch(_)) => encode_variant(6, content),
            Self::Serving(content) => compress_variant(6, content),
            Self::Verification(content) => encode_variant(7, content),
            Self::Recovery(content) => compress_variant(8, content),
            Self::Consensus(content) => compress_variant(9, content),
        }
    }

    /// Ignores unknown fields, which a newer build of one protocol version may add if they are only advisory.
    ///
    /// Refuses an oversized message before it allocates. Decoded lists can be far larger than their encoding, so the
    /// variants that carry no tensor or ledger have a lower limit than the transport's.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (variant_index, content) = split_header(bytes)?;
        match variant_index {
            0 => decode_variant(content, MAX_CONTROL_MESSAGE_BYTES).map(Self::Control),
            1 => decode_variant(content, MAX_MESSAGE_BYTES).map(Self::Feed),
            2 => decode_variant(content, MAX_MESSAGE_BYTES).map(Self::Step),
            3 => decode_variant(content, MAX_MESSAGE_BYTES).map(Self::Seed),
            4 => decode_variant(content, MAX_TRANSFER_MESSAGE_BYTES).map(Self::Transfer),
            5 => decode_variant(content, MAX_MESSAGE_BYTES).map(Self::Admission),
            6 => decode_variant(content, MAX_MESSAGE_BYTES).map(Self::Serving),
            7 => decode_variant(content, MAX_CONTROL_MESSAGE_BYTES).map(Self::Verification),
            8 => decode_variant(content, MAX_MESSAGE_BYTES).map(Self::Recovery),
            9 => decode_variant(content, MAX_MESSAGE_BYTES).map(Self::Consensus),
            _ => Err(DecodeError::UnsupportedVersion(variant_index)),
        }
    }

    /// The size of the payload of a `Priority::Tensor` message.
    pub(crate) fn get_tensor_byte_count(&self) -> Option<usize> {
        if let Self::Step(message) = self { message.get_payload().map(Bytes::len) } else { None }
    }

    /// The payload of a `Priority::Tensor` message, which a transport may carry outside the encoding to avoid copies.
    pub fn get_tensor_payload_mut(&mut self) -> Option<&mut Bytes> {
        let Self::Step(message) = self else { return None };
        match &mut message.body {
            StepBody::Tensor { bytes, .. } => Some(bytes),
            StepBody::Contribution(part) | StepBody::Shard(part) => Some(&mut part.bytes),
            StepBody::TensorRequest { .. } | StepBody::ReductionRequest { .. } => None,
        }
    }

    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Step(message) if message.get_payload().is_some() => Priority::Tensor,
            Self::Transfer(TransferMessage::Chunk { .. }) => Priority::Bulk,
            Self::Transfer(TransferMessage::Checkpoint(CheckpointMessage::Chunk { .. })) => Priority::Bulk,
            // A chunk that overtook its offer would be dropped, and then awaited until the source's timeout.
            Self::Transfer(TransferMessage::Successors { is_pushed: true, .. }) => Priority::Bulk,
            Self::Feed(FeedMessage::Snapshot(_)) => Priority::Serving,
            Self::Admission(message) => message.get_priority(),
            Self::Verification(message) => message.get_priority(),
            Self::Recovery(message) => message.get_priority(),
            Self::Serving(ServingMessage::Receipt { .. }) => Priority::Control,
            Self::Serving(_) => Priority::Serving,
            _ => Priority::Control,
        }
    }

    /// Orders messages within a priority. The oldest step goes first, because all later ones depend on its update.
    /// Within a step, the message with the most hops ahead of it goes first (`journal/full-links.md`). A stripe's sums
    /// precede the contributions to later stripes, so that the update overlaps the whole reduction.
    /// Heartbeats and reports precede blocks, whose upload would otherwise look like an outage of their sender.
    pub fn get_rank(&self) -> u64 {
        let Self::Step(StepMessage { tag, body, .. }) = self else { return matches!(self, Self::Consensus(_)).into() };
        let phase_index = match body {
            StepBody::Tensor { kind: TensorKind::Activation | TensorKind::Targets, .. } => 0,
            StepBody::Tensor { kind: TensorKind::Gradient, .. } => 1,
            StepBody::Contribution(part) | StepBody::Shard(part) => 2 + u64::from(part.stripe_index),
            StepBody::TensorRequest { .. } | StepBody::ReductionRequest { .. } => return 0,
        };
        tag.position.step.saturating_mul(2 << u16::BITS).saturating_add(phase_index)
    }

    /// The stages that may receive this message, or `None` if it contains nothing derived from weights or seeds.
    pub fn get_audience(&self, ledger: &Ledger) -> Option<Audience> {
        match self {
            Self::Step(message) => match message.body {
                StepBody::Tensor { kind: TensorKind::Activation, .. } => Some(Audience::NextStage),
                StepBody::Tensor { kind: TensorKind::Gradient, .. } => Some(Audience::PreviousStage),
                StepBody::Tensor { kind: TensorKind::Targets, .. } => Some(Audience::LastStage),
                _ => message.get_payload().map(|_| Audience::OwnStage),
            },
            Self::Seed(SeedMessage::Seed { .. }) if ledger.saved.is_none() => Some(Audience::OwnStage),
            Self::Seed(SeedMessage::Seed { boundary_index, .. }) => Some(Audience::Boundary(*boundary_index)),
            Self::Transfer(_) => Some(Audience::OwnStage),
            Self::Verification(message) => message.is_derived_from_weights().then_some(Audience::OwnStage),
            Self::Serving(ServingMessage::Batch(_)) => Some(Audience::NextStage),
            Self::Serving(ServingMessage::TokenBatch(_)) => Some(Audience::OwnStage),
            Self::Serving(ServingMessage::Targets { .. } | ServingMessage::Masks { .. }) => Some(Audience::LastStage),
            Self::Serving(ServingMessage::Results { .. }) => Some(Audience::FirstStage),
            Self::Serving(_) => None,
            Self::Control(_)
            | Self::Feed(_)
            | Self::Admission(_)
            | Self::Recovery(_)
            | Self::Consensus(_)
            | Self::Seed(SeedMessage::Request { .. }) => None,
        }
    }
}

fn encode_variant(variant_index: u8, content: &impl Serialize) -> Bytes {
    let value_byte_count = postcard::experimental::serialized_size(content).expect("messages are serializable");
    let mut bytes = Vec::with_capacity(value_byte_count + TAG_CAPACITY);
    bytes.extend([variant_index, TAGGED_FORMAT]);
    append_tagged(bytes, content).into()
}

fn compress_variant(variant_index: u8, content: &impl Serialize) -> Bytes {
    [&[variant_index], compress_record(encode_versioned(content)).as_slice()].concat().into()
}

fn decode_variant<T: DeserializeOwned>(content: &[u8], max_byte_count: usize) -> Result<T, DecodeError> {
    decode_known_fields(&decompress_record(content, max_byte_count)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Command;
    use crate::message::OperationOffer;
    use crate::version::{Digest, Position, Version, VersionRecord};

    #[test]
    fn refuse_oversized_lists() {
        let version = Version { position: Position { step: 0, epoch: 0 }, digest: Digest([0; 32]) };
        let seed_commitments = vec![version.digest; 1 << 18];
        let record = VersionRecord {
            version,
            parent: None,
            attempt: 0,
            seed_commitments,
            training_loss: None,
            checksum: None,
            ignored_target_count: None,
            plan_revision: None,
        };
        let fold = OperationOffer::Fold { seeds: Vec::new() };
        for message in [
            Message::Control(ControlMessage::Proposals(vec![Command::Abort { attempt: u64::MAX }.into(); 200_000])),
            Message::Transfer(TransferMessage::Successors { operations: vec![(record, fold)], is_pushed: false }),
        ] {
            assert!(matches!(Message::decode(&message.encode()), Err(DecodeError::Oversized { .. })));
        }
    }
}
