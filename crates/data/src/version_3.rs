//! The rules by which release 0.3.0 encodes conversations, where they differ from the current ones. They never create a
//! dataset; they only recognize and repair one that was prepared from given options.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::chat::ChatMessage;
use crate::conversation::AnsweredTokens;
use crate::error::DataError;
use crate::tokenizer::Tokenizer;
use crate::tool_call::ToolCallFields;

#[derive(Serialize, Deserialize)]
struct Message {
    role: String,
    content: Option<Content>,
    name: Option<String>,
    tool_calls: Option<Vec<ToolCallFields>>,
    tool_call_id: Option<String>,
    weight: Option<f64>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Content {
    Text(String),
    Parts(Vec<TextPart>),
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename = "text")]
struct TextPart {
    text: String,
}

/// Returns the JSON text of a message without unknown fields, and with the keys of its tool calls in a fixed order.
pub(crate) fn normalize_message(json: &RawValue) -> serde_json::Result<String> {
    let mut message: Value = serde_json::from_str(json.get())?;
    message.sort_all_objects();
    serde_json::to_string(&Message::deserialize(message)?)
}

/// Treats everything after the tokens that the answered chat shares with its prompt as the reply.
pub(crate) fn encode_answered_chat(
    tokenizer: &Tokenizer,
    messages: &[ChatMessage],
) -> Result<AnsweredTokens, DataError> {
    let prompt = tokenizer.encode_chat(&messages[..messages.len() - 1])?;
    let tokens = tokenizer.encode_rendered_chat(&tokenizer.render_chat(messages, None, false)?)?;
    let reply_index = prompt.iter().zip(&tokens).take_while(|(left, right)| left == right).count();
    Ok(AnsweredTokens { tokens, reply_index })
}
