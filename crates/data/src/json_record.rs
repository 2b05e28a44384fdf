//! Extracts the text or the conversation from one line of JSON Lines.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex::bytes::{Captures, Regex};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::conversation::MESSAGES_FIELD;
use crate::error::DataError;
use crate::messages::is_empty_value;
use crate::reader::{Record, describe_missing_field, describe_wrong_type};
use crate::tools::ToolDefinitions;
use crate::version_1::Rules;

const TOOLS_FIELD: &str = "tools";
/// The fields beside `messages` that other programs add to a conversation's prompt, each with its replacement.
const UNSUPPORTED_FIELDS: [(&str, &str); 4] = [
    ("functions", "use tools"),
    ("system", "make it the first message"),
    ("system_prompt", "make it the first message"),
    ("chat_template_kwargs", "set the variables in --chat-template"),
];
/// A zero that no line contains, because it ends with a line feed.
const NON_FINITE_MARKER: &str = "0\n";

/// The contents of one line of JSON Lines.
pub(crate) enum Document {
    Text(String),
    Conversation {
        /// The text of each message, which keeps the order of its keys.
        messages: Vec<Box<RawValue>>,
        tools: Option<ToolDefinitions>,
    },
}

/// Extracts `text_field`, or else a list of `messages`, from one line of JSON Lines. A null value is an empty document.
pub(crate) fn parse_json_record(record: &Record, text_field: &str, rules: Rules) -> Result<Document, DataError> {
    let mut line = Cow::from(&record.bytes);
    let result = serde_json::from_slice(&line).or_else(|error| {
        line = replace_non_finite_numbers(&record.bytes);
        let is_used = |name: &str| {
            [text_field, MESSAGES_FIELD, TOOLS_FIELD].contains(&name)
                || UNSUPPORTED_FIELDS.iter().any(|it| it.0 == name)
        };
        parse_object(&line, is_used).map(Value::Object).ok_or(error)
    });
    let reason = match result {
        Ok(Value::Object(mut fields)) => match fields
            .remove(text_field)
            .or_else(|| fields.get_mut(MESSAGES_FIELD).filter(|value| value.is_array()).map(Value::take))
        {
            Some(Value::String(text)) => return Ok(Document::Text(text)),
            Some(Value::Null) => return Ok(Document::Text(String::new())),
            Some(Value::Array(messages)) if messages.iter().all(Value::is_object) => {
                fields.retain(|_, value| rules == Rules::Current && !is_empty_value(value));
                match parse_conversation(&line, text_field, fields) {
                    Ok(document) => return Ok(document),
                    Err(reason) => reason,
                }
            }
            Some(value) if value == 0 && *line != *record.bytes => describe_wrong_type(text_field, &"NaN or a number"),
            Some(value) => describe_wrong_type(text_field, &value),
            None => describe_missing_field(text_field, &fields.keys().map(String::as_str).collect::<Vec<_>>()),
        },
        Ok(value) => format!("the line is {:.40}, expected one JSON object on each line", value.to_string()),
        Err(error) => {
            let reason = error.to_string().replace(" at line 1 column ", " at column ");
            format!("{reason}; expected one JSON object on each line")
        }
    };
    Err(DataError::from_invalid_record(record.path, record.number, reason))
}

/// JSON's grammar allows values that cannot be decoded, such as half of a surrogate pair or `1e999`. A field with one
/// becomes null, unless it `is_used`.
fn parse_object(line: &[u8], is_used: impl Fn(&str) -> bool) -> Option<Map<String, Value>> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_slice(line).ok()?;
    let parse_field = |(name, json): (String, &RawValue)| {
        let value = serde_json::from_str(json.get()).ok().or((!is_used(&name)).then_some(Value::Null))?;
        Some((name, value))
    };
    fields.into_iter().map(parse_field).collect()
}

/// Parses an object that Python may have written. A field that cannot be decoded becomes null.
pub(crate) fn parse_lenient_object(line: &[u8]) -> Option<Map<String, Value>> {
    parse_object(&replace_non_finite_numbers(line), |_| false)
}

/// Replaces the `NaN` and `Infinity` that Python's `json.dumps` writes, but not inside strings.
fn replace_non_finite_numbers(line: &[u8]) -> Cow<'_, [u8]> {
    static PATTERN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"(?s-u)"(?:[^"\\]|\\.)*"|\b(?:NaN|Infinity)\b"#).expect("the pattern is valid"));
    PATTERN.replace_all(line, |found: &Captures| match &found[0] {
        string @ [b'"', ..] => string.to_vec(),
        _ => NON_FINITE_MARKER.into(),
    })
}

/// `other_fields` are the non-empty fields of `line` beside its messages.
fn parse_conversation(line: &[u8], text_field: &str, mut other_fields: Map<String, Value>) -> Result<Document, String> {
    if let Some((name, remedy)) = UNSUPPORTED_FIELDS.iter().find(|(name, _)| other_fields.contains_key(*name)) {
        return Err(format!("{name} is not supported beside messages; {remedy}"));
    }
    let tools = other_fields.remove(TOOLS_FIELD).map(parse_tools).transpose()?;
    let messages = extract_messages(line, text_field).map_err(|error| error.to_string())?;
    if messages.iter().any(|message| message.get().contains(NON_FINITE_MARKER)) {
        return Err("a message has NaN or Infinity, expected finite numbers".to_owned());
    }
    Ok(Document::Conversation { messages, tools })
}

fn parse_tools(value: Value) -> Result<ToolDefinitions, String> {
    match value {
        Value::Array(values) if values.len() <= ToolDefinitions::MAX_COUNT => ToolDefinitions::parse_values(values)
            .map_err(|(index, reason)| format!("tools[{index}] is invalid: {reason:.200}")),
        value => Err(format!(
            "tools is {:.40}, expected an array of at most {} tools",
            value.to_string(),
            ToolDefinitions::MAX_COUNT
        )),
    }
}

fn extract_messages(line: &[u8], text_field: &str) -> serde_json::Result<Vec<Box<RawValue>>> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_slice(line)?;
    serde_json::from_str(fields.get(text_field).or(fields.get(MESSAGES_FIELD)).map_or("[]", |value| value.get()))
}
