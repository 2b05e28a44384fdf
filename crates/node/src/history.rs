//! The event history: one JSON object per line, in the order in which the node emitted the events.

use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::event::Event;

use crate::rolling_file::{LineFollower, RollingFile};

/// The size of each of the two history files.
const MAX_HISTORY_BYTES: u64 = 8 << 20;
const FORMAT_VERSION: u32 = 1;

/// One line of the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryRecord {
    /// The version of this format.
    pub format_version: u32,
    /// Unix time in seconds, by the node's clock.
    pub time: f64,
    /// What happened.
    #[serde(flatten)]
    pub event: Event,
}

/// Returns the Unix time in seconds.
pub fn get_unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

pub(crate) struct HistoryWriter(RollingFile);

impl HistoryWriter {
    pub fn open(path: &Path) -> io::Result<Self> {
        RollingFile::open(path, MAX_HISTORY_BYTES).map(Self)
    }

    /// Writes without buffering, so that a killed process has recorded every event that preceded its last message.
    /// A failure loses the event and nothing else.
    pub fn append_event(&mut self, event: Event) {
        let record = HistoryRecord { format_version: FORMAT_VERSION, time: get_unix_seconds(), event };
        if let Ok(mut line) = serde_json::to_vec(&record) {
            line.push(b'\n');
            let _ = self.0.write_all(&line);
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
