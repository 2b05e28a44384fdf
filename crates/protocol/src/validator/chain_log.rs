//! The engine's blocks and votes on disk. A message leaves only after the writes that precede it have been synced.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use shapeshift_bft::{self as bft, NodeId, Outputs, Record, Segment};

use crate::context::Environment;
use crate::encoding::encode_versioned;
use crate::identity::PublicKey;
use crate::io::{StorageRequest, StoredContents};
use crate::stored_records::RecordError;

const CHAIN_LOG_NAME: &str = "chain.log";
const MAX_UNWRITTEN_SEGMENT_COUNT: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ChainRecord {
    pub segments: Vec<Segment>,
    pub records: Vec<Record>,
}

pub(crate) fn read_stored_chain(contents: &StoredContents) -> Result<Vec<ChainRecord>, RecordError> {
    contents.read_records(CHAIN_LOG_NAME)
}

type Messages = VecDeque<(Vec<NodeId>, bft::Message)>;

pub(super) struct ChainLog {
    /// What no finished write contains. A failed write repeats it.
    unwritten: ChainRecord,
    requires_sync: bool,
    messages: Messages,
    write: Option<PendingWrite>,
    has_failed: bool,
}

struct PendingWrite {
    request_id: u64,
    segment_count: usize,
    record_count: usize,
    /// The messages that wait only for this write.
    message_count: usize,
}

impl ChainLog {
    /// An earlier process may not have synced what this one has read.
    pub fn new() -> Self {
        Self {
            unwritten: ChainRecord::default(),
            requires_sync: true,
            messages: Messages::new(),
            write: None,
            has_failed: false,
        }
    }

    pub fn append_outputs(&mut self, environment: &mut Environment, outputs: &mut Outputs) {
        self.unwritten.segments.append(&mut outputs.segments);
        self.unwritten.records.append(&mut outputs.records);
        self.requires_sync |= outputs.requires_sync;
        // Peers request the lost messages again.
        self.messages.extend(outputs.messages.drain(..).filter(|_| !self.has_failed));
        self.flush_log(environment);
    }

    pub fn handle_tick(&mut self, environment: &mut Environment) {
        self.has_failed = false;
        self.flush_log(environment);
    }

    pub fn handle_storage_result(&mut self, environment: &mut Environment, request_id: u64, is_written: bool) {
        let Some(write) = self.write.take_if(|write| write.request_id == request_id) else { return };
        if is_written {
            self.unwritten.segments.drain(..write.segment_count);
            self.unwritten.records.drain(..write.record_count);
            self.send_messages(environment, write.message_count);
            self.flush_log(environment);
        } else {
            (self.requires_sync, self.has_failed) = (true, true);
            self.messages.clear();
        }
    }

    fn flush_log(&mut self, environment: &mut Environment) {
        if self.write.is_some() || self.has_failed {
            return;
        }
        // A node that signs nothing writes its blocks in batches.
        if std::mem::take(&mut self.requires_sync) || self.unwritten.segments.len() >= MAX_UNWRITTEN_SEGMENT_COUNT {
            let (name, record) = (CHAIN_LOG_NAME.to_owned(), encode_versioned(&self.unwritten).into());
            self.write = Some(PendingWrite {
                request_id: environment.store(StorageRequest::AppendLog { name, record, sync: true }),
                segment_count: self.unwritten.segments.len(),
                record_count: self.unwritten.records.len(),
                message_count: self.messages.len(),
            });
        } else {
            self.send_messages(environment, self.messages.len());
        }
    }

    fn send_messages(&mut self, environment: &mut Environment, message_count: usize) {
        for (recipients, message) in self.messages.drain(..message_count) {
            recipients.into_iter().for_each(|peer| environment.send_public_message(PublicKey(peer.0), message.clone()));
        }
    }
}
