//! Validates and tokenizes the `messages` of a chat. Every field either reaches the prompt or is refused.

use serde::Deserialize;
use serde_json::{Map, Value};
use shapeshift_data::{ChatMessage, Tokenizer, ToolCall};

use crate::error::ApiError;
use crate::parameters::Parameters;

#[derive(Deserialize)]
struct Message {
    role: String,
    content: Option<Content>,
    name: Option<String>,
    tool_calls: Option<Vec<ToolCall>>,
    tool_call_id: Option<String>,
    #[serde(flatten)]
    other_fields: Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Content {
    Text(String),
    Parts(Vec<ContentPart>),
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum ContentPart {
    Text { text: String },
}

pub(crate) fn take_messages(parameters: &mut Parameters, tokenizer: &Tokenizer) -> Result<Vec<u32>, ApiError> {
    let expected = "an array of objects with a role, and text content or function tool_calls";
    let messages: Vec<Message> = parameters.take_required("messages", expected)?;
    if messages.is_empty() {
        return Err(ApiError::for_invalid_value("messages", "messages is empty, expected at least one message"));
    }
    let messages = messages.into_iter().enumerate().map(convert_message).collect::<Result<Vec<_>, _>>()?;
    let prompt = tokenizer.encode_chat(&messages).map_err(|error| ApiError::for_invalid_value("messages", error))?;
    let check_field_is_rendered = |field: &str, remove_field: fn(ChatMessage) -> ChatMessage| {
        let reduced_messages: Vec<_> = messages.iter().cloned().map(remove_field).collect();
        match messages.iter().zip(&reduced_messages).position(|(message, reduced)| message != reduced) {
            Some(index) if tokenizer.encode_chat(&reduced_messages).is_ok_and(|tokens| tokens == prompt) => {
                Err(describe_unsupported_field(index, field, "would be ignored by the model's chat template"))
            }
            _ => Ok(()),
        }
    };
    check_field_is_rendered("tool_calls", |message| ChatMessage { tool_calls: Vec::new(), ..message })?;
    // The name of a `tool` message only repeats that of its call.
    check_field_is_rendered("name", |message| ChatMessage {
        name: message.name.filter(|_| message.role == "tool"),
        ..message
    })?;
    Ok(prompt)
}

fn convert_message((index, message): (usize, Message)) -> Result<ChatMessage, ApiError> {
    let Message { role, content, name, tool_calls, tool_call_id, other_fields } = message;
    let role = match role.as_str() {
        "developer" => "system".to_owned(),
        "system" | "user" | "assistant" | "tool" => role,
        role => {
            let name = format!("messages[{index}].role");
            let message = format!("{name} is \"{role:.40}\", expected system, developer, user, assistant or tool");
            return Err(ApiError::for_invalid_value(&name, message));
        }
    };
    if let Some((field, _)) = other_fields.iter().find(|(_, value)| !is_empty_value(value)) {
        return Err(describe_unsupported_field(index, field, "is not supported"));
    }
    let tool_calls = tool_calls.unwrap_or_default();
    let content = match content {
        Some(Content::Text(text)) => Some(text),
        Some(Content::Parts(parts)) => {
            Some(parts.into_iter().map(|ContentPart::Text { text }| text).collect::<Vec<_>>().join("\n"))
        }
        // Templates expect absent content only beside tool calls.
        None => tool_calls.is_empty().then(String::new),
    };
    Ok(ChatMessage { role, content, name, tool_calls, tool_call_id })
}

/// Clients send back an answer's message with fields such as `refusal: null` and `annotations: []`.
fn is_empty_value(value: &Value) -> bool {
    match value {
        Value::Array(values) => values.is_empty(),
        Value::Object(fields) => fields.values().all(is_empty_value),
        _ => value.is_null() || value == "",
    }
}

fn describe_unsupported_field(index: usize, field: &str, reason: &str) -> ApiError {
    let name = format!("messages[{index}].{field:.80}");
    ApiError::for_parameter("unsupported_parameter", &name, format!("{name} {reason}; omit it"))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn refuse_fields_that_template_ignores() {
        let directory = tempfile::tempdir().unwrap();
        let model = json!({"model": {"type": "BPE", "vocab": {"a": 0, "b": 1}, "merges": []}});
        let config = json!({"chat_template": "a{% for message in messages %}{{ message.content }}{% endfor %}"});
        for (name, contents) in [("tokenizer.json", model), ("tokenizer_config.json", config)] {
            std::fs::write(directory.path().join(name), contents.to_string()).unwrap();
        }
        let tokenizer = Tokenizer::load(directory.path()).unwrap();
        let call = json!({"function": {"name": "b", "arguments": "{}"}});
        for (message, expected) in [
            (json!({"role": "assistant", "content": null, "annotations": []}), Ok(vec![0])),
            (json!({"role": "tool", "name": "a", "content": "b"}), Ok(vec![0, 1])),
            (json!({"role": "user", "name": "a", "content": "b"}), Err(json!("messages[0].name"))),
            (json!({"role": "assistant", "tool_calls": [call]}), Err(json!("messages[0].tool_calls"))),
        ] {
            let mut parameters = Parameters::parse_body(json!({"messages": [message]}).to_string().as_bytes()).unwrap();
            let result = take_messages(&mut parameters, &tokenizer);
            assert_eq!(result.map_err(|error| error.to_json()["error"]["param"].take()), expected);
        }
    }
}
