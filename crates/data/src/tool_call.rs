//! Tool calls, as the Python objects that a chat template would receive for their JSON text.

use std::collections::BTreeMap;

use minijinja::Value;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

/// A tool call in the OpenAI format. Its keys keep their order, and its integers their digits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct ToolCall(Value);

/// The schema of a [`ToolCall`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ToolCallFields {
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    call_type: Option<String>,
    function: FunctionFields,
}

#[derive(Serialize, Deserialize)]
struct FunctionFields {
    name: String,
    /// An object or its JSON text.
    arguments: serde_json::Value,
}

impl<'de> Deserialize<'de> for ToolCall {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Box::<RawValue>::deserialize(deserializer)?;
        // Parsing into a `serde_json::Value` also bounds the nesting depth.
        let value: serde_json::Value = serde_json::from_str(json.get()).map_err(D::Error::custom)?;
        ToolCallFields::deserialize(value).map_err(D::Error::custom)?;
        let entries = convert_entries(&json).map_err(D::Error::custom)?;
        Ok(Self(Value::from_pairs(entries.into_iter().filter(|(_, value)| !value.is_none()))))
    }
}

/// Converts the entries of a JSON object, in the order of its text.
fn convert_entries(json: &RawValue) -> serde_json::Result<Vec<(String, Value)>> {
    let mut entries = Vec::from_iter(serde_json::from_str::<BTreeMap<String, &RawValue>>(json.get())?);
    // Each value is a slice of `json`.
    entries.sort_by_key(|(_, value)| value.get().as_ptr());
    entries.into_iter().map(|(key, value)| Ok((key, convert_json(value)?))).collect()
}

fn convert_json(json: &RawValue) -> serde_json::Result<Value> {
    let text = json.get();
    let describe_number = || Error::custom(format!("the number {text:.60} does not fit into 128 bits"));
    match text.bytes().next() {
        Some(b'{') => convert_entries(json).map(Value::from_pairs),
        Some(b'[') => serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().map(convert_json).collect(),
        Some(b'"') => serde_json::from_str::<String>(text).map(Value::from),
        Some(b't' | b'f') => Ok(Value::from(text == "true")),
        Some(b'n') => Ok(Value::from(())),
        _ if text.contains(['.', 'e', 'E']) => text.parse::<f64>().map(Value::from).map_err(Error::custom),
        _ => text.parse::<i128>().map(Value::from).map_err(|_| describe_number()),
    }
}
