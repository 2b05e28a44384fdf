//! Records each charge on the HTTP thread, between an answer's last write and any write of another answer.
//!
//! A record survives a crash of the process without a sync. The state machine syncs and replicates the same charge.

use std::path::Path;

use bytes::Bytes;
use shapeshift_protocol::io::StoredContents;
use shapeshift_storage::{OsFileSystem, StorageError, Store};

use super::Inference;

/// The log keeps the last two segments. A gateway settles its oldest charges first, so older ones are obsolete.
const SEGMENT_RECORD_COUNT: usize = 8192;
const SEGMENT_NAMES: [&str; 2] = ["even.log", "odd.log"];

pub(super) struct DeliveryLog {
    store: Store<OsFileSystem>,
    /// The name of the open segment, and that of the previous one.
    segment_names: [&'static str; 2],
    /// In the open segment.
    record_count: usize,
}

impl Inference {
    /// Adds the charges that earlier processes have logged in `directory` to `contents`.
    pub fn open_delivery_log(&self, directory: &Path, serves_http: bool, contents: &mut StoredContents) {
        match (serves_http || directory.exists()).then(|| DeliveryLog::open(directory)) {
            Some(Ok((log, records))) => {
                contents.add_charge_records(records);
                *self.delivery_log.lock() = Some(log);
            }
            Some(Err(error)) => tracing::warn!(%error, "cannot open the delivery log, so a crash can lose charges"),
            None => {}
        }
    }
}

impl DeliveryLog {
    /// Also returns the records of earlier processes.
    fn open(directory: &Path) -> Result<(Self, Vec<Bytes>), StorageError> {
        let (store, mut contents) = Store::open(OsFileSystem::open(directory)?)?;
        let mut segments = SEGMENT_NAMES.map(|name| (name, contents.logs.remove(name).unwrap_or_default()));
        segments.sort_by_key(|(_, records)| (records.len() >= SEGMENT_RECORD_COUNT, records.is_empty()));
        let log = Self { store, segment_names: [segments[0].0, segments[1].0], record_count: segments[0].1.len() };
        Ok((log, segments.into_iter().flat_map(|(_, records)| records).collect()))
    }

    pub fn append_record(&mut self, record: &[u8]) -> Result<(), StorageError> {
        self.store.append_log(self.segment_names[0], record, false)?;
        self.record_count += 1;
        if self.record_count >= SEGMENT_RECORD_COUNT {
            self.store.delete(self.segment_names[1])?;
            self.segment_names.reverse();
            self.record_count = 0;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_a_bounded_number_of_the_newest_records_across_restarts() {
        let (directory, mut end_index) = (tempfile::tempdir().unwrap(), 0_usize);
        for record_count in [3, SEGMENT_RECORD_COUNT - 4, SEGMENT_RECORD_COUNT - 5, 9, 2 * SEGMENT_RECORD_COUNT, 0] {
            let (mut log, records) = DeliveryLog::open(directory.path()).unwrap();
            assert!(records.len() < 2 * SEGMENT_RECORD_COUNT);
            let first_index = end_index.saturating_sub(SEGMENT_RECORD_COUNT);
            let newest_records = records.iter().filter(|record| record[..] >= first_index.to_be_bytes()[..]);
            assert_eq!(newest_records.count(), end_index - first_index);
            (end_index..end_index + record_count).for_each(|index| log.append_record(&index.to_be_bytes()).unwrap());
            end_index += record_count;
        }
    }
}
