//! The event history: one JSON object per line, in the order in which the node emitted the events.

use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::event::Event;
use shapeshift_protocol::identity::PublicKey;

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
    /// The number of events directly before this one that could not be written or read, as on a full disk.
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

pub(crate) struct HistoryWriter {
    file: RollingFile,
    owner: Option<HistoryOwner>,
    /// The records that were written since the owner is known.
    record_count: u64,
    /// The failed writes since the last record.
    lost_event_count: u64,
}

impl HistoryWriter {
    pub fn open(path: &Path) -> io::Result<Self> {
        RollingFile::open(path, MAX_HISTORY_BYTES).map(|file| Self {
            file,
            owner: None,
            record_count: 0,
            lost_event_count: 0,
        })
    }

    pub fn set_owner(&mut self, identity: PublicKey, stage_index: usize) {
        (self.owner, self.record_count) = (Some(HistoryOwner { identity, stage_index, process_id: rand::random() }), 0);
    }

    /// Writes without buffering, so that a killed process has recorded every event that preceded its last message.
    /// A failure loses the event, and the next record says so.
    pub fn append_event(&mut self, event: Event) {
        let owner = self.owner.filter(|_| self.record_count.is_multiple_of(OWNER_PERIOD));
        let lost_event_count = NonZeroU64::new(self.lost_event_count);
        let record = HistoryRecord {
            format_version: HISTORY_FORMAT_VERSION,
            time: get_unix_seconds(),
            owner,
            lost_event_count,
            event,
        };
        if let Ok(mut line) = serde_json::to_vec(&record) {
            line.push(b'\n');
            match self.file.write_all(&line) {
                Ok(()) => (self.record_count, self.lost_event_count) = (self.record_count + 1, 0),
                Err(_) => self.lost_event_count += 1,
            }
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
