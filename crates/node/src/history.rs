//! The event history: one JSON object per line, in the order in which the node emitted the events.

use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::event::Event;
use shapeshift_protocol::identity::PublicKey;

use crate::background_writer::{BackgroundWriter, QueuedItem};
use crate::rolling_file::{LineFollower, RollingFile};

/// The size of each of the two history files.
const MAX_HISTORY_BYTES: u64 = 8 << 20;
/// The `format_version` of the records that this build writes and can check.
pub const HISTORY_FORMAT_VERSION: u32 = 1;
/// One in this many records names the owner, so that a rolled history still does.
const OWNER_PERIOD: u64 = 1000;

/// The process that writes a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryOwner {
    /// The node's public key.
    pub identity: PublicKey,
    /// The node's stage.
    pub stage_index: usize,
    /// A random number that changes with every start.
    pub process_id: u32,
}

/// One line of the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryRecord {
    /// The version of this format.
    pub format_version: u32,
    /// Unix time in seconds, by the node's clock.
    pub time: f64,
    /// Present in the first record of an admitted process, and periodically after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<HistoryOwner>,
    /// At least this many events directly before this one could not be written or read, as on a full or blocked disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_event_count: Option<NonZeroU64>,
    /// What happened.
    #[serde(flatten)]
    pub event: Event,
}

/// Returns the Unix time in seconds.
pub fn get_unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// Queues events for a writer thread. A killed process loses the queued ones, so its history is a prefix of its events.
pub(crate) struct HistoryWriter {
    writer: BackgroundWriter<HistoryRecord>,
    owner: Option<HistoryOwner>,
}

impl HistoryWriter {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = RollingFile::open(path, MAX_HISTORY_BYTES)?;
        let mut file = HistoryFile { file, owner: None, record_count: 0, failed_write_count: 0 };
        let writer = BackgroundWriter::start_thread("history", move |batch| file.write_batch(batch))?;
        Ok(Self { writer, owner: None })
    }

    pub fn set_owner(&mut self, identity: PublicKey, stage_index: usize) {
        self.owner = Some(HistoryOwner { identity, stage_index, process_id: rand::random() });
    }

    /// A full queue or a failed write loses `event`, and the next record says so.
    pub fn append_event(&self, event: Event) {
        self.writer.queue_item(HistoryRecord {
            format_version: HISTORY_FORMAT_VERSION,
            time: get_unix_seconds(),
            owner: self.owner,
            lost_event_count: None,
            event,
        });
    }
}

/// The state of the writer thread.
struct HistoryFile {
    file: RollingFile,
    /// The owner that the file has named since the last failed write.
    owner: Option<HistoryOwner>,
    record_count: u64,
    /// Since the last successful write. Each has lost at least one event.
    failed_write_count: u64,
}

impl HistoryFile {
    fn write_batch(&mut self, batch: Vec<QueuedItem<HistoryRecord>>) {
        let (mut lines, mut lost_count) = (Vec::new(), self.failed_write_count);
        for QueuedItem { dropped_count, item: mut record } in batch {
            let is_new_owner = std::mem::replace(&mut self.owner, record.owner) != record.owner;
            self.record_count += 1;
            record.owner = record.owner.filter(|_| is_new_owner || self.record_count.is_multiple_of(OWNER_PERIOD));
            record.lost_event_count = NonZeroU64::new(std::mem::take(&mut lost_count) + dropped_count);
            if let Ok(line) = serde_json::to_vec(&record) {
                lines.extend(line);
                lines.push(b'\n');
            }
        }
        match self.file.write_all(&lines) {
            Ok(()) => self.failed_write_count = 0,
            Err(_) => (self.owner, self.failed_write_count) = (None, self.failed_write_count + 1),
        }
    }
}

/// Reads a node's history, also while the node writes it.
pub struct HistoryReader {
    follower: LineFollower,
    /// The unreadable lines since the last record.
    skipped_line_count: u64,
}

impl HistoryReader {
    /// Starts at the oldest retained record of the history at `path`.
    pub fn new(path: &Path) -> Self {
        Self { follower: LineFollower::new(path), skipped_line_count: 0 }
    }

    /// Returns the records that were written since the last call. Incomplete lines count as lost events.
    pub fn read_new_records(&mut self) -> Vec<HistoryRecord> {
        let mut records = Vec::new();
        for line in self.follower.read_new_lines() {
            let Ok(record) = serde_json::from_slice::<HistoryRecord>(&line) else {
                self.skipped_line_count += 1;
                continue;
            };
            let skipped_line_count = NonZeroU64::new(std::mem::take(&mut self.skipped_line_count));
            records.push(HistoryRecord { lost_event_count: record.lost_event_count.max(skipped_line_count), ..record });
        }
        records
    }
}
