//! The openraft type configuration.

use std::fmt;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

use crate::LogPosition;

/// A peer's Ed25519 public key.
pub type PeerId = [u8; 32];

/// The nonce of a generation's first voters. Every other Raft ID has a random nonce.
pub(crate) const INITIAL_NONCE: u64 = 0;

/// One disk of one peer. A peer that loses data continues under a new nonce, which Raft treats as another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RaftId {
    /// The owner of the disk.
    pub peer: PeerId,
    /// Distinguishes the disks of `peer`.
    pub nonce: u64,
}

impl fmt::Display for RaftId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:x}", hex::encode(&self.peer[..4]), self.nonce)
    }
}

/// An opaque command of the state machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

openraft::declare_raft_types!(
    /// Uses standard Raft leader IDs, so that a term has at most one leader and callers can fence by term.
    pub(crate) Types:
        D = Command,
        R = (),
        NodeId = RaftId,
        Node = openraft::EmptyNode,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, RaftId>,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = openraft::Membership<RaftId, openraft::EmptyNode>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type RaftSnapshot = alias::SnapshotOf<Types, SnapshotData>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Raft = openraft::Raft<Types, crate::state_machine::StateMachineAdapter>;

/// A serialized state machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotData {
    /// Index of the last command that `bytes` includes.
    pub command_index: u64,
    pub bytes: Bytes,
}

/// Returns the position of `log_id`, or the lowest one for an empty log.
pub(crate) fn get_position(log_id: Option<LogId>) -> LogPosition {
    log_id.map(|log_id| LogPosition { term: get_term(&log_id), index: log_id.index }).unwrap_or_default()
}

/// Returns the term in which `log_id` was proposed.
pub(crate) fn get_term(log_id: &LogId) -> u64 {
    log_id.leader_id.term
}

/// Returns the index of `log_id`, or 0 for an empty log.
pub(crate) fn get_index(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |log_id| log_id.index)
}

/// Returns a vote for no real node. Its holder follows the leader of `term` but helps elect none in that term.
pub(crate) fn create_abstention(term: u64) -> Vote {
    Vote::new(term, RaftId::default())
}

/// Serializes a message or record.
pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("postcard supports every message and record type").into()
}

/// Locks `mutex` even if it is poisoned. A panic in openraft ends the session, and the next one reloads the state.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
