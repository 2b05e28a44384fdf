//! The bytes of a ledger entry, which is a list of commands.

use super::{Command, Ledger};
use crate::encoding::{
    COMPRESSED_FORMAT, DecodeError, compress_bytes, decode_versioned, decompress_bytes, encode_versioned, split_header,
};
use crate::feature::{Feature, PROTOCOL_VERSION, check_protocol_version};
use crate::migration::{decode_stored, version1};

/// Consensus commits nothing that is larger.
const MAX_ENTRY_BYTES: usize = 1 << 20;
const MAX_DECOMPRESSED_ENTRY_BYTES: usize = 4 << 20;

impl Ledger {
    /// Encodes an entry in a format that every node of this ledger's protocol version reads.
    pub fn encode_entry(&self, commands: &[Command]) -> Vec<u8> {
        let bytes = encode_versioned(commands);
        if self.is_active(Feature::CompressedEntries) && bytes.len() <= MAX_DECOMPRESSED_ENTRY_BYTES {
            compress_bytes(COMPRESSED_FORMAT, &bytes)
        } else {
            bytes
        }
    }

    /// Decodes an entry that follows this ledger. Fails unless this build can apply all of its commands.
    pub fn decode_entry(&self, bytes: &[u8]) -> Result<Vec<Command>, DecodeError> {
        DecodeError::check_size(bytes, MAX_ENTRY_BYTES)?;
        let commands: Vec<Command> = match split_header(bytes)? {
            (COMPRESSED_FORMAT, frame) if self.is_active(Feature::CompressedEntries) => {
                decode_versioned(&decompress_bytes(frame, MAX_DECOMPRESSED_ENTRY_BYTES)?)?
            }
            _ => decode_stored::<Vec<version1::Command>, _>(bytes)?,
        };
        for command in &commands {
            if let Command::ActivateProtocolVersion(version) = command {
                check_protocol_version(*version, PROTOCOL_VERSION)?;
            }
        }
        Ok(commands)
    }
}
