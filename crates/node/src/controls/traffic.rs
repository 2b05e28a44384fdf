//! The bytes that a node has sent and received in a calendar month, across its processes.

use chrono::{DateTime, Local};
use serde::{Deserialize, Serialize};

use crate::directory::{NodeDirectory, read_json, write_json};
use crate::error::NodeError;

const FORMAT_VERSION: u32 = 1;

/// The contents of `traffic.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct MonthlyTraffic {
    format_version: u32,
    /// `YYYY-MM` in local time.
    month: String,
    byte_count: u64,
}

fn format_month(now: DateTime<Local>) -> String {
    now.format("%Y-%m").to_string()
}

impl Default for MonthlyTraffic {
    fn default() -> Self {
        Self { format_version: FORMAT_VERSION, month: String::new(), byte_count: 0 }
    }
}

impl MonthlyTraffic {
    pub fn read(directory: &NodeDirectory) -> Result<Self, NodeError> {
        let path = directory.get_traffic_path();
        let traffic = if path.exists() { read_json(&path)? } else { Self::default() };
        match traffic.format_version {
            FORMAT_VERSION => Ok(traffic),
            version => {
                let reason = format!("format_version is {version}, expected {FORMAT_VERSION}");
                Err(NodeError::InvalidFile { path, reason })
            }
        }
    }

    pub fn write(&self, directory: &NodeDirectory) -> Result<(), NodeError> {
        write_json(&directory.get_traffic_path(), self)
    }

    /// Returns the traffic of the month of `now`.
    pub fn get_byte_count(&self, now: DateTime<Local>) -> u64 {
        if self.month == format_month(now) { self.byte_count } else { 0 }
    }

    pub fn add_bytes(&mut self, now: DateTime<Local>, byte_count: u64) {
        (self.byte_count, self.month) = (self.get_byte_count(now).saturating_add(byte_count), format_month(now));
    }
}
