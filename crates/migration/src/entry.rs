//! Decodes the entries of earlier releases, which may have commands that the ledger no longer has.

use rmpv::Value;
use shapeshift_protocol::compression::decompress_record;
use shapeshift_protocol::encoding::{DecodeError, POSITIONAL_FORMAT, decode_versioned};
use shapeshift_protocol::ledger::Command;

use crate::logs::transcode_record;
use crate::tagged::{decode_value, read_value, write_value};
use crate::version1;
use crate::voter_chain::VoterSignature;

/// The contents of an entry of any release.
pub struct ReleasedEntry {
    pub commands: Vec<Command>,
    /// The protocol version to which the entry upgraded a running run.
    pub activated_version: Option<u32>,
    pub has_removed_command: bool,
    /// Each with the number of `commands` that precede it.
    pub(crate) voter_signatures: Vec<(usize, VoterSignature)>,
}

impl ReleasedEntry {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let record = match bytes {
            [POSITIONAL_FORMAT, ..] => transcode_record::<Vec<version1::Command>>(bytes)?.to_vec(),
            _ => decompress_record(bytes, usize::MAX)?.into_owned(),
        };
        let Value::Array(values) = read_value(&record)? else { return Err(DecodeError::Inconsistent("ledger entry")) };
        let command_count = values.len();
        let mut entry = Self {
            commands: Vec::new(),
            activated_version: None,
            has_removed_command: false,
            voter_signatures: Vec::new(),
        };
        for value in values {
            let (version, signature) = (&value["ActivateProtocolVersion"], &value["Admission"]["SignVoterSet"]);
            if !version.is_nil() {
                entry.activated_version = entry.activated_version.max(Some(decode_value(version)?));
            } else if !signature.is_nil() {
                entry.voter_signatures.push((entry.commands.len(), decode_value(signature)?));
            } else if value["RetireWitnessSets"].is_nil() {
                entry.commands.push(decode_versioned(&write_value(&value))?);
            }
        }
        Ok(Self { has_removed_command: entry.commands.len() < command_count, ..entry })
    }
}
