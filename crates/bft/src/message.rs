//! Messages between engines. The transport authenticates the sender, and may lose, repeat or reorder messages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Block, Digest, NodeId, Segment, Signature, Submission, VoteSet, VoteSubject};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Submission(Submission),
    Proposal(Arc<Proposal>),
    Votes(VoteSet),
    /// From a proposer. The receiver verifies `content`, and forwards it to `recipients`. A proposal omits its parent
    /// certificate if the previous `Relay` to this receiver had it.
    Relay {
        content: RelayContent,
        recipients: Vec<NodeId>,
    },
    Segment(Segment),
    /// Requests the blocks, proposals and votes that the sender lacks.
    Inventory(Inventory),
    /// The receiver answers unless it has the same reporters, and forwards the query if `hop_count` is positive.
    HeightRequest {
        query: HeightQuery,
        hop_count: usize,
        reporters_digest: Digest,
    },
    HeightResponse {
        query: HeightQuery,
        reports: BTreeMap<NodeId, HeightReport>,
    },
    /// Asks for the receiver's signature of its committed block at `height`.
    RatificationRequest {
        height: u64,
    },
    RatificationResponse {
        height: u64,
        signature: Signature,
    },
}

impl Message {
    pub fn get_proposal(&self) -> Option<&Arc<Proposal>> {
        match self {
            Self::Proposal(proposal) | Self::Relay { content: RelayContent::Proposal(proposal), .. } => Some(proposal),
            _ => None,
        }
    }

    pub fn get_votes(&self) -> Option<&VoteSet> {
        match self {
            Self::Votes(set) | Self::Relay { content: RelayContent::Quorum(set), .. } => Some(set),
            _ => None,
        }
    }
}

/// What a proposer sends to every validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayContent {
    Proposal(Arc<Proposal>),
    Quorum(VoteSet),
}

/// Identifies one start or one read barrier of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeightQuery {
    pub requester: NodeId,
    pub nonce: u64,
}

/// A validator's committed height when it received a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeightReport {
    pub height: u64,
    /// The last round in which it had precommitted a block of the next height, which another node may have committed since.
    pub precommit_round: Option<u32>,
    /// Whether it had completed its own catch-up.
    pub is_voting: bool,
    /// See [`crate::Application::has_lost_votes`].
    pub has_lost_votes: bool,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub round: u32,
    /// The earlier round in which a quorum prevoted `block`; `None` for a new block.
    pub valid_round: Option<u32>,
    pub block: Arc<Block>,
    /// One for each of the block's commands.
    pub evidence: Vec<Bytes>,
    /// The precommits from which a new block's time is computed.
    pub parent_certificate: Option<VoteSet>,
    pub signature: Signature,
}

impl Proposal {
    /// Returns the digest that the proposer signs.
    pub fn compute_digest(&self, chain_id: Digest) -> Digest {
        let fields = (chain_id, self.round, self.valid_round, &self.block.header, &self.parent_certificate);
        Digest::compute("proposal", &fields)
    }
}

/// A node's tip, and what it holds for the next height.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub tip_height: u64,
    pub tip_digest: Digest,
    pub round: u32,
    /// The round and the block digest of each proposal.
    pub proposals: BTreeSet<(u32, Digest)>,
    /// Whether the sender has asked another validator for the missing proposals, or awaits them from a relay.
    pub omits_proposals: bool,
    /// Sorted validator indices.
    pub voters: BTreeMap<VoteSubject, Vec<u16>>,
}
