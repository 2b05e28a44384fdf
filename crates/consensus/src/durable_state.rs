//! A member's Raft state and its stored format.
//!
//! `raft.log` holds a checkpoint record, then one record per batch of changes. Compaction replaces the whole file
//! atomically. `sequence.log` repeats each batch's sequence number after the batch is durable, which distinguishes a
//! corrupt `raft.log` from one with a torn, never acknowledged tail.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shapeshift_storage::Contents;

use crate::types::{
    Entry, INITIAL_NONCE, LogId, Membership, RaftId, SnapshotData, SnapshotMeta, StoredMembership, Vote,
    create_abstention, encode_value, get_position,
};
use crate::{ConsensusError, Generation, LogSummary, StoredState};

pub(crate) const RAFT_LOG_NAME: &str = "raft.log";
pub(crate) const SEQUENCE_LOG_NAME: &str = "sequence.log";
const FORMAT_VERSION: u8 = 1;

/// How far one Raft ID's disk has advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskPosition {
    pub generation: u64,
    pub nonce: u64,
    /// Number of synced batches.
    pub sequence: u64,
}

/// A modification of a [`DurableState`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateAfter(Option<LogId>),
    Commit(Option<LogId>),
}

impl Change {
    /// Returns whether Raft's safety depends on this change. A lost commit index is learned again from the leader.
    pub fn requires_sync(&self) -> bool {
        !matches!(self, Self::Commit(_))
    }
}

/// Everything that Raft stores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DurableState {
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    /// `None` only in an empty log: a generation starts from a snapshot, so a learner receives one first.
    pub snapshot: Option<(SnapshotMeta, SnapshotData)>,
    pub entries: BTreeMap<u64, Entry>,
}

impl DurableState {
    /// Returns the state that all of a generation's first voters start with.
    pub fn create_initial(generation: &Generation, state: &StoredState) -> Self {
        let voters = generation.voters.iter().map(|&peer| RaftId { peer, nonce: INITIAL_NONCE }).collect();
        let log_id = Some(LogId::new_term_index(state.term, state.index));
        let last_membership = StoredMembership::new(log_id, Membership::new_with_defaults(vec![voters], []));
        let data = SnapshotData { command_index: state.index, bytes: state.snapshot.clone() };
        Self {
            vote: Some(create_abstention(state.term)),
            committed: log_id,
            snapshot: Some((SnapshotMeta { last_log_id: log_id, last_membership }, data)),
            entries: BTreeMap::new(),
        }
    }

    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Change::TruncateAfter(log_id) => drop(self.entries.split_off(&log_id.map_or(0, |log_id| log_id.index + 1))),
            Change::Commit(log_id) => self.committed = log_id,
        }
    }

    pub fn get_term(&self) -> u64 {
        self.vote.map_or(0, |vote| vote.leader_id.term)
    }

    pub fn get_snapshot_log_id(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id)
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).max(self.get_snapshot_log_id())
    }

    /// Returns the newest membership, committed or not.
    pub fn get_membership(&self) -> Option<StoredMembership> {
        let logged_membership = self.get_entries_after_snapshot().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(StoredMembership::new(Some(entry.log_id), membership.clone())),
            _ => None,
        });
        logged_membership.or_else(|| self.snapshot.as_ref().map(|(meta, _)| meta.last_membership.clone()))
    }

    pub fn summarize_log(&self) -> LogSummary {
        LogSummary {
            term: self.get_term(),
            last_entry: get_position(self.get_last_log_id()),
            committed: get_position(self.committed),
            voter_sets: self.get_membership().map(|stored| stored.get_joint_config().clone()).unwrap_or_default(),
        }
    }

    pub fn get_entries_after_snapshot(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        let start = self.get_snapshot_log_id().map_or(Bound::Unbounded, |log_id| Bound::Excluded(log_id.index));
        self.entries.range((start, Bound::Unbounded)).map(|(_, entry)| entry)
    }

    /// Returns a copy with only the entries that continue the snapshot.
    pub fn create_checkpoint(&self) -> Self {
        let mut checkpoint = Self { vote: self.vote, snapshot: self.snapshot.clone(), ..Self::default() };
        let Some(mut previous) = self.get_snapshot_log_id() else { return checkpoint };
        for entry in self.get_entries_after_snapshot() {
            if entry.log_id.index != previous.index + 1 || entry.log_id < previous {
                break;
            }
            previous = entry.log_id;
            checkpoint.entries.insert(previous.index, entry.clone());
        }
        let is_logged =
            |log_id: &LogId| checkpoint.entries.get(&log_id.index).is_some_and(|entry| entry.log_id == *log_id);
        checkpoint.committed = self.committed.filter(is_logged).or(self.get_snapshot_log_id());
        checkpoint
    }
}

