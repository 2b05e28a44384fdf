//! The messages between members. Each is the postcard encoding of `(WIRE_VERSION, Header, NoticeExchange, Body)`.

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use crate::durable_state::DiskPosition;
use crate::types::{LogId, RaftId, SnapshotMeta, Types, Vote};
use crate::{LogSummary, Witnessed};

pub(crate) const WIRE_VERSION: u8 = 2;
/// Size of a snapshot chunk, and the size at which a batch of entries ends.
pub(crate) const CHUNK_BYTE_COUNT: usize = 256 << 10;

/// The sender's disk and session.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Header {
    /// The sender's durable position when it sent the message.
    pub position: DiskPosition,
    /// Drawn at random each time the sender reads its disk.
    pub session_id: u64,
    /// The sequence number that the sender read from its disk.
    pub start_sequence: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A Raft request to the recipient's ID with `target_nonce`.
    Request {
        request_id: u64,
        target_nonce: u64,
        request: Request,
    },
    /// `None` if the recipient has another Raft ID or is not participating.
    Response {
        request_id: u64,
        response: Option<Response>,
    },
    Inquiry(Inquiry),
    Report(Report),
    /// The recipient's session started from a disk that lacks writes which the sender has seen acknowledged.
    Outdated {
        session_id: u64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Append(AppendEntriesRequest<Types>),
    Vote { is_pre_vote: bool, request: VoteRequest<Types> },
    Snapshot(SnapshotChunk),
    TransferLeader(TransferLeaderRequest<Types>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Appended(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    SnapshotInstalled(Vote),
    Accepted,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    pub command_index: u64,
    pub offset: u64,
    pub is_last: bool,
    pub bytes: Bytes,
}

/// A request for a [`Report`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    pub session_id: u64,
    /// Number of inquiry rounds that the session sent before this one.
    pub round_index: u32,
    /// The asker's newest membership. A report includes only a different one.
    pub membership_log_id: Option<LogId>,
}

/// A member's Raft state, read after it received `inquiry`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub inquiry: Inquiry,
    /// Whether the sender has any sign that this generation has held an election.
    pub has_history: bool,
    pub log: LogSummary,
    pub witnessed: Witnessed,
}

impl Request {
    /// Returns the vote under which the sender leads or campaigns.
    pub fn get_vote(&self) -> Vote {
        match self {
            Self::Append(request) => request.vote,
            Self::Vote { request, .. } => request.vote,
            Self::Snapshot(chunk) => chunk.vote,
            Self::TransferLeader(request) => *request.from_leader(),
        }
    }

    /// Returns whether the sender's log lacks the entry `committed`, which only a fork can cause. openraft does not
    /// compare committed entries, and would append the sender's later entries to this member's history.
    pub fn contradicts_entry(&self, committed: LogId) -> bool {
        let is_contradiction = |log_id: LogId| {
            log_id.index <= committed.index && log_id.cmp(&committed) != log_id.index.cmp(&committed.index)
        };
        match self {
            Self::Append(request) => request
                .prev_log_id
                .into_iter()
                .chain(request.entries.iter().map(|entry| entry.log_id))
                .any(is_contradiction),
            Self::Snapshot(chunk) => chunk.meta.last_log_id.is_some_and(is_contradiction),
            Self::Vote { .. } | Self::TransferLeader(_) => false,
        }
    }

    /// Checks the invariants that openraft assumes of a request from `sender`.
    pub fn is_well_formed(&self, sender: RaftId) -> bool {
        let vote = self.get_vote();
        let has_valid_entries = match self {
            Self::Append(request) => {
                let mut log_ids = request.entries.iter().map(|entry| entry.log_id);
                let last_log_id = log_ids.try_fold(request.prev_log_id, |previous, log_id| {
                    let expected_index = previous.map_or(Some(0), |previous| previous.index.checked_add(1));
                    (Some(log_id.index) == expected_index && Some(log_id) > previous).then_some(Some(log_id))
                });
                last_log_id.is_some()
            }
            _ => true,
        };
        has_valid_entries && vote.leader_id.voted_for == sender && vote.committed != matches!(self, Self::Vote { .. })
    }
}
