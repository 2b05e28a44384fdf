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

impl ToolCall {
    /// Returns the function's name and the JSON text of its arguments.
    pub fn get_function(&self) -> (String, String) {
        let get_field = |name| self.0.get_attr("function").and_then(|it| it.get_attr(name)).unwrap_or_default();
        let arguments = get_field("arguments");
        let json =
            arguments.as_str().map_or_else(|| serde_json::to_string(&arguments).unwrap_or_default(), str::to_owned);
        (get_field("name").to_string(), json)
    }

    /// Returns the call with its arguments as an object, as templates expect them, if their text is one.
    pub fn parse_arguments(&self) -> Self {
        let (name, json) = self.get_function();
        // Parsing into a `serde_json::Value` bounds the nesting depth.
        let is_object = serde_json::from_str::<serde_json::Value>(&json).is_ok_and(|value| value.is_object());
        let arguments =
            RawValue::from_string(json).ok().filter(|_| is_object).and_then(|json| convert_json(&json).ok());
        let Some(arguments) = arguments else { return self.clone() };
        let function = Value::from_pairs([("name", Value::from(name)), ("arguments", arguments)]);
        let fields = ["id", "type"].map(|key| (key, self.0.get_attr(key).unwrap_or_default()));
        Self(Value::from_pairs(fields.into_iter().filter(|(_, it)| !it.is_undefined()).chain([("function", function)])))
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
