//! Repeats a failed write of a single-record log, whose owner does not wait for the result.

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
}

impl Environment {
    /// Replaces the log `name` with one record, which thereby has a checksum. A failed write is repeated until another
    /// request changes that log. Returns the `request_id` of the first attempt.
    pub fn store_record(&mut self, name: &str, value: &impl serde::Serialize) -> u64 {
        self.start_record_write(name.to_owned(), encode_versioned(value).into())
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

    fn start_record_write(&mut self, name: String, record: Bytes) -> u64 {
        let request_id = self.store(StorageRequest::ReplaceLog { name: name.clone(), records: vec![record.clone()] });
        self.record_writes.insert(name, RecordWrite { record, request_id, retry_time: None });
        request_id
    }

    pub fn handle_storage_result(&mut self, request_id: u64, has_succeeded: bool) {
        self.storage_monitor.record_result(request_id, has_succeeded);
        if request_id >= FIRST_VOTE_REQUEST_ID {
            return;
        }
        self.finished_request_id = request_id;
        if has_succeeded {
            self.record_writes.retain(|_, write| write.request_id != request_id);
        } else if let Some(write) = self.record_writes.values_mut().find(|write| write.request_id == request_id) {
            write.retry_time = Some(self.now + RETRY_INTERVAL);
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
