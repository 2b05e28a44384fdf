//! Validates the messages of the chat API and of a corpus. Every field either reaches the template or is refused.

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::chat::ChatMessage;
use crate::tool_call::ToolCall;

/// A message in the OpenAI format. Deserialize it from JSON text, because a [`Value`] rounds the large integers of tool calls.
#[derive(Deserialize)]
pub struct MessageFields {
    role: String,
    content: Option<Content>,
    name: Option<String>,
    tool_calls: Option<Vec<ToolCall>>,
    tool_call_id: Option<String>,
    #[serde(flatten)]
    pub(crate) other_fields: Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "content must be a string or a list of text parts")]
enum Content {
    Text(String),
    Parts(Vec<ContentPart>),
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum ContentPart {
    Text {
        text: String,
        #[serde(flatten)]
        other_fields: Map<String, Value>,
    },
}

/// A field of a message that is refused.
#[derive(Debug)]
pub struct MessageError {
    /// The index of the message.
    pub index: usize,
    /// The name of the field.
    pub field: String,
    /// The predicate of a sentence whose subject is the field.
    pub reason: String,
    /// Whether the field itself is refused, rather than its value.
    pub is_unsupported: bool,
}

impl MessageError {
    pub(crate) fn for_unsupported_field(index: usize, field: &str, reason: &str) -> Self {
        Self { index, field: format!("{field:.80}"), reason: format!("{reason}; omit it"), is_unsupported: true }
    }
}

impl MessageFields {
    /// Returns whether the message has neither content nor tool calls.
    pub(crate) fn is_empty(&self) -> bool {
        self.content.is_none() && self.tool_calls.as_ref().is_none_or(Vec::is_empty)
    }

    /// Returns the name of a non-empty field of a content part, other than its type and its text.
    pub(crate) fn find_other_part_field(&self) -> Option<&str> {
        let Some(Content::Parts(parts)) = &self.content else { return None };
        let mut fields = parts.iter().flat_map(|ContentPart::Text { other_fields, .. }| other_fields);
        fields.find(|(_, value)| !is_empty_value(value)).map(|(name, _)| name.as_str())
    }

    /// Validates the message at `index` of a conversation.
    pub fn into_message(self, index: usize) -> Result<ChatMessage, MessageError> {
        let Self { role, content, name, tool_calls, tool_call_id, other_fields } = self;
        let role = match role.as_str() {
            "developer" => "system".to_owned(),
            "system" | "user" | "assistant" | "tool" => role,
            role => {
                let reason = format!("is \"{role:.40}\", expected system, developer, user, assistant or tool");
                return Err(MessageError { index, field: "role".to_owned(), reason, is_unsupported: false });
            }
        };
        // OpenAI's clients add `parsed` to an answer, where it repeats `content`.
        let repeats_content = |name: &str| name == "parsed" && role == "assistant" && content.is_some();
        if let Some((field, _)) =
            other_fields.iter().find(|(name, value)| !is_empty_value(value) && !repeats_content(name))
        {
            return Err(MessageError::for_unsupported_field(index, field, "is not supported"));
        }
        let tool_calls = tool_calls.unwrap_or_default();
        let content = match content {
            Some(Content::Text(text)) => Some(text),
            Some(Content::Parts(parts)) => {
                Some(parts.into_iter().map(|ContentPart::Text { text, .. }| text).collect::<Vec<_>>().join("\n"))
            }
            // Templates expect absent content only beside tool calls.
            None => tool_calls.is_empty().then(String::new),
        };
        Ok(ChatMessage { role, content, name, tool_calls, tool_call_id })
    }
}

/// Clients send back an answer's message with fields such as `refusal: null` and `annotations: []`.
pub(crate) fn is_empty_value(value: &Value) -> bool {
    match value {
        Value::Array(values) => values.is_empty(),
        Value::Object(fields) => fields.values().all(is_empty_value),
        _ => value.is_null() || value == "",
    }
}
