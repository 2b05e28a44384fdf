//! Typed access to the logs in a node's directory.

use serde::{Deserialize, Serialize};

use crate::encoding::{DecodeError, decode_versioned};
use crate::io::StoredContents;

/// The `expect` message for a log that is read again after the start.
pub(crate) const CHECKED_AT_START: &str = "Node::new has decoded every stored record";

/// A record with a valid checksum that this build cannot decode.
#[derive(Debug, thiserror::Error)]
#[error("cannot read record {record_index} of {log_name}: {error}")]
pub struct RecordError {
    log_name: String,
    record_index: usize,
    error: DecodeError,
}

impl StoredContents {
    /// Decodes all records of `log_name`. A missing log has none.
    pub(crate) fn read_records<'a, T: Serialize + Deserialize<'a>>(
        &'a self,
        log_name: &str,
    ) -> Result<Vec<T>, RecordError> {
        self.decode_records(log_name, decode_versioned)
    }

    pub(crate) fn decode_records<'a, T>(
        &'a self,
        log_name: &str,
        decode_record: impl Fn(&'a [u8]) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, RecordError> {
        let records = self.logs.get(log_name).into_iter().flatten().enumerate().map(|(record_index, record)| {
            decode_record(record).map_err(|error| RecordError { log_name: log_name.to_owned(), record_index, error })
        });
        records.collect()
    }
}
