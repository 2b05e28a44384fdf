//! Encodes `messages` records with the chat template, and marks the tokens that are not the assistant's.

use serde_json::Value;
use serde_json::value::RawValue;
use shapeshift_kernels::IGNORED_TARGET;

use crate::chat::ChatMessage;
use crate::dataset::Sequences;
use crate::error::DataError;
use crate::messages::{MessageError, MessageFields};
use crate::prompt::{ChatPrompt, append_calls_to_content, convert_calls_to_text};
use crate::tokenizer::Tokenizer;
use crate::tools::{ToolDefinitions, format_returnable_call};
use crate::version_1::Rules;
use crate::version_3;

/// The field of a JSON record that holds a conversation.
pub(crate) const MESSAGES_FIELD: &str = "messages";
/// Set in a stored token that the model is not trained to predict.
const CONTEXT_FLAG: u32 = 1 << 31;
/// Set in the first stored token of a conversation.
const START_FLAG: u32 = 1 << 30;
/// Each reply is tokenized with all earlier messages, so these bound the time for one record.
const MAX_MESSAGE_COUNT: usize = 1024;
const MAX_CONTENT_BYTES: usize = 1 << 20;
/// Marks the end of a message in a rendered conversation.
const MESSAGE_END_MARKER: &str = "SHAPESHIFTMESSAGEEND";

/// A conversation's tokens up to the end of one reply.
pub(crate) struct AnsweredTokens {
    pub(crate) tokens: Vec<u32>,
    /// The index of the reply's first token.
    pub(crate) reply_index: usize,
}

fn describe_message_error(MessageError { index, field, reason, .. }: MessageError) -> String {
    format!("messages[{index}]: {field} {reason}")
}

/// Parses a message in the format of OpenAI's fine-tuning files. Returns it, and whether the loss includes it.
fn parse_message(index: usize, json: &RawValue, rules: Rules) -> Result<(ChatMessage, bool), String> {
    let describe_error = |error: serde_json::Error| {
        let position = format!(" at line {} column {}", error.line(), error.column());
        format!("messages[{index}]: {}", error.to_string().trim_end_matches(&position))
    };
    let mut fields: MessageFields = match rules {
        Rules::Current | Rules::Version5 => serde_json::from_str(json.get()),
        _ => version_3::normalize_message(json).and_then(|text| serde_json::from_str(&text)),
    }
    .map_err(describe_error)?;
    // A weight of 0 excludes a reply from the loss.
    let weight = fields.other_fields.remove("weight").filter(|weight| !weight.is_null()).unwrap_or(1.into());
    if ![Some(0.0), Some(1.0)].contains(&weight.as_f64()) {
        return Err(format!("messages[{index}]: weight is {:.40}, expected 0 or 1", weight.to_string()));
    }
    if fields.is_empty() {
        return Err(format!("messages[{index}]: content is missing or null"));
    }
    if let Some(name) = fields.find_other_part_field().filter(|_| rules == Rules::Current) {
        return Err(format!("messages[{index}]: {name:.80} of a content part is not supported; omit it"));
    }
    let message = fields.into_message(index).map_err(describe_message_error)?;
    let is_target = message.role == "assistant" && weight.as_f64() == Some(1.0);
    Ok((message, is_target))
}

/// Returns the text with which a model must continue `prompt` to give the last of `messages`.
pub(crate) fn extract_reply<'a>(
    tokenizer: &Tokenizer,
    messages: &[ChatMessage],
    tools: Option<&[Value]>,
    prompt: &str,
    answered: &'a str,
) -> Result<&'a str, DataError> {
    if let Some(reply) = answered.strip_prefix(prompt) {
        return Ok(reply);
    }
    // The template renders earlier turns differently once they are answered, so only the text after them is compared.
    let (mut marked, reply_index) = (messages.to_vec(), messages.len() - 1);
    marked[reply_index - 1].content.get_or_insert_default().push_str(MESSAGE_END_MARKER);
    let marked_prompt = tokenizer.render_chat(&marked[..reply_index], tools, true)?;
    let marked_answered = tokenizer.render_chat(&marked, tools, false)?;
    let [prompt_end, answered_end] = [&marked_prompt, &marked_answered]
        .map(|text| text.split_once(MESSAGE_END_MARKER).map_or(&text[..], |parts| parts.1));
    match answered_end.strip_prefix(prompt_end) {
        Some(reply) if answered.ends_with(reply) => Ok(&answered[answered.len() - reply.len()..]),
        _ => Err(DataError::ChatTemplate(format!(
            "messages[{reply_index}] does not continue its prompt, which ends with {:.80}; the template renders {:.80} there",
            format!("{prompt_end:?}"),
            format!("{answered_end:?}"),
        ))),
    }
}

