//! The binary encoding of stored records and ledger entries: a format version, then postcard.

use serde::{Deserialize, Serialize};

/// The version of stored records and ledger entries.
pub const FORMAT_VERSION: u8 = 1;

/// Bytes that are not a valid message or record.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {0} is not supported; this build reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the {0} is inconsistent")]
    Inconsistent(&'static str),
}

pub fn encode_versioned<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("protocol types are serializable")
}

pub fn decode_versioned<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (FORMAT_VERSION, content) => Ok(postcard::from_bytes(content)?),
        (version, _) => Err(DecodeError::UnsupportedVersion(version)),
    }
}
