//! Reads what earlier releases stored.
//!
//! Format version 1 is postcard, which only the exact types that wrote it can read. [`version1`] has frozen copies of
//! them. A value is decoded as its frozen type, written in the tagged encoding, and read from that as today's type, so
//! that it gets the defaults of later fields like any other record.

mod settings;
pub mod version1;

use serde::{Deserialize, Serialize};

pub use self::settings::{insert_later_settings, remove_later_settings};
use crate::encoding::{DecodeError, POSITIONAL_FORMAT, append_tagged, check_fields, decode_versioned, split_header};
use crate::identity::compute_digest;

/// Decodes a record of any format version. `Version1` is the frozen definition of `T`.
pub fn decode_stored<'a, Version1, T>(bytes: &'a [u8]) -> Result<T, DecodeError>
where
    Version1: Serialize + Deserialize<'a>,
    T: Serialize + Deserialize<'a>,
{
    match split_header(bytes)? {
        (POSITIONAL_FORMAT, content) => transcode_value(&postcard::from_bytes::<Version1>(content)?),
        _ => decode_versioned(bytes),
    }
}

fn transcode_value<'a, T: Serialize + Deserialize<'a>>(value: &impl Serialize) -> Result<T, DecodeError> {
    let content = append_tagged(Vec::new(), value);
    let value = T::deserialize(&mut rmp_serde::Deserializer::new(content.as_slice()))?;
    check_fields(&content, &value).map(|()| value)
}

/// Decodes a ledger snapshot of any format version. Version 1 starts with the fields of the genesis, not its JSON text.
pub fn decode_snapshot<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let (POSITIONAL_FORMAT, content) = split_header(bytes)? else { return decode_versioned(bytes) };
    let (genesis, mut ledger): (version1::Genesis, version1::Ledger) = postcard::from_bytes(content)?;
    ledger.genesis = serde_json::to_string(&genesis).expect("a genesis is serializable");
    transcode_value(&ledger)
}

/// Returns the snapshot that version 1 wrote for `ledger`, which is what an endorsement from that version covers.
/// Returns `None` if version 1 cannot represent the ledger.
pub fn encode_version1_snapshot(genesis_json: &str, ledger: &impl Serialize) -> Option<Vec<u8>> {
    let genesis: version1::Genesis = serde_json::from_str(genesis_json).ok()?;
    let ledger: version1::Ledger = rmp_serde::from_slice(&append_tagged(Vec::new(), ledger)).ok()?;
    postcard::to_extend(&(genesis, ledger), vec![POSITIONAL_FORMAT]).ok()
}

/// Returns the run ID of a genesis of version 1, and its JSON text in the same form as a migrated snapshot has it.
pub fn normalize_version1_genesis(json: &str) -> serde_json::Result<([u8; 32], String)> {
    let genesis: version1::Genesis = serde_json::from_str(json)?;
    Ok((compute_digest("shapeshift genesis v1", &genesis), serde_json::to_string_pretty(&genesis)?))
}