/// Returns the tokens of the rendered `prompt`, followed by those with which a model continues it with `reply`.
pub(crate) fn encode_prompt_and_reply(
    tokenizer: &Tokenizer,
    prompt: &str,
    reply: &str,
) -> Result<AnsweredTokens, DataError> {
    let prompt_tokens = tokenizer.encode_rendered_chat(prompt)?;
    let mut tokens = tokenizer.encode_rendered_chat(&format!("{prompt}{reply}"))?;
    if !tokens.starts_with(&prompt_tokens) {
        // A token spans the start of the reply, which a model that is given the prompt cannot generate.
        tokens = [&prompt_tokens[..], &tokenizer.encode_continuation(reply)?].concat();
    }
    Ok(AnsweredTokens { tokens, reply_index: prompt_tokens.len() })
}

/// Returns the prompt for the last of `messages`, followed by that reply. `stop_token` replaces the template's end of the reply.
fn encode_answered_chat(
    tokenizer: &Tokenizer,
    messages: &[ChatMessage],
    tools: Option<&[Value]>,
    stop_token: Option<u32>,
) -> Result<AnsweredTokens, DataError> {
    let prompt = tokenizer.render_chat(&messages[..messages.len() - 1], tools, true)?;
    let answered = tokenizer.render_chat(messages, tools, false)?;
    let reply = extract_reply(tokenizer, messages, tools, &prompt, &answered)?;
    let reply = stop_token.and_then(|_| reply.strip_suffix(&tokenizer.get_reply_end().text)).unwrap_or(reply);
    let mut answered = encode_prompt_and_reply(tokenizer, &prompt, reply)?;
    answered.tokens.extend(stop_token);
    Ok(answered)
}

/// Returns the API's prompt for the last of `messages`, followed by the tokens for which the API returns that reply.
fn encode_reply(
    tokenizer: &Tokenizer,
    messages: &[ChatMessage],
    tools: Option<&ToolDefinitions>,
    may_call: bool,
) -> Result<AnsweredTokens, String> {
    let index = messages.len() - 1;
    let calls = messages[index].tool_calls.iter().enumerate().map(|(call_index, call)| {
        format_returnable_call(call, tools)
            .map_err(|reason| format!("messages[{index}]: tool_calls[{call_index}]: {reason}"))
    });
    let reply = append_calls_to_content(&messages[index], calls.collect::<Result<Vec<_>, _>>()?);
    let prompt =
        ChatPrompt::convert_messages(tokenizer, &messages[..index], tools, may_call).map_err(describe_message_error)?;
    let messages = [&prompt.messages[..], &[reply]].concat();
    let encode_tokens = |stop_token| {
        encode_answered_chat(tokenizer, &messages, prompt.tools, stop_token).map_err(|error| error.to_string())
    };
    let (answered, stop_tokens) = (encode_tokens(None)?, tokenizer.get_stop_tokens());
    let is_ended = tokenizer.get_chat_stop_string().is_some()
        || answered.tokens[answered.reply_index..].iter().any(|token| stop_tokens.contains(token));
    match tokenizer.get_eos_token().or(stop_tokens.first().copied()) {
        Some(stop_token) if !is_ended => encode_tokens(Some(stop_token)),
        _ => Ok(answered),
    }
}

/// Refuses what the API refuses as the chat that precedes the last of `messages`.
fn check_prompt(
    tokenizer: &Tokenizer,
    messages: &[ChatMessage],
    tools: Option<&ToolDefinitions>,
    may_call: bool,
) -> Result<(), String> {
    let index = messages.len() - 1;
    let prompt =
        ChatPrompt::convert_messages(tokenizer, &messages[..index], tools, may_call).map_err(describe_message_error)?;
    if prompt.ignores_tools() {
        return Err("tools would be ignored by the model's chat template".into());
    }
    prompt
        .check_rendered_fields(Some((index, &convert_calls_to_text(&messages[index]))))
        .map_err(describe_message_error)
}

