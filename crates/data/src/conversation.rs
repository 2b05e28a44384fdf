//! Encodes `messages` records with the chat template, and marks the tokens that are not the assistant's.

use serde::Deserialize;
use serde_json::Value;
use shapeshift_kernels::IGNORED_TARGET;

use crate::chat::{ChatMessage, ToolCall};
use crate::dataset::Sequences;
use crate::tokenizer::Tokenizer;

/// The field of a JSON record that holds a conversation.
pub(crate) const MESSAGES_FIELD: &str = "messages";
/// Set in a stored token that the model is not trained to predict.
const CONTEXT_FLAG: u32 = 1 << 31;
/// Set in the first stored token of a conversation.
const START_FLAG: u32 = 1 << 30;
const ROLES: [&str; 4] = ["system", "user", "assistant", "tool"];
/// Each reply is tokenized with all earlier messages, so these bound the time for one record.
const MAX_MESSAGE_COUNT: usize = 1024;
const MAX_CONTENT_BYTES: usize = 1 << 20;

/// A message in the format of OpenAI's fine-tuning files.
#[derive(Deserialize)]
struct StoredMessage {
    role: String,
    content: Option<Content>,
    name: Option<String>,
    tool_calls: Option<Vec<ToolCall>>,
    tool_call_id: Option<String>,
    /// 0 excludes a reply from the loss.
    weight: Option<f64>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "content must be a string or a list of text parts")]
enum Content {
    Text(String),
    Parts(Vec<TextPart>),
}

#[derive(Deserialize)]
struct TextPart {
    text: String,
}

/// Returns the message, and whether the loss includes it.
fn parse_message(value: Value) -> Result<(ChatMessage, bool), String> {
    let StoredMessage { role, content, name, tool_calls, tool_call_id, weight } =
        serde_json::from_value(value).map_err(|error| error.to_string())?;
    let role = if role == "developer" { "system".to_owned() } else { role };
    if !ROLES.contains(&role.as_str()) {
        return Err(format!("role is {role:?}, expected one of {ROLES:?}"));
    }
    if let Some(weight) = weight.filter(|weight| ![0.0, 1.0].contains(weight)) {
        return Err(format!("weight is {weight}, expected 0 or 1"));
    }
    let content = content.map(|content| match content {
        Content::Text(text) => text,
        Content::Parts(parts) => Vec::from_iter(parts.into_iter().map(|part| part.text)).join("\n"),
    });
    let (is_target, tool_calls) = (role == "assistant" && weight != Some(0.0), tool_calls.unwrap_or_default());
    if content.is_none() && tool_calls.is_empty() {
        return Err("content is missing or null".to_owned());
    }
    Ok((ChatMessage { role, content, name, tool_calls, tool_call_id }, is_target))
}

/// Returns the flagged tokens of a conversation, which are empty if it has no reply.
///
/// Each reply follows the tokens that the API would use as its prompt. If the template rewrites earlier turns, the
/// conversation therefore starts again for that reply.
pub(crate) fn encode_conversation(tokenizer: &Tokenizer, values: Vec<Value>) -> Result<Vec<u32>, String> {
    let parse_indexed = |(index, value)| parse_message(value).map_err(|reason| format!("messages[{index}]: {reason}"));
    let (messages, is_target): (Vec<_>, Vec<_>) =
        values.into_iter().enumerate().map(parse_indexed).collect::<Result<_, _>>()?;
    let byte_count: usize = messages.iter().flat_map(|message| &message.content).map(String::len).sum();
    if messages.len() > MAX_MESSAGE_COUNT || byte_count > MAX_CONTENT_BYTES {
        return Err(format!(
            "the conversation has {} messages and {byte_count} bytes, expected at most {MAX_MESSAGE_COUNT} and \
             {MAX_CONTENT_BYTES}",
            messages.len()
        ));
    }
    let (mut flagged, mut previous_tokens) = (Vec::new(), Vec::new());
    for index in (1..messages.len()).filter(|index| is_target[*index]) {
        let prompt = tokenizer.encode_chat(&messages[..index]).map_err(|error| error.to_string())?;
        let tokens = tokenizer.encode_answered_chat(&messages[..=index]).map_err(|error| error.to_string())?;
        let reply_index = prompt.iter().zip(&tokens).take_while(|(left, right)| left == right).count();
        let stored_count = if tokens.starts_with(&previous_tokens) { previous_tokens.len() } else { 0 };
        flagged.extend(tokens.iter().enumerate().skip(stored_count).map(|(index, token)| match index {
            0 => token | START_FLAG | CONTEXT_FLAG,
            _ if index < reply_index => token | CONTEXT_FLAG,
            _ => *token,
        }));
        previous_tokens = tokens;
    }
    Ok(flagged)
}

/// Appends one sequence of the `2 * sequence_length` tokens in `flagged`. It begins with the first conversation that
/// starts in their first half, so that replies follow their prompts, or else within a longer conversation. If that
/// conversation does not fit but ends in `flagged`, the sequence ends with it, so that the model learns to stop.
pub(crate) fn append_sequence(flagged: &[u32], sequence_length: usize, sequences: &mut Sequences) {
    let find_start = |tokens: &[u32]| tokens.iter().position(|token| token & START_FLAG != 0);
    let start = find_start(&flagged[..sequence_length]).unwrap_or(0);
    let start = start + find_start(&flagged[start + 1..]).map_or(0, |count| count.saturating_sub(sequence_length));
    let tokens = &flagged[start..=start + sequence_length];
    sequences.inputs.extend(tokens[..sequence_length].iter().map(|token| token & !(CONTEXT_FLAG | START_FLAG)));
    let convert_target = |token: &u32| if token & CONTEXT_FLAG == 0 { *token } else { IGNORED_TARGET };
    sequences.targets.extend(tokens[1..].iter().map(convert_target));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_token_of_a_long_conversation_is_a_target_at_every_offset() {
        const SEQUENCE_LENGTH: usize = 8;
        for token_count in SEQUENCE_LENGTH as u32 + 1..40 {
            for offset in 0..SEQUENCE_LENGTH {
                let start_token = START_FLAG | CONTEXT_FLAG;
                let mut flagged = vec![CONTEXT_FLAG; offset];
                flagged
                    .extend([start_token].into_iter().chain(1..token_count).chain([start_token; 2 * SEQUENCE_LENGTH]));
                let mut sequences = Sequences::default();
                for window in flagged.windows(2 * SEQUENCE_LENGTH).step_by(SEQUENCE_LENGTH) {
                    append_sequence(window, SEQUENCE_LENGTH, &mut sequences);
                }
                assert!(sequences.targets.contains(&(token_count - 1)), "token_count={token_count}, offset={offset}");
            }
        }
    }
}
