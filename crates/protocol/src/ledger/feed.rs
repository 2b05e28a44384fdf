//! Keeps a node's copy of the ledger current and on its disk.
//!
//! The coordinator pushes committed entries to the stage leads, and each lead pushes them to its stage. A node that
//! sees a gap, or hears a higher index from any peer, pulls what it lacks.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Command, Ledger, Refusal};
use crate::context::Environment;
use crate::encoding::{DecodeError, decode_versioned, encode_versioned};
use crate::identity::PublicKey;
use crate::io::{StorageRequest, StoredContents};
use crate::message::Message;

/// A snapshot of the ledger, followed by entries.
/// The log that holds a node's copy of the ledger.
pub const LEDGER_LOG_NAME: &str = "ledger.log";
const MAX_STORED_ENTRY_COUNT: usize = 256;
/// With more unfinished storage requests than this, entries are skipped, and a snapshot follows later.
const MAX_STORAGE_BACKLOG: u64 = 64;
/// A peer that is further behind than this gets a snapshot.
const MAX_TAIL_BYTES: usize = 256 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

/// A committed batch of commands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The index of the preceding entry. Consensus uses some indices itself, so they are not consecutive.
    pub previous_index: u64,
    pub index: u64,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FeedMessage {
    /// Asks for everything after `index`.
    Request {
        index: u64,
    },
    Entries(Vec<Entry>),
    Snapshot(Bytes),
}

/// Reads the ledger from a node's directory. It may be outdated.
pub fn read_stored_ledger(contents: &StoredContents) -> Result<Option<Ledger>, DecodeError> {
    let mut ledger: Option<Ledger> = None;
    for record in contents.logs.get(LEDGER_LOG_NAME).into_iter().flatten() {
        match (decode_versioned(record)?, &mut ledger) {
            (StoredRecord::Snapshot(bytes), _) => ledger = Some(Ledger::from_bytes(&bytes)?),
            (StoredRecord::Entry(entry), Some(ledger)) if entry.previous_index == ledger.index => {
                ledger.apply_entry(entry.index, &entry.bytes);
            }
            // A write before this entry has failed.
            (StoredRecord::Entry(_), _) => {}
        }
    }
    Ok(ledger)
}

/// Returns the index that [`read_stored_ledger`] would reach, without applying entries or verifying their signatures.
pub fn read_stored_index(contents: &StoredContents) -> Result<Option<u64>, DecodeError> {
    let mut index = None;
    for record in contents.logs.get(LEDGER_LOG_NAME).into_iter().flatten() {
        match decode_versioned(record)? {
            StoredRecord::Snapshot(bytes) => index = Some(Ledger::from_bytes(&bytes)?.index),
            StoredRecord::Entry(entry) if index == Some(entry.previous_index) => index = Some(entry.index),
            StoredRecord::Entry(_) => {}
        }
    }
    Ok(index)
}

#[derive(Serialize, Deserialize)]
enum StoredRecord {
    Snapshot(Bytes),
    Entry(Entry),
}

pub(crate) struct LedgerFeed {
    ledger: Ledger,
    tail: VecDeque<Entry>,
    tail_byte_count: usize,
    stored_entry_count: usize,
    request_time: Option<Instant>,
}

impl LedgerFeed {
    pub fn new(environment: &mut Environment, ledger: Ledger) -> Self {
        let mut feed =
            Self { ledger, tail: VecDeque::new(), tail_byte_count: 0, stored_entry_count: 0, request_time: None };
        feed.store_snapshot(environment);
        feed
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Applies `entry` if it is the next one. With `sync`, this node stays a witness of it across a power loss.
    pub fn append_entry(
        &mut self,
        environment: &mut Environment,
        entry: &Entry,
        sync: bool,
    ) -> Option<Vec<(Command, Result<(), Refusal>)>> {
        if entry.previous_index != self.ledger.index
            || !(self.ledger.index + 1..super::MAX_COUNTER).contains(&entry.index)
        {
            return None;
        }
        let results = self.ledger.apply_entry(entry.index, &entry.bytes);
        self.request_time = None;
        self.tail_byte_count += entry.bytes.len();
        self.tail.push_back(entry.clone());
        while self.tail_byte_count > MAX_TAIL_BYTES {
            self.tail_byte_count -= self.tail.pop_front().map_or(0, |oldest| oldest.bytes.len());
        }
        self.stored_entry_count += 1;
        if environment.get_storage_backlog() > MAX_STORAGE_BACKLOG {
            self.stored_entry_count = MAX_STORED_ENTRY_COUNT;
        } else if self.stored_entry_count > MAX_STORED_ENTRY_COUNT {
            self.store_snapshot(environment);
        } else {
            // A sync must not delay the writes that a commit waits for, unless a restart would need the entry.
            let sync = (sync && environment.get_storage_backlog() == 0)
                || results.iter().any(|(command, result)| result.is_ok() && command.changes_voters(&self.ledger));
            let record = encode_versioned(&StoredRecord::Entry(entry.clone())).into();
            environment.store(StorageRequest::AppendLog { name: LEDGER_LOG_NAME.to_owned(), record, sync });
        }
        Some(results)
    }

    /// Replaces the ledger with a newer snapshot of the same run, and returns whether it did.
    pub fn install_snapshot(&mut self, environment: &mut Environment, bytes: &[u8]) -> Result<bool, DecodeError> {
        let ledger = Ledger::from_bytes(bytes)?;
        if ledger.genesis.get_run_id() != self.ledger.genesis.get_run_id() {
            return Err(DecodeError::Inconsistent("run of the ledger snapshot"));
        }
        let is_newer = ledger.index > self.ledger.index;
        if is_newer {
            *self = Self::new(environment, ledger);
        }
        Ok(is_newer)
    }

    fn store_snapshot(&mut self, environment: &mut Environment) {
        self.stored_entry_count = 0;
        environment.store_record(LEDGER_LOG_NAME, &StoredRecord::Snapshot(self.ledger.to_bytes().into()));
    }

    /// Pulls from `peer` if its ledger is ahead and no request is outstanding.
    pub fn observe_peer_index(&mut self, environment: &mut Environment, peer: PublicKey, peer_index: u64) {
        let now = environment.now;
        if peer_index > self.ledger.index && self.request_time.is_none_or(|time| now - time > REQUEST_TIMEOUT) {
            self.request_time = Some(now);
            environment.send_to_peer(peer, Message::Feed(FeedMessage::Request { index: self.ledger.index }));
        }
    }

    pub fn answer_request(&self, environment: &mut Environment, peer: PublicKey, peer_index: u64) {
        let answer = match self.tail.iter().position(|entry| entry.previous_index == peer_index) {
            Some(start) => FeedMessage::Entries(self.tail.range(start..).cloned().collect()),
            None if peer_index < self.ledger.index => FeedMessage::Snapshot(self.ledger.to_bytes().into()),
            None => return,
        };
        environment.send_to_peer(peer, Message::Feed(answer));
    }
}