/// Returns the flagged tokens of a conversation, which are empty if it has no reply.
///
/// Each reply follows the tokens that the API would use as its prompt. If the template rewrites earlier turns, the
/// conversation therefore starts again for that reply.
pub(crate) fn encode_conversation(
    tokenizer: &Tokenizer,
    values: &[Box<RawValue>],
    tools: Option<&ToolDefinitions>,
    rules: Rules,
) -> Result<Vec<u32>, String> {
    let messages = values.iter().enumerate().map(|(index, json)| parse_message(index, json, rules));
    let (mut messages, is_target): (Vec<ChatMessage>, Vec<_>) = messages.collect::<Result<_, _>>()?;
    let byte_count: usize = messages.iter().flat_map(|message| &message.content).map(String::len).sum();
    if messages.len() > MAX_MESSAGE_COUNT || byte_count > MAX_CONTENT_BYTES {
        return Err(format!(
            "the conversation has {} messages and {byte_count} bytes, expected at most {MAX_MESSAGE_COUNT} and \
             {MAX_CONTENT_BYTES}",
            messages.len()
        ));
    }
    if let Some(tools) = tools {
        for call in messages.iter_mut().flat_map(|it| &mut it.tool_calls) {
            *call = tools.order_arguments(call)?;
        }
    }
    let reply_indices = Vec::from_iter((1..messages.len()).filter(|index| is_target[*index]));
    // The API returns calls only in a chat with tools.
    let may_call = tools.is_some() || reply_indices.iter().any(|index| !messages[*index].tool_calls.is_empty());
    if let Some(last_index) = reply_indices.last().filter(|_| rules == Rules::Current) {
        check_prompt(tokenizer, &messages[..=*last_index], tools, may_call)?;
    }
    let (mut flagged, mut previous_tokens) = (Vec::new(), Vec::new());
    for messages in reply_indices.into_iter().map(|index| &messages[..=index]) {
        let AnsweredTokens { tokens, reply_index } = match rules {
            Rules::Current => encode_reply(tokenizer, messages, tools, may_call),
            Rules::Version5 => encode_answered_chat(tokenizer, messages, None, None).map_err(|error| error.to_string()),
            _ => version_3::encode_answered_chat(tokenizer, messages).map_err(|error| error.to_string()),
        }?;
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

/// Returns the start of the sequence in a window of `2 * sequence_length` tokens. It begins with the first conversation
/// that starts in their first half, so that replies follow their prompts, or else within a longer conversation. If that
/// conversation does not fit but ends in `window`, the sequence ends with it, so that the model learns to stop.
fn find_sequence_start(window: &[u32], sequence_length: usize) -> usize {
    let find_start = |tokens: &[u32]| tokens.iter().position(|token| token & START_FLAG != 0);
    let start = find_start(&window[..sequence_length]).unwrap_or(0);
    start + find_start(&window[start + 1..]).map_or(0, |count| count.saturating_sub(sequence_length))
}

/// Excludes from the loss the tokens from each splice to the next start of a conversation, because they follow the
/// prompt of another one. `follows_splice` takes an index of `flagged`.
pub(crate) fn exclude_spliced_tokens(flagged: &mut [u32], follows_splice: impl Fn(u64) -> bool) {
    let mut is_spliced = false;
    for (token, index) in flagged.iter_mut().zip(0..) {
        is_spliced = *token & START_FLAG == 0 && (is_spliced || follows_splice(index));
        if is_spliced {
            *token |= CONTEXT_FLAG;
        }
    }
}

/// Appends the sequence of the last `2 * sequence_length` tokens in `flagged`. If there are more, `flagged` starts with
/// the window of the preceding sequence, whose targets are not repeated.
///
/// `separator` becomes the input before each conversation that does not start with it. That input has no target, so
/// nothing is lost.
pub(crate) fn append_sequence(
    flagged: &[u32],
    sequence_length: usize,
    separator: Option<u32>,
    sequences: &mut Sequences,
) {
    let window_start = flagged.len() - 2 * sequence_length;
    let start = window_start + find_sequence_start(&flagged[window_start..], sequence_length);
    let previous_end = match window_start {
        0 => 0,
        _ => find_sequence_start(&flagged[..2 * sequence_length], sequence_length) + sequence_length,
    };
    let remove_flags = |token: u32| token & !(CONTEXT_FLAG | START_FLAG);
    sequences.inputs.extend(flagged[start..=start + sequence_length].windows(2).map(|pair| {
        let needs_separator = |separator: &u32| pair[1] & START_FLAG != 0 && remove_flags(pair[1]) != *separator;
        separator.filter(needs_separator).unwrap_or(remove_flags(pair[0]))
    }));
    sequences.targets.extend((start + 1..=start + sequence_length).map(|index| {
        if index > previous_end && flagged[index] & CONTEXT_FLAG == 0 { flagged[index] } else { IGNORED_TARGET }
    }));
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
                    append_sequence(window, SEQUENCE_LENGTH, None, &mut sequences);
                }
                assert!(sequences.targets.contains(&(token_count - 1)), "token_count={token_count}, offset={offset}");
            }
        }
    }
}
