//! The bytes that a node has sent and received in a calendar month, across its processes.

use std::io::Write;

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

    /// The next process of a capped node must find the count, so on a full disk this overwrites the file's present block.
    pub fn write(&self, directory: &NodeDirectory) -> Result<(), NodeError> {
        let path = directory.get_traffic_path();
        // The contents are shorter than a sector, so a crash cannot tear them.
        let overwrite_file = || {
            let mut file = std::fs::File::options().write(true).open(&path)?;
            let (text, previous_length) = (serde_json::to_string(self)?, file.metadata()?.len() as usize);
            file.write_all(format!("{text:previous_length$}").as_bytes())?;
            file.sync_data()
        };
        write_json(&path, self).or_else(|error| overwrite_file().map_err(|_| error))
    }

    /// Returns the traffic of the month of `now`.
    pub fn get_byte_count(&self, now: DateTime<Local>) -> u64 {
        if self.month == format_month(now) { self.byte_count } else { 0 }
    }

    pub fn add_bytes(&mut self, now: DateTime<Local>, byte_count: u64) {
        (self.byte_count, self.month) = (self.get_byte_count(now).saturating_add(byte_count), format_month(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controls::Controls;
    use crate::settings::{Limits, NodeSettings};

    #[test]
    fn count_of_a_capped_node_is_stored_although_no_file_can_be_created() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = NodeDirectory(temporary_directory.path().into());
        let limits = Limits { monthly_traffic_bytes: Some(1 << 30), ..Limits::default() };
        let settings = NodeSettings { limits, ..NodeSettings::default() };
        let identity = shapeshift_protocol::PublicKey([1; 32]);
        let open_controls = || Controls::open(directory.clone(), identity, settings.clone()).unwrap();
        let controls = open_controls();
        std::fs::create_dir(directory.get_traffic_path().with_added_extension("partial")).unwrap();
        controls.state.lock().traffic.add_bytes(Local::now(), 1 << 30);
        controls.write_traffic();
        assert!(open_controls().get_state().pause_reason.is_some());
    }
}
