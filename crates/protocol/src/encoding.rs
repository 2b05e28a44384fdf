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
    #[error("{byte_count} bytes exceed the limit of {max_byte_count}")]
    Oversized { byte_count: usize, max_byte_count: usize },
}

impl DecodeError {
    pub(crate) fn check_size(bytes: &[u8], max_byte_count: usize) -> Result<(), Self> {
        let byte_count = bytes.len();
        if byte_count <= max_byte_count { Ok(()) } else { Err(Self::Oversized { byte_count, max_byte_count }) }
    }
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
