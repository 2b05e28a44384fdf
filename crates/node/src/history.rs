//! The event history: one JSON object per line, in the order in which the node emitted the events.

use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::event::Event;
use shapeshift_protocol::identity::PublicKey;

use crate::rolling_file::{LineFollower, RollingFile};

/// The size of each of the two history files.
const MAX_HISTORY_BYTES: u64 = 8 << 20;
const FORMAT_VERSION: u32 = 1;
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
}

impl HistoryWriter {
    pub fn open(path: &Path) -> io::Result<Self> {
        RollingFile::open(path, MAX_HISTORY_BYTES).map(|file| Self { file, owner: None, record_count: 0 })
    }

    pub fn set_owner(&mut self, identity: PublicKey, stage_index: usize) {
        (self.owner, self.record_count) = (Some(HistoryOwner { identity, stage_index, process_id: rand::random() }), 0);
    }

    /// Writes without buffering, so that a killed process has recorded every event that preceded its last message.
    /// A failure loses the event and nothing else.
    pub fn append_event(&mut self, event: Event) {
        let owner = self.owner.filter(|_| self.record_count.is_multiple_of(OWNER_PERIOD));
        let record = HistoryRecord { format_version: FORMAT_VERSION, time: get_unix_seconds(), owner, event };
        if let Ok(mut line) = serde_json::to_vec(&record) {
            line.push(b'\n');
            self.record_count += u64::from(self.file.write_all(&line).is_ok());
        }
    }
}

/// Reads a node's history, also while the node writes it.
pub struct HistoryReader(LineFollower);

impl HistoryReader {
    /// Starts at the oldest retained record of the history at `path`.
    pub fn new(path: &Path) -> Self {
        Self(LineFollower::new(path))
    }

    /// Returns the records that were written since the last call. Lines that a crash tore are skipped.
    pub fn read_new_records(&mut self) -> Vec<HistoryRecord> {
        self.0.read_new_lines().iter().filter_map(|line| serde_json::from_slice(line).ok()).collect()
    }
}
