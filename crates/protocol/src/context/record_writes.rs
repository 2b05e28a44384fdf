//! Writes single-record logs, whose owners do not wait for the result: one write of a log at a time, repeated if it fails.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::Environment;
use crate::encoding::encode_versioned;
use crate::io::{FIRST_VOTE_REQUEST_ID, Output, StorageRequest};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A record that is not known to be on disk.
pub(super) struct RecordWrite {
    record: Bytes,
    request_id: u64,
    /// Set once `request_id` has failed.
    retry_time: Option<Instant>,
    /// The newest of the records that have arisen during the write.
    next_record: Option<Bytes>,
}

impl Environment {
    /// Replaces the log `name` with one record, which thereby has a checksum. A failed write is repeated until another
    /// request changes that log. During a write of `name`, only the newest record waits, and other logs may overtake it.
    pub fn store_record(&mut self, name: &str, value: &impl serde::Serialize) {
        let record = encode_versioned(value).into();
        match self.record_writes.get_mut(name).filter(|write| write.retry_time.is_none()) {
            Some(write) => write.next_record = Some(record),
            None => self.start_record_write(name.to_owned(), record),
        }
    }

    /// Precedes every request that changes the log `name`. An append must follow the waiting record, which any other
    /// request supersedes.
    pub(super) fn end_record_writes(&mut self, name: &str, is_append: bool) {
        if let Some(record) = self.record_writes.remove(name).and_then(|write| write.next_record).filter(|_| is_append)
        {
            self.store(StorageRequest::ReplaceLog { name: name.to_owned(), records: vec![record] });
        }
    }

    /// Like [`Self::store`], for the write of the vote log with `write_number`.
    pub fn store_votes(&mut self, write_number: u64, request: StorageRequest) -> u64 {
        let request_id = FIRST_VOTE_REQUEST_ID + write_number;
        self.storage_monitor.record_request(request_id, &request);
        self.outbox.outputs.push_back(Output::Store { request_id, request });
        request_id
    }

    /// Whether the last record of the log `name` is not yet known to be on disk.
    pub fn is_record_pending(&self, name: &str) -> bool {
        self.record_writes.contains_key(name)
    }

    /// Whether a record of the log `name` is in the storage queue.
    pub fn is_record_queued(&self, name: &str) -> bool {
        self.record_writes.get(name).is_some_and(|write| write.retry_time.is_none())
    }

    fn start_record_write(&mut self, name: String, record: Bytes) {
        let request_id = self.store(StorageRequest::ReplaceLog { name: name.clone(), records: vec![record.clone()] });
        self.record_writes.insert(name, RecordWrite { record, request_id, retry_time: None, next_record: None });
    }

    pub fn handle_storage_result(&mut self, request_id: u64, has_succeeded: bool) {
        self.storage_monitor.record_result(request_id, has_succeeded);
        if request_id >= FIRST_VOTE_REQUEST_ID {
            return;
        }
        self.finished_request_id = request_id;
        let Some((name, write)) = self.record_writes.extract_if(.., |_, write| write.request_id == request_id).next()
        else {
            return;
        };
        match write.next_record {
            Some(record) => self.start_record_write(name, record),
            None if has_succeeded => {}
            None => {
                _ = self
                    .record_writes
                    .insert(name, RecordWrite { retry_time: Some(self.now + RETRY_INTERVAL), ..write })
            }
        }
    }

    pub fn retry_record_writes(&mut self) {
        let now = self.now;
        let is_due = |_: &String, write: &mut RecordWrite| write.retry_time.is_some_and(|time| now >= time);
        for (name, write) in Vec::from_iter(self.record_writes.extract_if(.., is_due)) {
            self.start_record_write(name, write.record);
        }
    }
}
