//! The messages with which replicas verify each other's training results (`docs/design/security.md`).

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_model::compute::{ResultKind, TensorKind};

use super::{Message, Priority, StepTag};
use crate::identity::Signature;
use crate::ledger::{MemberId, Offense};
use crate::version::Digest;

/// One of the results that a replica sends in a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ResultItem {
    Tensor { kind: TensorKind, microbatch_index: u32 },
    Contribution { revision: u64, shard_index: usize },
    Sum { revision: u64, shard_index: usize },
}

impl ResultItem {
    pub fn get_kind(self) -> ResultKind {
        match self {
            Self::Tensor { kind, .. } => kind.into(),
            Self::Contribution { .. } => ResultKind::WeightGradient,
            Self::Sum { .. } => ResultKind::ShardSum,
        }
    }
}

/// Names a result and its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultId {
    pub tag: StepTag,
    pub item: ResultItem,
    pub digest: Digest,
}

impl ResultId {
    /// A challenger's results of one kind must ascend in this order.
    pub(crate) fn get_order(&self) -> (u64, u64) {
        (self.tag.attempt, self.tag.position.step)
    }
}

/// A receiver's request that the producer prove a result.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Challenge {
    pub result: ResultId,
    /// The replica that is to recompute the result.
    pub checker: MemberId,
    /// Selects the sketches of a contribution.
    pub seed: u64,
    /// Earlier challenges were not answered in time, so this one must not wait for an idle processor or link.
    pub is_urgent: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VerificationMessage {
    Challenge(Challenge),
    /// The producer of a contribution has fixed the sketch of each of its microbatches.
    Commitment {
        result: ResultId,
        digest: Digest,
        norms: Vec<f32>,
    },
    /// The challenger's choice among those microbatches.
    Selection {
        result: ResultId,
        term_index: usize,
    },
    /// Asks for the signature of a result that the sender has received.
    SignatureRequest(ResultId),
    ResultSignature {
        result: ResultId,
        signature: Signature,
    },
    /// Consecutive bytes of a signed claim with its inputs, from the producer to the checker or from that to its stage.
    Evidence {
        offset: usize,
        byte_count: usize,
        is_urgent: bool,
        bytes: Bytes,
    },
    /// The checker's signature, which the producer passes on to the challenger.
    Approval {
        producer: MemberId,
        result: ResultId,
        signature: Signature,
    },
    /// Goes to the party that has won a dispute, which collects the verdict.
    Vote {
        member_id: MemberId,
        offense: Offense,
        signature: Signature,
    },
}

impl VerificationMessage {
    pub(super) fn get_priority(&self) -> Priority {
        match self {
            Self::Evidence { is_urgent: true, .. } => Priority::Serving,
            Self::Evidence { .. } => Priority::Bulk,
            _ => Priority::Control,
        }
    }

    pub(super) fn is_derived_from_weights(&self) -> bool {
        matches!(self, Self::Commitment { .. } | Self::Evidence { .. })
    }
}

impl From<VerificationMessage> for Message {
    fn from(message: VerificationMessage) -> Self {
        Self::Verification(message)
    }
}
