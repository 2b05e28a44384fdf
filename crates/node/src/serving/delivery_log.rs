//! Records each charge between an answer's last write and any write of another answer, unless the disk is slow.
//!
//! A record survives a crash of the process without a sync. The state machine syncs and replicates the same charge.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_protocol::io::StoredContents;
use shapeshift_storage::{OsFileSystem, StorageError, Store};

use super::Inference;
use crate::background_writer::{BackgroundWriter, QueuedItem};

/// After a longer append, the HTTP thread waits for none until a shorter one. The page cache takes microseconds.
const MAX_FAST_APPEND_DURATION: Duration = Duration::from_millis(2);
/// How long the HTTP thread waits for an append that should be fast. It includes the scheduling of the writer's thread.
const APPEND_TIMEOUT: Duration = Duration::from_millis(100);
/// The log keeps the last two segments. A gateway settles its oldest charges first, so older ones are obsolete.
const SEGMENT_RECORD_COUNT: usize = 8192;
const SEGMENT_NAMES: [&str; 2] = ["even.log", "odd.log"];

/// Appends to a [`DeliveryLog`] on a thread of its own.
pub(super) struct DeliveryWriter {
    writer: BackgroundWriter<Vec<u8>>,
    is_disk_slow: Arc<AtomicBool>,
}

struct DeliveryLog {
    store: Store<OsFileSystem>,
    /// The name of the open segment, and that of the previous one.
    segment_names: [&'static str; 2],
    /// In the open segment.
    record_count: usize,
}

impl Inference {
    /// Adds the charges that earlier processes have logged in `directory` to `contents`.
    pub fn open_delivery_log(&self, directory: &Path, serves_http: bool, contents: &mut StoredContents) {
        let mut open_writer = || {
            let (mut log, records) = DeliveryLog::open(directory).map_err(std::io::Error::other)?;
            contents.add_charge_records(records);
            DeliveryWriter::start_thread(move |records| log.append_records(records))
        };
        match (serves_http || directory.exists()).then(&mut open_writer) {
            Some(Ok(writer)) => drop(self.delivery_writer.set(writer)),
            Some(Err(error)) => tracing::warn!(%error, "cannot open the delivery log, so a crash can lose charges"),
            None => {}
        }
    }
}

impl DeliveryWriter {
    fn start_thread(
        mut append_records: impl FnMut(&[Vec<u8>]) -> Result<(), StorageError> + Send + 'static,
    ) -> std::io::Result<Self> {
        let is_disk_slow = Arc::<AtomicBool>::default();
        let shared_flag = Arc::clone(&is_disk_slow);
        let write_batch = move |batch: Vec<QueuedItem<Vec<u8>>>| {
            let (records, start_time) = (Vec::from_iter(batch.into_iter().map(|queued| queued.item)), Instant::now());
            if let Err(error) = append_records(&records) {
                // The state machine reports a failure of its own write of these charges.
                tracing::debug!(%error, record_count = records.len(), "cannot append to the delivery log");
            }
            shared_flag.store(start_time.elapsed() > MAX_FAST_APPEND_DURATION, Ordering::Relaxed);
        };
        Ok(Self { writer: BackgroundWriter::start_thread("deliveries", write_batch)?, is_disk_slow })
    }

    /// Returns once `record` is written, or without waiting if the disk is slow. The other operators' copies then
    /// protect the charge.
    pub fn append_record(&self, record: Vec<u8>) {
        self.writer.queue_item(record);
        if !self.is_disk_slow.load(Ordering::Relaxed) && !self.writer.wait_for_queued_items(APPEND_TIMEOUT) {
            self.is_disk_slow.store(true, Ordering::Relaxed);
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

    fn append_records(&mut self, records: &[impl AsRef<[u8]>]) -> Result<(), StorageError> {
        self.store.append_records(self.segment_names[0], records, false)?;
        self.record_count += records.len();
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
    fn blocked_append_delays_its_caller_once_and_loses_no_record() {
        // An append blocks until the test receives its records.
        let (sender, written_records) = std::sync::mpsc::sync_channel(0);
        let append_records = move |records: &[Vec<u8>]| {
            records.iter().for_each(|record| sender.send(record[0]).unwrap());
            Ok(())
        };
        let writer = DeliveryWriter::start_thread(append_records).unwrap();
        for index in 0..100 {
            assert_eq!(writer.is_disk_slow.load(Ordering::Relaxed), index > 0);
            writer.append_record(vec![index]);
        }
        assert!(written_records.iter().take(100).eq(0..100));
    }

    #[test]
    fn keep_a_bounded_number_of_the_newest_records_across_restarts() {
        let (directory, mut end_index) = (tempfile::tempdir().unwrap(), 0_usize);
        for record_count in [3, SEGMENT_RECORD_COUNT - 4, SEGMENT_RECORD_COUNT - 5, 9, 2 * SEGMENT_RECORD_COUNT, 0] {
            let (mut log, records) = DeliveryLog::open(directory.path()).unwrap();
            assert!(records.len() < 2 * SEGMENT_RECORD_COUNT);
            let first_index = end_index.saturating_sub(SEGMENT_RECORD_COUNT);
            let newest_records = records.iter().filter(|record| record[..] >= first_index.to_be_bytes()[..]);
            assert_eq!(newest_records.count(), end_index - first_index);
            (end_index..end_index + record_count).for_each(|index| log.append_records(&[index.to_be_bytes()]).unwrap());
            end_index += record_count;
        }
    }
}
