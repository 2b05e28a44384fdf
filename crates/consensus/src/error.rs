//! The crate's error type.

use shapeshift_storage::StorageError;

/// A failure to start a member or to read its directory.
#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    /// A configuration value is out of range.
    #[error("invalid consensus configuration: {0}")]
    InvalidConfig(String),
    /// The directory cannot be read or written.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The directory was written in a format that this build cannot read.
    #[error("consensus state has format version {version}, expected {expected_version}")]
    UnsupportedVersion {
        /// The stored version.
        version: u8,
        /// The version that this build reads.
        expected_version: u8,
    },
    /// A record has a valid checksum but invalid contents.
    #[error("cannot decode record {record_index} of the consensus log {log_name}: {source}")]
    InvalidRecord {
        /// The file's name.
        log_name: &'static str,
        /// The record's index in the file.
        record_index: usize,
        /// The decoder's error.
        source: postcard::Error,
    },
    /// The directory belongs to a later generation than the configuration.
    #[error("consensus state belongs to generation {stored_number}, but generation {configured_number} is configured")]
    NewerGeneration {
        /// The stored generation.
        stored_number: u64,
        /// The configured generation.
        configured_number: u64,
    },
    /// The state machine rejected a snapshot.
    #[error("cannot restore the snapshot at index {index}: {reason}")]
    InvalidSnapshot {
        /// Index of the snapshot's last command.
        index: u64,
        /// The state machine's error.
        reason: String,
    },
    /// The state machine cannot read a committed command.
    #[error("cannot apply the command at index {index}: {reason}")]
    InvalidCommand {
        /// Index of the command.
        index: u64,
        /// The state machine's error.
        reason: String,
    },
    /// The thread, its runtime or openraft failed.
    #[error("consensus runtime failed: {0}")]
    Runtime(String),
}

impl ConsensusError {
    pub(crate) fn from_runtime_error(error: impl ToString) -> Self {
        Self::Runtime(error.to_string())
    }
}
