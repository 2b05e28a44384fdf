//! Formats the `logprobs` field of a choice.

use std::sync::Arc;

use serde_json::{Map, Value, json};
use shapeshift_data::{StreamDecoder, Tokenizer};

use crate::answer::Delta;
use crate::error::ApiError;
use crate::request::{CompletionRequest, Endpoint};

struct TokenEntry<'a> {
    token: u32,
    /// `None` for the first token of a prompt.
    log_probability: Option<f32>,
    alternatives: &'a [(u32, f32)],
    text_offset: usize,
}

/// The tokens of a choice, or of one of its streamed chunks.
pub(crate) struct TokenEntries<'a> {
    tokenizer: &'a Arc<Tokenizer>,
    entries: Vec<TokenEntry<'a>>,
    echoed_character_count: usize,
}

impl<'a> TokenEntries<'a> {
    pub(crate) fn new(tokenizer: &'a Arc<Tokenizer>) -> Self {
        Self { tokenizer, entries: Vec::new(), echoed_character_count: 0 }
    }

    /// Shifts later offsets by the length of `prompt`. If `delta` is the answer's first, it also appends the prompt's
    /// tokens and returns its text.
    pub(crate) fn append_prompt(&mut self, prompt: &[u32], delta: &'a Delta) -> Result<String, ApiError> {
        let (mut decoder, mut text) = (StreamDecoder::new(Arc::clone(self.tokenizer), &[]), String::new());
        for (index, &token) in prompt.iter().enumerate() {
            let score = index.checked_sub(1).and_then(|index| delta.token.prompt_scores.get(index));
            self.entries.extend(delta.is_first.then(|| TokenEntry {
                token,
                log_probability: score.map(|score| score.log_probability),
                alternatives: score.map_or(&[], |score| &score.alternatives),
                text_offset: self.echoed_character_count,
            }));
            let mut decoded = decoder.push_token(token).map_err(ApiError::from_internal)?;
            if index + 1 == prompt.len() {
                decoded += &decoder.flush_text().map_err(ApiError::from_internal)?;
            }
            self.echoed_character_count += decoded.chars().count();
            text.extend(delta.is_first.then_some(decoded));
        }
        Ok(text)
    }

    pub(crate) fn append_deltas(&mut self, deltas: &'a [Delta]) {
        self.entries.extend(deltas.iter().map(|delta| TokenEntry {
            token: delta.token.token,
            log_probability: Some(delta.token.log_probability),
            alternatives: &delta.token.alternatives,
            text_offset: self.echoed_character_count + delta.text_offset,
        }));
    }

    pub(crate) fn format_entries(&self, request: &CompletionRequest) -> Value {
        let collect_values =
            |get_value: &dyn Fn(&TokenEntry) -> Value| self.entries.iter().map(get_value).collect::<Value>();
        match request.endpoint {
            Endpoint::Completion => json!({
                "tokens": collect_values(&|entry| self.format_token(entry.token).into()),
                "token_ids": collect_values(&|entry| entry.token.into()),
                "token_logprobs": collect_values(&|entry| entry.log_probability.into()),
                "text_offset": collect_values(&|entry| entry.text_offset.into()),
                "top_logprobs": (request.options.top_count > 0).then(|| collect_values(&|entry| self.map_alternatives(entry))),
            }),
            Endpoint::Chat => json!({"content": collect_values(&|entry| self.format_chat_entry(entry))}),
        }
    }

    /// Of two tokens with the same spelling, the more probable one stays.
    fn map_alternatives(&self, entry: &TokenEntry) -> Value {
        let pairs = entry.alternatives.iter().rev().map(|&(token, value)| (self.format_token(token), value.into()));
        entry.log_probability.map(|_| Map::from_iter(pairs)).into()
    }

    fn format_chat_entry(&self, entry: &TokenEntry) -> Value {
        let describe_token = |token: u32, log_probability: Option<f32>| {
            let bytes = self.tokenizer.get_token_bytes(token);
            json!({"token": self.format_token(token), "token_id": token, "logprob": log_probability, "bytes": bytes})
        };
        let mut value = describe_token(entry.token, entry.log_probability);
        value["top_logprobs"] =
            entry.alternatives.iter().map(|&(token, value)| describe_token(token, Some(value))).collect();
        value
    }

    /// Spells a token that is not valid UTF-8 as `bytes:\xe2\x80`.
    fn format_token(&self, token: u32) -> String {
        String::from_utf8(self.tokenizer.get_token_bytes(token)).unwrap_or_else(|error| {
            error.as_bytes().iter().fold("bytes:".to_owned(), |text, byte| format!("{text}\\x{byte:02x}"))
        })
    }
}
