//! The tagged encoding of stored records, ledger entries and messages: MessagePack with named fields and variants.
//!
//! A record starts with one byte that names its encoding. `docs/reference/formats.md` has the rules for changing a
//! type.

use std::collections::BTreeMap;
use std::io;

use rmp_serde::config::BytesMode;
use rmpv::ValueRef;
use rmpv::decode::read_value_ref;
use serde::{Deserialize, Serialize};

use crate::protocol_version::UnsupportedProtocolVersion;

/// Postcard, which has no tags. Only the `migration` crate reads it.
pub const POSITIONAL_FORMAT: u8 = 1;
pub const TAGGED_FORMAT: u8 = 2;
/// A record of the tagged encoding after [`crate::compression`].
pub(crate) const COMPRESSED_FORMAT: u8 = 3;
/// Precedes the record of a ledger entry with evidence, so that it cannot pass for an entry.
pub const PROPOSED_ENTRY_FORMAT: u8 = 4;

/// Bytes that are not a valid message or record.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {0} is unknown to this build; upgrade shapeshift")]
    UnsupportedVersion(u8),
    #[error(transparent)]
    UnsupportedProtocolVersion(#[from] UnsupportedProtocolVersion),
    #[error("field {0} is unknown to this build; upgrade shapeshift")]
    UnknownField(String),
    #[error(
        "a running node has the earlier protocol version {0}; stop all nodes of the run, and start them with this build"
    )]
    UnmigratedLedger(u32),
    #[error("the data is malformed or was written by a newer build: {0}")]
    Malformed(rmp_serde::decode::Error),
    #[error("the data of format version 1 is malformed: {0}")]
    MalformedVersion1(postcard::Error),
    #[error("the data is malformed: {0}")]
    Unreadable(io::Error),
    #[error("the {0} is inconsistent")]
    Inconsistent(&'static str),
    #[error("{byte_count} bytes exceed the limit of {max_byte_count}")]
    Oversized { byte_count: usize, max_byte_count: usize },
}

// The message includes the cause, so `#[from]` would repeat it in an error chain.
impl From<rmp_serde::decode::Error> for DecodeError {
    fn from(error: rmp_serde::decode::Error) -> Self {
        Self::Malformed(error)
    }
}

impl From<postcard::Error> for DecodeError {
    fn from(error: postcard::Error) -> Self {
        Self::MalformedVersion1(error)
    }
}

impl From<io::Error> for DecodeError {
    fn from(error: io::Error) -> Self {
        Self::Unreadable(error)
    }
}

impl DecodeError {
    pub fn check_size(byte_count: usize, max_byte_count: usize) -> Result<(), Self> {
        if byte_count <= max_byte_count { Ok(()) } else { Err(Self::Oversized { byte_count, max_byte_count }) }
    }
}

/// For `#[serde(default, skip_serializing_if = "is_default")]`, which adds a field without changing existing bytes.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Appends the tagged encoding of `value` to `bytes`. Byte arrays, such as keys and digests, become byte strings.
pub fn append_tagged<T: Serialize + ?Sized, W: io::Write>(mut bytes: W, value: &T) -> W {
    let mut serializer = rmp_serde::Serializer::new(&mut bytes).with_struct_map().with_bytes(BytesMode::ForceAll);
    value.serialize(&mut serializer).expect("protocol types are serializable");
    bytes
}

/// Checks that `value`, which was decoded from the tagged `content`, has every field of it.
fn check_fields(mut content: &[u8], value: &impl Serialize) -> Result<(), DecodeError> {
    let known_content = append_tagged(Vec::with_capacity(content.len()), value);
    if known_content == content {
        return Ok(());
    }
    let stored = read_value_ref(&mut content).map_err(io::Error::from)?;
    let known = read_value_ref(&mut known_content.as_slice()).map_err(io::Error::from)?;
    find_unknown_field(&stored, &known).map_or(Ok(()), |name| Err(DecodeError::UnknownField(name)))
}

fn find_unknown_field(stored: &ValueRef, known: &ValueRef) -> Option<String> {
    match (stored, known) {
        (ValueRef::Array(stored), ValueRef::Array(known)) => {
            stored.iter().zip(known).find_map(|(stored, known)| find_unknown_field(stored, known))
        }
        (ValueRef::Map(stored), ValueRef::Map(known)) => {
            let known: BTreeMap<_, _> = known.iter().map(|(key, value)| (key.to_string(), value)).collect();
            stored.iter().find_map(|(key, stored)| match known.get(&key.to_string()) {
                Some(known) => find_unknown_field(stored, known),
                None => Some(key.to_string()),
            })
        }
        _ => None,
    }
}

/// Splits off the byte that names the encoding of a record or the kind of a message.
pub fn split_header(bytes: &[u8]) -> Result<(u8, &[u8]), DecodeError> {
    let (header, content) = bytes.split_first().ok_or(DecodeError::Inconsistent("length of 0 bytes"))?;
    Ok((*header, content))
}

pub fn encode_versioned<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    append_tagged(vec![TAGGED_FORMAT], value)
}

/// Decodes the output of [`encode_versioned`].
pub fn decode_versioned<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode_known_fields(bytes)?;
    check_fields(&bytes[1..], &value).map(|()| value)
}

/// Like [`decode_versioned`], but ignores unknown fields. It is for messages only, never for stored or committed data.
pub fn decode_known_fields<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match split_header(bytes)? {
        (TAGGED_FORMAT, content) => Ok(rmp_serde::from_slice(content)?),
        (version, _) => Err(DecodeError::UnsupportedVersion(version)),
    }
}

/// Serde adapter for `Option<Option<T>>`, whose `None` and `Some(None)` would both be MessagePack's nil. It wraps the
/// inner option in a tuple, which leaves the postcard encoding, and therefore signatures, unchanged.
pub mod nested_option {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &Option<Option<T>>, serializer: S) -> Result<S::Ok, S::Error> {
        value.as_ref().map(|inner| (inner,)).serialize(serializer)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Option<T>>, D::Error> {
        Ok(Option::<(Option<T>,)>::deserialize(deserializer)?.map(|(inner,)| inner))
    }
}
