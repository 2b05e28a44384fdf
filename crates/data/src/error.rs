//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};

/// A failure to prepare, open or read a dataset.
#[derive(Debug, thiserror::Error)]
pub enum DataError {
    /// A file operation failed.
    #[error("{}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    /// A whole file is unusable.
    #[error("{}: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    /// One record is malformed. `record_number` is the 1-based line, or the row in a Parquet file.
    #[error("{}:{record_number}: {reason}", path.display())]
    InvalidRecord { path: PathBuf, record_number: u64, reason: String },
    /// A split has too few tokens to form an input and a target.
    #[error("the {split} split has {token_count} tokens, expected at least 2; use a larger corpus")]
    TooFewTokens { split: &'static str, token_count: u64 },
    /// A caller asked for sequences of length zero.
    #[error("sequence_length is 0, expected at least 1")]
    ZeroSequenceLength,
    /// The tokenizer failed to encode or decode.
    #[error("tokenizer error: {0}")]
    Tokenizer(String),
    /// The chat template rejected the messages.
    #[error("chat template error: {0}")]
    ChatTemplate(String),
}

impl DataError {
    pub(crate) fn from_invalid_file(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn from_invalid_record(path: &Path, record_number: u64, reason: impl ToString) -> Self {
        Self::InvalidRecord { path: path.to_owned(), record_number, reason: reason.to_string() }
    }
}

/// Attaches a path to an I/O error.
pub(crate) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, DataError>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, DataError> {
        self.map_err(|error| DataError::Io { path: path.to_owned(), error })
    }
}
