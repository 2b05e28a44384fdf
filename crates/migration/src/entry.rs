//! Decodes the entries of earlier releases, which may have commands that the ledger no longer has.

use rmpv::Value;
use shapeshift_protocol::compression::decompress_record;
use shapeshift_protocol::encoding::{DecodeError, POSITIONAL_FORMAT, decode_versioned};
use shapeshift_protocol::ledger::Command;

use crate::logs::transcode_record;
use crate::version1;

/// The contents of an entry of any release.
pub struct ReleasedEntry {
    pub commands: Vec<Command>,
    /// The protocol version to which the entry upgraded a running run.
    pub activated_version: Option<u32>,
}

impl ReleasedEntry {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut record = match bytes {
            [POSITIONAL_FORMAT, ..] => transcode_record::<Vec<version1::Command>>(bytes)?.to_vec(),
            _ => decompress_record(bytes, usize::MAX)?.into_owned(),
        };
        let mut activated_version = None;
        // `decode_versioned` reports a record that is not a list.
        if let [_, content @ ..] = &record[..]
            && let Ok(Value::Array(mut commands)) = rmpv::decode::read_value(&mut &*content)
        {
            let get_version = |command: &Value| u32::try_from(command["ActivateProtocolVersion"].as_u64()?).ok();
            activated_version = commands.iter().filter_map(get_version).max();
            commands.retain(|command| get_version(command).is_none());
            record.truncate(1);
            rmpv::encode::write_value(&mut record, &Value::Array(commands)).expect("a vector accepts every write");
        }
        Ok(Self { commands: decode_versioned(&record)?, activated_version })
    }
}
