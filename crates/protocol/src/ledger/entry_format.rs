//! The bytes of a ledger entry, which is a list of commands.

use super::{Command, Ledger};
use crate::compression::{compress_record, decompress_record};
use crate::encoding::{DecodeError, decode_versioned, encode_versioned};
use crate::feature::{Feature, PROTOCOL_VERSION, check_protocol_version};
use crate::migration::{decode_stored, version1};
use crate::size_limits::MAX_ENTRY_BYTES;

impl Ledger {
    /// Encodes an entry in a format that every node of this ledger's protocol version reads.
    pub fn encode_entry(&self, commands: &[Command]) -> Vec<u8> {
        let bytes = encode_versioned(commands);
        if self.is_active(Feature::CompressedEntries) { compress_record(bytes) } else { bytes }
    }

    /// Decodes an entry that follows this ledger. Fails unless this build can apply all of its commands.
    pub fn decode_entry(&self, bytes: &[u8]) -> Result<Vec<Command>, DecodeError> {
        DecodeError::check_size(bytes.len(), MAX_ENTRY_BYTES)?;
        let commands: Vec<Command> = if self.is_active(Feature::CompressedEntries) {
            decode_versioned(&decompress_record(bytes, usize::MAX)?)?
        } else {
            decode_stored::<Vec<version1::Command>, _>(bytes)?
        };
        for command in &commands {
            if let Command::ActivateProtocolVersion(version) = command {
                check_protocol_version(*version, PROTOCOL_VERSION)?;
            }
        }
        Ok(commands)
    }
}
