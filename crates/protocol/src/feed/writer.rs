//! Writes the ledger to its log, and tracks how much of it is durable.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::stored::{LEDGER_LOG_NAME, StoredRecord};
use crate::context::Environment;
use crate::encoding::encode_versioned;
use crate::io::StorageRequest;
use crate::ledger::Ledger;
use crate::message::{Endorsement, EntryBatch, Snapshot};
use crate::size_limits::get_snapshot_interval_factor;
use crate::version::Position;

const MAX_STORED_ENTRY_COUNT: usize = 256;
/// With more unfinished storage requests than this, entries are skipped, and a snapshot follows later.
const MAX_STORAGE_BACKLOG: u64 = 64;
/// An entry survives a power loss after this delay, or after this many more entries.
const MAX_SYNC_DELAY: Duration = Duration::from_secs(1);
const MAX_UNSYNCED_ENTRY_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LedgerWriter {
    /// The entries after the log's snapshot. `None` if the log lacks entries, so that the next write must replace it.
    stored_entry_count: Option<usize>,
    /// The size of the ledger at the last snapshot.
    pub snapshot_byte_count: usize,
    /// When the oldest unsynced entry was written, and the number of unsynced entries.
    unsynced: Option<(Instant, usize)>,
    /// The index that the newest requested sync covers.
    synced_index: u64,
    /// The unfinished writes by request ID, each with the index that it makes durable and its ledger's saved position.
    pending_writes: BTreeMap<u64, (Option<u64>, Option<Position>)>,
    retry_time: Option<Instant>,
}

impl LedgerWriter {
    pub fn append_batch(&mut self, environment: &mut Environment, ledger: &Ledger, batch: &EntryBatch, sync: bool) {
        let entries = &batch.entries;
        let has_capacity = environment.get_storage_backlog() <= MAX_STORAGE_BACKLOG;
        let entry_count = self.stored_entry_count.map(|count| count + entries.len());
        let max_count = MAX_STORED_ENTRY_COUNT * get_snapshot_interval_factor(self.snapshot_byte_count);
        self.stored_entry_count = entry_count.filter(|count| has_capacity && *count <= max_count);
        let Some(last) = entries.last().filter(|_| self.stored_entry_count.is_some()) else { return };
        let (_, unsynced_count) = self.unsynced.get_or_insert((environment.now, 0));
        *unsynced_count += entries.len();
        let synced_index = (sync || *unsynced_count > MAX_UNSYNCED_ENTRY_COUNT).then_some(last.index);
        self.write_record(environment, ledger, &StoredRecord::Batch(Box::new(batch.clone())), synced_index);
    }

    /// Replaces a log that lacks entries, and syncs entries that are overdue or required.
    pub fn flush_log(&mut self, environment: &mut Environment, (ledger, endorsement): (&Ledger, &Option<Endorsement>)) {
        let (now, backlog) = (environment.now, environment.get_storage_backlog());
        if self.stored_entry_count.is_none() {
            if backlog <= MAX_STORAGE_BACKLOG && self.retry_time.is_none_or(|time| now >= time) {
                self.stored_entry_count = Some(0);
                let bytes = ledger.to_bytes();
                (self.snapshot_byte_count, environment.ledger_log.snapshot_bytes) = (bytes.len(), bytes.len() as u64);
                let record =
                    StoredRecord::State(Box::new(Snapshot { bytes: bytes.into(), endorsement: endorsement.clone() }));
                self.write_record(environment, ledger, &record, Some(ledger.index));
            }
        } else if let Some((write_time, _)) = self.unsynced
            && (now - write_time >= MAX_SYNC_DELAY || environment.ledger_log.required_index > self.synced_index)
        {
            self.write_record(environment, ledger, &StoredRecord::Sync, Some(ledger.index));
        }
    }

    fn write_record(
        &mut self,
        environment: &mut Environment,
        ledger: &Ledger,
        record: &StoredRecord,
        synced_index: Option<u64>,
    ) {
        if let Some(index) = synced_index {
            (self.synced_index, self.unsynced) = (index, None);
        }
        let (name, bytes) = (LEDGER_LOG_NAME.to_owned(), encode_versioned(record).into());
        let request = match record {
            StoredRecord::State(_) => StorageRequest::ReplaceLog { name, records: vec![bytes] },
            StoredRecord::Batch(_) | StoredRecord::Sync => {
                StorageRequest::AppendLog { name, record: bytes, sync: synced_index.is_some() }
            }
        };
        self.pending_writes.insert(environment.store(request), (synced_index, ledger.get_saved_position()));
    }

    pub fn handle_storage_result(
        &mut self,
        environment: &mut Environment,
        request_id: u64,
        result: &Result<(), String>,
    ) {
        let log = &mut environment.ledger_log;
        match (self.pending_writes.remove(&request_id), result) {
            (Some((synced_index, position)), Ok(())) => {
                log.written_position = position;
                if let Some(index) = synced_index {
                    (log.durable_index, log.failure) = (index, None);
                }
            }
            (Some(_), Err(reason)) => {
                // A reader stops at the missing record, so the later writes make nothing durable.
                *self = Self { retry_time: Some(environment.now + RETRY_INTERVAL), ..Self::default() };
                log.failure = Some(reason.clone());
            }
            _ => {}
        }
    }
}
