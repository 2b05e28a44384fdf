//! Encodes `messages` records with the chat template, and marks the tokens that are not the assistant's.

use serde_json::value::RawValue;
use shapeshift_kernels::IGNORED_TARGET;

use crate::chat::ChatMessage;
use crate::dataset::Sequences;
use crate::error::DataError;
use crate::messages::{MessageError, MessageFields, check_rendered_fields};
use crate::tokenizer::Tokenizer;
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
        Rules::Current => serde_json::from_str(json.get()),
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
    let message = fields.into_message(index).map_err(describe_message_error)?;
    let is_target = message.role == "assistant" && weight.as_f64() == Some(1.0);
    Ok((message, is_target))
}

/// Returns the text with which a model must continue `prompt` to give the last of `messages`.
fn extract_reply<'a>(
    tokenizer: &Tokenizer,
    messages: &[ChatMessage],
    prompt: &str,
    answered: &'a str,
) -> Result<&'a str, DataError> {
    if let Some(reply) = answered.strip_prefix(prompt) {
        return Ok(reply);
    }
    // The template renders earlier turns differently once they are answered, so only the text after them is compared.
    let (mut marked, reply_index) = (messages.to_vec(), messages.len() - 1);
    marked[reply_index - 1].content.get_or_insert_default().push_str(MESSAGE_END_MARKER);
    let marked_prompt = tokenizer.render_chat(&marked[..reply_index], true)?;
    let marked_answered = tokenizer.render_chat(&marked, false)?;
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

/// Returns the API's prompt for the last of `messages`, followed by that reply.
fn encode_answered_chat(tokenizer: &Tokenizer, messages: &[ChatMessage]) -> Result<AnsweredTokens, DataError> {
    let prompt = tokenizer.render_chat(&messages[..messages.len() - 1], true)?;
    let answered = tokenizer.render_chat(messages, false)?;
    let reply = extract_reply(tokenizer, messages, &prompt, &answered)?;
    let prompt_tokens = tokenizer.encode_rendered_chat(&prompt)?;
    let mut tokens = tokenizer.encode_rendered_chat(&(prompt + reply))?;
    if !tokens.starts_with(&prompt_tokens) {
        // A token spans the start of the reply, which a model that is given the prompt cannot generate.
        tokens = [&prompt_tokens[..], &tokenizer.encode_continuation(reply)?].concat();
    }
    Ok(AnsweredTokens { tokens, reply_index: prompt_tokens.len() })
}

/// Returns the flagged tokens of a conversation, which are empty if it has no reply.
///
/// Each reply follows the tokens that the API would use as its prompt. If the template rewrites earlier turns, the
/// conversation therefore starts again for that reply.
pub(crate) fn encode_conversation(
    tokenizer: &Tokenizer,
    values: &[Box<RawValue>],
    rules: Rules,
) -> Result<Vec<u32>, String> {
    let messages = values.iter().enumerate().map(|(index, json)| parse_message(index, json, rules));
    let (messages, is_target): (Vec<_>, Vec<_>) = messages.collect::<Result<_, _>>()?;
    let byte_count: usize = messages.iter().flat_map(|message| &message.content).map(String::len).sum();
    if messages.len() > MAX_MESSAGE_COUNT || byte_count > MAX_CONTENT_BYTES {
        return Err(format!(
            "the conversation has {} messages and {byte_count} bytes, expected at most {MAX_MESSAGE_COUNT} and \
             {MAX_CONTENT_BYTES}",
            messages.len()
        ));
    }
    if let Some(last_index) = is_target.iter().rposition(|is_target| *is_target).filter(|_| rules == Rules::Current) {
        check_rendered_fields(tokenizer, &messages[..=last_index], false).map_err(describe_message_error)?;
    }
    let encode_answered = if rules == Rules::Current { encode_answered_chat } else { version_3::encode_answered_chat };
    let (mut flagged, mut previous_tokens) = (Vec::new(), Vec::new());
    for index in (1..messages.len()).filter(|index| is_target[*index]) {
        let AnsweredTokens { tokens, reply_index } =
            encode_answered(tokenizer, &messages[..=index]).map_err(|error| error.to_string())?;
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
pub(crate) fn append_sequence(flagged: &[u32], sequence_length: usize, sequences: &mut Sequences) {
    let window_start = flagged.len() - 2 * sequence_length;
    let start = window_start + find_sequence_start(&flagged[window_start..], sequence_length);
    let previous_end = match window_start {
        0 => 0,
        _ => find_sequence_start(&flagged[..2 * sequence_length], sequence_length) + sequence_length,
    };
    let inputs = &flagged[start..start + sequence_length];
    sequences.inputs.extend(inputs.iter().map(|token| token & !(CONTEXT_FLAG | START_FLAG)));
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
                    append_sequence(window, SEQUENCE_LENGTH, &mut sequences);
                }
                assert!(sequences.targets.contains(&(token_count - 1)), "token_count={token_count}, offset={offset}");
            }
        }
    }
}
