//! Tool calls, as the Python objects that a chat template would receive for their JSON text.

use std::collections::BTreeMap;

use minijinja::Value;
use minijinja::value::ValueKind;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

use crate::argument_order::order_keys;
use crate::template_environment::{format_decimal_json, format_default_json};

/// Starts the text of a call.
pub const CALL_START: &str = "<tool_call>";
/// Precedes the function's name.
pub const NAME_PREFIX: &str = "\n{\"name\": \"";
/// Precedes the arguments.
pub const ARGUMENTS_PREFIX: &str = "\", \"arguments\": ";
/// The arguments cannot contain it, because their JSON has no line break.
pub const CALL_END: &str = "}\n</tool_call>";

pub(crate) fn is_call_tag(text: &str) -> bool {
    text == CALL_START || CALL_END.strip_prefix("}\n") == Some(text)
}

/// Returns the text with which a model makes a call.
pub fn format_call(name: &str, arguments: &str) -> String {
    format!("{CALL_START}{NAME_PREFIX}{name}{ARGUMENTS_PREFIX}{arguments}{CALL_END}")
}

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
    fn get_function_field(&self, name: &str) -> Value {
        self.0.get_attr("function").and_then(|it| it.get_attr(name)).unwrap_or_default()
    }

    pub(crate) fn get_id(&self) -> Option<String> {
        Some(self.0.get_attr("id").ok()?.as_str()?.to_owned())
    }

    /// Returns the arguments as an object if their text is one, and otherwise as they are.
    fn get_parsed_arguments(&self) -> Value {
        let arguments = self.get_function_field("arguments");
        // Parsing into a `serde_json::Value` bounds the nesting depth.
        let is_object = |json: &&str| serde_json::from_str::<serde_json::Value>(json).is_ok_and(|it| it.is_object());
        let parse_object = |json: &str| convert_json(&RawValue::from_string(json.to_owned()).ok()?).ok();
        arguments.as_str().filter(is_object).and_then(parse_object).unwrap_or(arguments)
    }

    pub(crate) fn has_object_arguments(&self) -> bool {
        self.get_parsed_arguments().kind() == ValueKind::Map
    }

    /// Returns the function's name and the JSON text of its arguments. An object has the spacing that a grammar enforces.
    pub(crate) fn get_function(&self) -> (String, String) {
        let arguments = self.get_parsed_arguments();
        let json =
            arguments.as_str().map_or_else(|| format_default_json(&arguments).unwrap_or_default(), str::to_owned);
        (self.get_function_field("name").to_string(), json)
    }

    /// Returns the JSON text of the arguments as [`format_decimal_json`] spells it.
    pub(crate) fn format_decimal_arguments(&self) -> String {
        format_decimal_json(&self.get_parsed_arguments()).unwrap_or_default()
    }

    fn with_arguments(&self, arguments: Value) -> Self {
        let function = Value::from_pairs([("name", self.get_function_field("name")), ("arguments", arguments)]);
        let fields = ["id", "type"].map(|key| (key, self.0.get_attr(key).unwrap_or_default()));
        Self(Value::from_pairs(fields.into_iter().filter(|(_, it)| !it.is_undefined()).chain([("function", function)])))
    }

    /// Returns the call with its arguments as an object, as templates expect them, if their text is one.
    pub(crate) fn parse_arguments(&self) -> Self {
        let is_text = self.get_function_field("arguments").as_str().is_some();
        if is_text { self.with_arguments(self.get_parsed_arguments()) } else { self.clone() }
    }

    /// Returns the call with the keys of its arguments in the order of `schema`.
    pub(crate) fn order_arguments(&self, schema: &serde_json::Value) -> Self {
        self.with_arguments(order_keys(&self.get_parsed_arguments(), schema))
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
