//! Records each charge between an answer's last write and any write of another answer, unless the disk is slow.
//!
//! A record survives a crash of the process without a sync. The state machine syncs and replicates the same charge.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use shapeshift_protocol::io::StoredContents;
use shapeshift_storage::{OsFileSystem, StorageError, Store};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, watch};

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
    /// The records that the HTTP thread appends before it runs another task.
    due_records: Mutex<Vec<Vec<u8>>>,
    has_due_records: Notify,
    /// When the HTTP thread began its present append.
    append_time: watch::Sender<Option<Instant>>,
}

/// Returns a runtime for [`DeliveryWriter::run_server`], which polls the future of `block_on` after every task.
pub(super) fn create_http_runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().event_interval(1).build()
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
        let (writer, (due_records, has_due_records, append_time)) =
            (BackgroundWriter::start_thread("deliveries", write_batch)?, Default::default());
        Ok(Self { writer, log, due_records, has_due_records, append_time })
    }

    /// Has `record` written when the calling task of `run_server` yields, or in the background if the disk is slow. The
    /// other operators' copies then protect the charge.
    pub fn append_record(&self, record: Vec<u8>) {
        if self.append_time.borrow().is_none() && self.log.try_lock().is_some_and(|log| log.slow_append_time.is_none())
        {
            self.due_records.lock().push(record);
            self.has_due_records.notify_one();
        } else {
            self.writer.queue_item(record);
        }
    }

    /// Runs `server` to its end. The calling thread leaves `runtime` for each append, so that a standby thread can run
    /// the tasks during a slow one. The runtime never runs two tasks at once.
    pub fn run_server(&self, runtime: Runtime, server: impl Future<Output = ()> + Send + 'static) {
        let (mut server, (stop_sender, stop_receiver)) = (runtime.spawn(server), mpsc::channel());
        std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().name("http-standby".into());
            if let Err(error) = builder.spawn_scoped(scope, || self.run_standby(&runtime, stop_receiver)) {
                tracing::warn!(%error, "cannot start a thread, so a slow disk can block the API");
            }
            let mut wait_for_records = async || {
                tokio::select! {
                    biased;
                    () = self.has_due_records.notified() => true,
                    _ = &mut server => false,
                }
            };
            while runtime.block_on(wait_for_records()) {
                self.write_due_records();
            }
            drop(stop_sender);
        });
        // A dropped task ends its answer.
        drop(runtime);
        self.write_due_records();
    }

    fn write_due_records(&self) {
        let records = std::mem::take(&mut *self.due_records.lock());
        if !records.is_empty() {
            self.append_time.send_replace(Some(Instant::now()));
            self.log.lock().write_records(&records);
            self.append_time.send_replace(None);
        }
    }

    /// Returns once the sender of `stop_receiver` is dropped.
    fn run_standby(&self, runtime: &Runtime, stop_receiver: mpsc::Receiver<()>) {
        while stop_receiver.recv_timeout(MAX_FAST_APPEND_DURATION) == Err(mpsc::RecvTimeoutError::Timeout) {
            let start_time = *self.append_time.borrow();
            if start_time.is_some_and(|time| time.elapsed() > MAX_FAST_APPEND_DURATION) {
                let _ = runtime.block_on(self.append_time.subscribe().wait_for(|time| *time != start_time)).map(drop);
            }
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

    /// Runs one task for each of 100 answers, which calls `deliver_answer` and then records the answer's charge.
    fn serve_answers(append_records: Box<AppendRecords>, deliver_answer: impl Fn(u8) + Clone + Send + 'static) {
        let writer = Arc::new(DeliveryWriter::start_thread(append_records).unwrap());
        let server_writer = Arc::clone(&writer);
        writer.run_server(create_http_runtime().unwrap(), async move {
            let tasks = (0..100).map(|index| {
                let (writer, deliver_answer) = (Arc::clone(&server_writer), deliver_answer.clone());
                async move {
                    deliver_answer(index);
                    writer.append_record(vec![index]);
                }
            });
            tokio::task::JoinSet::from_iter(tasks).join_all().await;
        });
    }

    #[test]
    fn charge_is_appended_on_the_same_thread_before_the_next_answer_unless_an_append_was_slow() {
        let (sender, events) = mpsc::channel();
        let answer_sender = sender.clone();
        let create_event = |name, index| (name, index, std::thread::current().id(), Instant::now());
        let append_records = move |records: &[Vec<u8>]| {
            records.iter().for_each(|record| _ = sender.send(create_event("append", record[0])));
            Ok(())
        };
        serve_answers(Box::new(append_records), move |index| _ = answer_sender.send(create_event("answer", index)));
        let events = Vec::from_iter(events.into_iter().take(200));
        // A preempted append counts as slow.
        let fast_events = events.iter().take_while(|(.., time)| *time - events[0].3 < MAX_FAST_APPEND_DURATION);
        for (event_index, (name, index, thread_id, _)) in fast_events.enumerate() {
            let expected = (["answer", "append"][event_index % 2], event_index / 2, std::thread::current().id());
            assert_eq!((*name, usize::from(*index), *thread_id), expected);
        }
    }

    #[test]
    fn first_slow_append_does_not_block_the_api() {
        let ((answer_sender, answers), (sender, written_records)) = (mpsc::channel(), mpsc::channel());
        let mut is_first = true;
        let append_records = move |records: &[Vec<u8>]| {
            while is_first
                && answers.recv_timeout(Duration::from_secs(60)).expect("the append has blocked the API") < 99
            {
            }
            is_first = false;
            records.iter().for_each(|record| _ = sender.send(record[0]));
            Ok(())
        };
        serve_answers(Box::new(append_records), move |index| _ = answer_sender.send(index));
        assert!(written_records.into_iter().take(100).eq(0..100));
    }

    #[test]
    fn appends_after_a_finished_slow_one_run_in_the_background() {
        let (sender, written_records) = mpsc::channel();
        let append_records = move |records: &[Vec<u8>]| {
            std::thread::sleep(2 * MAX_FAST_APPEND_DURATION);
            records.iter().for_each(|record| _ = sender.send((record[0], std::thread::current().id())));
            Ok(())
        };
        let writer = DeliveryWriter::start_thread(Box::new(append_records)).unwrap();
        for index in 0..100 {
            writer.append_record(vec![index]);
            writer.write_due_records();
        }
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
