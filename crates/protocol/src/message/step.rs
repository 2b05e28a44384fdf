//! The messages of a training step.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use shapeshift_model::compute::TensorKind;

use super::{ResultItem, VersionChecksums};
use crate::encoding::is_default;
use crate::identity::Signature;
use crate::ledger::{Ledger, MemberId};
use crate::version::{Digest, Position};

/// What a message belongs to. All of it must match the receiver's ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepTag {
    /// The position that the step produces.
    pub position: Position,
    pub attempt: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepMessage {
    pub tag: StepTag,
    /// The sender's ledger index. A receiver that is behind it defers a mismatch instead of rejecting it.
    pub ledger_index: u64,
    pub body: StepBody,
}

/// A part of a stage's gradient.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GradientPart {
    /// The revision of the stage's plan, which fixes contributors, microbatches and shard owners.
    pub revision: u64,
    /// The version at which the gradient was computed.
    pub parent_digest: Digest,
    pub shard_index: usize,
    /// The summed loss of the microbatches in this part; zero before the last stage.
    pub loss: shapeshift_model::LossSum,
    /// The wrapping sum of those microbatches' `VersionChecksums::total`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u32>,
    /// The shard's encoded blocks, or a shorter Zstandard frame of them.
    pub bytes: Bytes,
    /// Determines only the order of sending.
    #[serde(default, skip_serializing_if = "is_default")]
    pub stripe_index: u16,
    /// Present in a sum that another replica than its owner broadcasts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delegation: Option<Box<Delegation>>,
}

/// The signature with which `owner` lets `delegate` broadcast one sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delegation {
    pub owner: MemberId,
    pub delegate: MemberId,
    pub signature: Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StepBody {
    Tensor {
        kind: TensorKind,
        microbatch_index: u32,
        #[serde(default, skip_serializing_if = "is_default")]
        checksums: VersionChecksums,
        bytes: Bytes,
    },
    /// Asks for tensors that have not arrived.
    TensorRequest { kind: TensorKind, microbatch_indices: Vec<u32> },
    /// One replica's sum, sent to the shard's owner.
    Contribution(GradientPart),
    /// The stage's sum, broadcast by the shard's owner or its delegate.
    Shard(GradientPart),
    /// Asks for parts that have not arrived, and for the whole update once the recipient has one.
    ReductionRequest { revision: u64, contribution_indices: Vec<usize>, shard_indices: Vec<usize> },
}

impl StepBody {
    /// The result in the message, with its bytes. A request has none.
    pub fn get_result(&self) -> Option<(ResultItem, &Bytes)> {
        match *self {
            Self::Tensor { kind, microbatch_index, ref bytes, .. } => {
                Some((ResultItem::Tensor { kind, microbatch_index }, bytes))
            }
            Self::Contribution(GradientPart { revision, shard_index, ref bytes, .. }) => {
                Some((ResultItem::Contribution { revision, shard_index }, bytes))
            }
            Self::Shard(GradientPart { revision, shard_index, ref bytes, .. }) => {
                Some((ResultItem::Sum { revision, shard_index }, bytes))
            }
            Self::TensorRequest { .. } | Self::ReductionRequest { .. } => None,
        }
    }
}

impl StepMessage {
    /// Whether no recipient can use this message from `stage_index` once it has `ledger`.
    pub(crate) fn is_obsolete(&self, ledger: &Ledger, stage_index: usize) -> bool {
        let (step, saved_step) = (self.tag.position.step, ledger.get_saved_step());
        match &self.body {
            // A replica that is just behind still completes a saved step from the broadcast.
            StepBody::Shard(_) if step <= saved_step => step + 1 < saved_step,
            _ if step <= saved_step || self.tag.attempt != ledger.attempt => true,
            StepBody::Contribution(part) | StepBody::Shard(part) => {
                ledger.get_plan(step).is_some_and(|plan| plan.stages[stage_index].revision != part.revision)
            }
            _ => false,
        }
    }

    /// The activations, gradients or targets in the message. A request has none.
    pub fn get_payload(&self) -> Option<&Bytes> {
        self.body.get_result().map(|(_, bytes)| bytes)
    }
}
