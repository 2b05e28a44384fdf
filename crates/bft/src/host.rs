//! The contract between the engine and the code that runs it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Block, Command, Committee, Digest, Message, Misbehavior, NodeId, Proposal, Ratification, Segment, VoteSet,
};

/// The replicated state machine. Except for the methods that describe this node, every result must depend only on
/// the arguments and the applied blocks.
pub trait Application {
    /// Returns whether `command` has valid `evidence` and may follow `preceding` in the next block. Commands are
    /// retransmitted, so this must reject one that is already applied or in `preceding`.
    fn check_command(&self, preceding: &[Command], command: &Command, evidence: &Bytes) -> bool;

    /// Returns whether any node may submit `command`. Otherwise only [`crate::Engine::propose_commands`] adds it to a block.
    fn accepts_submission(&self, command: &Command) -> bool;

    /// Returns whether this node votes against a valid `block` for a reason that only it may know, such as the eviction
    /// of a peer that it reaches. It still commits the block if a quorum does not object.
    fn has_objection(&self, block: &Block) -> bool;

    /// Returns whether this node has the state that private commands change. If so, it refuses redacted blocks, and
    /// otherwise it does not vote.
    fn has_private_state(&self) -> bool;

    /// Returns whether this node knows that its log may lack votes that it has signed. A catch-up counts at most `f`
    /// such validators.
    fn has_lost_votes(&self) -> bool {
        false
    }

    /// Returns whether this node waits briefly for more precommits than the quorum of `signers`, because the certificate
    /// of a block with commands would otherwise not convince its receivers.
    fn requires_more_signers(&self, _signers: &[NodeId]) -> bool {
        false
    }

    /// Returns what a next block with the valid `commands` would lead to.
    fn preview_block(&self, commands: &[Command]) -> BlockResult;

    fn apply_block(&mut self, block: &Block);
}

/// The application's state after a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockResult {
    pub state_digest: Digest,
    /// It decides the following block.
    pub committee: Committee,
}

#[derive(Clone, Copy, Debug)]
pub struct Time {
    /// Time since any fixed instant, for timeouts.
    pub monotonic: Duration,
    /// The wall clock, which only contributes to the median block time.
    pub unix_time_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    Propose,
    Prevote,
    Precommit,
}

/// A verified input of one height's state machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    Proposal { proposal: Arc<Proposal>, is_valid: bool },
    Votes(VoteSet),
    Timeout { round: u32, step: Step },
}

/// An entry of the write-ahead log. Replaying a height's records restores its round, lock and votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub height: u64,
    pub input: Input,
}

/// Effects that the caller executes in the order of the fields, and before those of any later `Outputs`.
#[derive(Debug, Default)]
#[must_use]
pub struct Outputs {
    /// Final blocks to append to storage. The application has applied them. Once a block is durable, the records up
    /// to its height may be deleted.
    pub segments: Vec<Segment>,
    /// Records to append. A crash may lose only a suffix of the unsynced segments and records.
    pub records: Vec<Record>,
    /// Whether everything appended must be durable before this or any later `messages` are sent.
    pub requires_sync: bool,
    /// Each message with its recipients.
    pub messages: Vec<(Vec<NodeId>, Message)>,
    /// Peers, each with the first height that it needs. The caller sends a bounded number of stored segments, redacted
    /// unless the peer may read private commands.
    pub block_requests: Vec<(NodeId, u64)>,
    /// Commands submitted on this node that became invalid without being committed.
    pub rejected_commands: Vec<Command>,
    pub misbehavior: Vec<Misbehavior>,
    /// The read barriers up to this ID have passed.
    pub passed_barrier_id: Option<u64>,
    /// The result of [`crate::Engine::request_ratification`].
    pub ratification: Option<Ratification>,
}
