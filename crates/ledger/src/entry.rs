//! Ledger entries, each a list of commands: their encoding and their hash chain.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Command, Ledger, MAX_COUNTER};
use crate::compression::{compress_record, decompress_record};
use crate::encoding::{DecodeError, decode_versioned, encode_versioned};

use crate::size_limits::MAX_ENTRY_BYTES;
use crate::version::Digest;

/// A committed batch of commands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The index of the preceding entry. Indices are not consecutive (see `Lineage`).
    pub previous_index: u64,
    pub index: u64,
    pub bytes: Bytes,
}

impl Entry {
    /// Whether this is a valid successor of the entry with `index`.
    pub fn follows_index(&self, index: u64) -> bool {
        self.previous_index == index && (index + 1..MAX_COUNTER).contains(&self.index)
    }
}

/// Returns the link of the hash chain that follows `history_digest`.
pub fn extend_history(history_digest: Digest, index: u64, bytes: &[u8]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    Digest(hasher.update(&history_digest.0).update(&index.to_le_bytes()).update(bytes).finalize().into())
}

impl Ledger {
    pub fn encode_entry(&self, commands: &[Command]) -> Vec<u8> {
        compress_record(encode_versioned(commands))
    }

    /// Decodes an entry that follows this ledger. Fails unless this build can apply all of its commands.
    pub fn decode_entry(&self, bytes: &[u8]) -> Result<Vec<Command>, DecodeError> {
        DecodeError::check_size(bytes.len(), MAX_ENTRY_BYTES)?;
        decode_versioned(&decompress_record(bytes, usize::MAX)?)
    }
}