/// The decoded contents of a member's directory.
#[derive(Debug, Default)]
pub(crate) struct StoredLog {
    pub position: DiskPosition,
    pub state: DurableState,
    /// Whether synced batches are missing from `state`.
    pub has_lost_data: bool,
}

pub(crate) fn encode_checkpoint(position: DiskPosition, state: &DurableState) -> Bytes {
    encode_value(&(FORMAT_VERSION, position, state))
}

pub(crate) fn encode_batch(sequence: u64, changes: &[Change]) -> Bytes {
    encode_value(&(sequence, changes))
}

fn decode_record<T: DeserializeOwned>(
    log_name: &'static str,
    record_index: usize,
    record: &[u8],
) -> Result<T, ConsensusError> {
    postcard::from_bytes(record).map_err(|source| ConsensusError::InvalidRecord { log_name, record_index, source })
}

impl StoredLog {
    pub fn decode_contents(contents: &Contents) -> Result<Self, ConsensusError> {
        let Some((checkpoint, batches)) = contents.logs.get(RAFT_LOG_NAME).and_then(|log| log.split_first()) else {
            return Ok(Self::default());
        };
        let version = decode_record(RAFT_LOG_NAME, 0, checkpoint)?;
        if version != FORMAT_VERSION {
            return Err(ConsensusError::UnsupportedVersion { version, expected_version: FORMAT_VERSION });
        }
        let (_, mut position, mut state): (u8, DiskPosition, DurableState) =
            decode_record(RAFT_LOG_NAME, 0, checkpoint)?;
        for (batch_index, batch) in batches.iter().enumerate() {
            let (sequence, changes): (u64, Vec<Change>) = decode_record(RAFT_LOG_NAME, batch_index + 1, batch)?;
            position.sequence = sequence;
            changes.into_iter().for_each(|change| state.apply_change(change));
        }
        let mut log = Self { position, state: state.create_checkpoint(), has_lost_data: false };
        for (record_index, record) in contents.logs.get(SEQUENCE_LOG_NAME).into_iter().flatten().enumerate() {
            log.detect_data_loss(decode_record(SEQUENCE_LOG_NAME, record_index, record)?);
        }
        Ok(log)
    }

    /// Sets `has_lost_data` if the same Raft ID had reached the later `synced_position`.
    pub fn detect_data_loss(&mut self, synced_position: DiskPosition) {
        let DiskPosition { generation, nonce, sequence } = self.position;
        let is_same_id = (generation, nonce) == (synced_position.generation, synced_position.nonce);
        self.has_lost_data |= is_same_id && sequence < synced_position.sequence;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undecodable_sequence_record_is_an_error_and_hides_no_data_loss() {
        let mut contents = Contents::default();
        let checkpoint = encode_checkpoint(DiskPosition::default(), &DurableState::default());
        let synced_position = encode_value(&DiskPosition { sequence: 1, ..DiskPosition::default() });
        contents.logs.insert(RAFT_LOG_NAME.into(), vec![checkpoint]);
        contents.logs.insert(SEQUENCE_LOG_NAME.into(), vec![synced_position]);
        assert!(StoredLog::decode_contents(&contents).unwrap().has_lost_data);
        contents.logs.get_mut(SEQUENCE_LOG_NAME).unwrap().push(vec![0xff].into());
        let error = StoredLog::decode_contents(&contents).unwrap_err().to_string();
        assert!(error.contains("record 1 of the consensus log sequence.log"), "{error}");
    }
}
