//! The layout of a node's directory.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use shapeshift_platform::files;

use crate::error::NodeError;

/// The paths within one node's directory.
#[derive(Clone, Debug)]
pub struct NodeDirectory(pub PathBuf);

impl NodeDirectory {
    /// The [`crate::NodeSettings`]. This file marks the directory as a node's.
    pub fn get_settings_path(&self) -> PathBuf {
        self.0.join("node.json")
    }

    /// The identity's secret key.
    pub fn get_key_path(&self) -> PathBuf {
        self.0.join("identity.key")
    }

    /// The genesis of a first voter.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    /// The addresses of the voters that the node last knew.
    pub fn get_contacts_path(&self) -> PathBuf {
        self.0.join("contacts.json")
    }

    /// The stage's versions and the copy of the ledger.
    pub fn get_state_path(&self) -> PathBuf {
        self.0.join("state")
    }

    pub(crate) fn get_deliveries_path(&self) -> PathBuf {
        self.0.join("deliveries")
    }

    /// Deletes the directories `consensus` and `consensus-N` of releases up to 0.4.0, which may hold account names.
    pub(crate) fn delete_raft_logs(&self) {
        let is_raft_log = |name: &str| {
            name == "consensus" || name.strip_prefix("consensus-").is_some_and(|number| number.parse::<u64>().is_ok())
        };
        let entries = std::fs::read_dir(&self.0).into_iter().flatten().flatten();
        for path in
            entries.filter(|entry| entry.file_name().to_str().is_some_and(is_raft_log)).map(|entry| entry.path())
        {
            if let Err(error) = std::fs::remove_dir_all(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot delete the consensus log of an earlier release");
            }
        }
    }

    /// The token shards that a replica of stage 0 has fetched.
    pub fn get_dataset_path(&self) -> PathBuf {
        self.0.join("dataset")
    }

    /// The protocol events, as JSON Lines.
    pub fn get_history_path(&self) -> PathBuf {
        self.0.join("events.jsonl")
    }

    /// The dashboard's loss and throughput curves.
    pub fn get_curves_path(&self) -> PathBuf {
        self.0.join("curves.json")
    }

    /// The queue of a member that an application token names.
    pub(crate) fn get_applications_path(&self) -> PathBuf {
        self.0.join("applications.json")
    }

    /// Why the last handover has failed. It is empty after a complete one, and absent while the node works or after a crash.
    pub(crate) fn get_handover_failure_path(&self) -> PathBuf {
        self.0.join("handover-failure.txt")
    }

    /// The traffic of the present month.
    pub(crate) fn get_traffic_path(&self) -> PathBuf {
        self.0.join("traffic.json")
    }

    /// The structured log, as JSON Lines.
    pub fn get_log_path(&self) -> PathBuf {
        self.0.join("log.jsonl")
    }
}

/// Creates `directory` and its missing ancestors, accessible only to their owner.
pub fn create_private_directory(directory: &Path) -> Result<(), NodeError> {
    files::create_private_directory(directory).map_err(NodeError::describe_io("create directory", directory))
}

/// Reads and parses a JSON file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, NodeError> {
    let text = shapeshift_data::read_text_file(path).map_err(NodeError::describe_io("read", path))?;
    serde_json::from_str(&text)
        .map_err(|error| NodeError::InvalidFile { path: path.to_owned(), reason: error.to_string() })
}

/// Writes `value` like [`write_private_file`].
pub fn write_json<T: Serialize>(path: &Path, value: &T) -> Result<(), NodeError> {
    let text = serde_json::to_string_pretty(value).map_err(io::Error::from);
    write_private_file(path, (text.map_err(NodeError::describe_io("encode", path))? + "\n").as_bytes())
}

/// Replaces `path` atomically and durably with a file that only its owner can read. Equal contents are not rewritten,
/// so that a restart needs neither free space nor a sync.
pub fn write_private_file(path: &Path, contents: &[u8]) -> Result<(), NodeError> {
    let has_equal_length = path.metadata().is_ok_and(|metadata| metadata.len() == contents.len() as u64);
    if has_equal_length && std::fs::read(path).is_ok_and(|existing| existing == contents) {
        return Ok(());
    }
    let temporary_path = path.with_added_extension("partial");
    let replace_file = || {
        let _ = std::fs::remove_file(&temporary_path);
        let mut file = files::create_secret_file(&temporary_path)?;
        files::copy_owner(path, &file);
        file.write_all(contents)?;
        file.sync_data()?;
        drop(file);
        std::fs::rename(&temporary_path, path)?;
        files::sync_directory(std::path::absolute(path)?.parent().unwrap_or(Path::new("/")))
    };
    replace_file()
        .inspect_err(|_| drop(std::fs::remove_file(&temporary_path)))
        .map_err(NodeError::describe_io("write", path))
}
