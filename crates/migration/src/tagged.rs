//! Edits a tagged record whose type has lost a field or a variant.

use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shapeshift_protocol::encoding::{DecodeError, TAGGED_FORMAT, decode_known_fields, encode_versioned};

pub(crate) fn read_value(record: &[u8]) -> Result<Value, DecodeError> {
    decode_known_fields::<serde::de::IgnoredAny>(record)?;
    rmpv::decode::read_value(&mut &record[1..]).map_err(|_| DecodeError::Inconsistent("record of an earlier release"))
}

pub(crate) fn write_value(value: &Value) -> Vec<u8> {
    let mut record = vec![TAGGED_FORMAT];
    rmpv::encode::write_value(&mut record, value).expect("a vector accepts every write");
    record
}

pub(crate) fn decode_value<T: DeserializeOwned>(value: &Value) -> Result<T, DecodeError> {
    decode_known_fields(&write_value(value))
}

/// Returns the fields of the struct `value`.
pub(crate) fn get_fields(value: &mut Value) -> Result<&mut Vec<(Value, Value)>, DecodeError> {
    if let Value::Map(fields) = value {
        Ok(fields)
    } else {
        Err(DecodeError::Inconsistent("record of an earlier release"))
    }
}

/// Moves the fields with `names` from the struct `value` to a new one.
pub(crate) fn take_fields(value: &mut Value, names: &[&str]) -> Result<Value, DecodeError> {
    let is_named = |(name, _): &mut (Value, Value)| name.as_str().is_some_and(|name| names.contains(&name));
    Ok(Value::Map(get_fields(value)?.extract_if(.., is_named).collect()))
}

pub(crate) fn insert_field(value: &mut Value, name: &str, field: &impl Serialize) -> Result<(), DecodeError> {
    get_fields(value)?.push((name.into(), read_value(&encode_versioned(field))?));
    Ok(())
}
