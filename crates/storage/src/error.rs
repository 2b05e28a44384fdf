//! The crate's error type.

use std::io;
use std::path::PathBuf;

/// A failed storage operation.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The file system returned an error.
    #[error("cannot {operation} {path}: {source}")]
    Io {
        /// The failed operation, such as `write`.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The file system's error.
        source: io::Error,
    },
    /// Another process holds the directory's lock.
    #[error("directory {directory} is in use by another process")]
    Locked {
        /// The locked directory.
        directory: PathBuf,
    },
    /// The name is not valid for the operation.
    #[error("invalid file name {name:?}: {requirement}")]
    InvalidName {
        /// The rejected name.
        name: String,
        /// The requirement that the name violates.
        requirement: &'static str,
    },
    /// A log was written in a format that this build cannot read.
    #[error("log {path} has format version {version}, expected {expected_version}")]
    UnsupportedVersion {
        /// The log file.
        path: PathBuf,
        /// The version in the file's header.
        version: u32,
        /// The version that this build reads.
        expected_version: u32,
    },
}
