//! Records each charge between an answer's last write and any write of another answer, unless the disk is slow.
//!
//! A record survives a crash of the process without a sync. The state machine syncs and replicates the same charge.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use shapeshift_protocol::io::StoredContents;
use shapeshift_storage::{OsFileSystem, StorageError, Store};

use super::Inference;
use crate::background_writer::{BackgroundWriter, QueuedItem};

/// A longer append marks the disk as slow. The page cache takes microseconds, but the thread may be preempted.
const MAX_FAST_APPEND_DURATION: Duration = Duration::from_millis(100);
/// A disk counts as slow until an append is fast at least this long after the last slow one.
const SLOW_DISK_DURATION: Duration = Duration::from_secs(600);
/// The log keeps the last two segments. A gateway settles its oldest charges first, so older ones are obsolete.
const SEGMENT_RECORD_COUNT: usize = 8192;
const SEGMENT_NAMES: [&str; 2] = ["even.log", "odd.log"];

type AppendRecords = dyn FnMut(&[Vec<u8>]) -> Result<(), StorageError> + Send;

/// Appends on the HTTP thread until an append is slow, and then on a thread of its own. Always using that thread would
/// add its wake-up to the time in which a crash makes an answer free (`journal/replicated-charges.md`).
pub(super) struct DeliveryWriter {
    writer: BackgroundWriter<Vec<u8>>,
    log: Arc<Mutex<TimedLog>>,
}

struct TimedLog {
    append_records: Box<AppendRecords>,
    /// When the last slow append ended, while the disk counts as slow.
    slow_append_time: Option<Instant>,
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
            DeliveryWriter::start_thread(Box::new(move |records| log.append_records(records)))
        };
        match (serves_http || directory.exists()).then(&mut open_writer) {
            Some(Ok(writer)) => drop(self.delivery_writer.set(writer)),
            Some(Err(error)) => tracing::warn!(%error, "cannot open the delivery log, so a crash can lose charges"),
            None => {}
        }
    }
}

impl DeliveryWriter {
    fn start_thread(append_records: Box<AppendRecords>) -> std::io::Result<Self> {
        let log = Arc::new(Mutex::new(TimedLog { append_records, slow_append_time: None }));
        let shared_log = Arc::clone(&log);
        let write_batch = move |batch: Vec<QueuedItem<Vec<u8>>>| {
            shared_log.lock().write_records(&Vec::from_iter(batch.into_iter().map(|queued| queued.item)))
        };
        Ok(Self { writer: BackgroundWriter::start_thread("deliveries", write_batch)?, log })
    }

    /// Returns once `record` is written, or without waiting if the disk is slow. The other operators' copies then
    /// protect the charge.
    pub fn append_record(&self, record: Vec<u8>) {
        match self.log.try_lock().filter(|log| log.slow_append_time.is_none()) {
            Some(mut log) => log.write_records(&[record]),
            None => self.writer.queue_item(record),
        }
    }
}

impl TimedLog {
    fn write_records(&mut self, records: &[Vec<u8>]) {
        let start_time = Instant::now();
        if let Err(error) = (self.append_records)(records) {
            // The state machine reports a failure of its own write of these charges.
            tracing::debug!(%error, record_count = records.len(), "cannot append to the delivery log");
        }
        self.slow_append_time.take_if(|time| time.elapsed() > SLOW_DISK_DURATION);
        if start_time.elapsed() > MAX_FAST_APPEND_DURATION {
            self.slow_append_time = Some(Instant::now());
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
    #[should_panic(expected = "the first slow append has blocked its caller")]
    fn known_issue_first_slow_append_does_not_block_the_api() {
        let (sender, thread_ids) = std::sync::mpsc::channel();
        let append_records = move |_: &[Vec<u8>]| {
            std::thread::sleep(2 * MAX_FAST_APPEND_DURATION);
            sender.send(std::thread::current().id()).unwrap();
            Ok(())
        };
        DeliveryWriter::start_thread(Box::new(append_records)).unwrap().append_record(vec![0]);
        assert!(thread_ids.recv() != Ok(std::thread::current().id()), "the first slow append has blocked its caller");
    }

    #[test]
    fn append_on_the_calling_thread_only_until_an_append_is_slow() {
        let (sender, written_records) = std::sync::mpsc::channel();
        let append_records = move |records: &[Vec<u8>]| {
            std::thread::sleep(2 * MAX_FAST_APPEND_DURATION);
            records.iter().for_each(|record| sender.send((record[0], std::thread::current().id())).unwrap());
            Ok(())
        };
        let writer = DeliveryWriter::start_thread(Box::new(append_records)).unwrap();
        (0..100).for_each(|index| writer.append_record(vec![index]));
        for expected_index in 0..100 {
            let (index, thread_id) = written_records.recv().unwrap();
            assert_eq!((index, thread_id == std::thread::current().id()), (expected_index, expected_index == 0));
        }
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
