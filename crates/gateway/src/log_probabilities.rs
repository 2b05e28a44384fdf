//! Serializes the `logprobs` field of a choice.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::ser::{SerializeMap, Serializer};
use shapeshift_data::Tokenizer;

use crate::answer::Delta;
use crate::request::{CompletionRequest, Endpoint};

struct TokenEntry<'a> {
    token: u32,
    /// `None` for the first token of a prompt.
    log_probability: Option<f64>,
    alternatives: &'a [(u32, f32)],
    text_offset: usize,
}

/// The tokens of a choice, or of one of its streamed chunks.
pub(crate) struct TokenEntries<'a> {
    tokenizer: &'a Tokenizer,
    request: &'a CompletionRequest,
    entries: Vec<TokenEntry<'a>>,
}

/// Serializes one value for each entry, without holding them all.
struct Column<'a, F>(&'a [TokenEntry<'a>], F);

#[derive(Serialize)]
struct ChatEntry {
    token: String,
    token_id: u32,
    logprob: Option<f64>,
    bytes: Vec<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    top_logprobs: Option<Vec<ChatEntry>>,
}

impl<'a> TokenEntries<'a> {
    /// `deltas` are consecutive ones of one choice, and at least one. An echoed prompt precedes the answer's first.
    pub(crate) fn new(tokenizer: &'a Tokenizer, request: &'a CompletionRequest, deltas: &'a [Delta]) -> Self {
        let (first_delta, mut entries) = (&deltas[0], Vec::new());
        let prompt = &request.choices[first_delta.choice_index].prompt;
        if let Some(echo) = prompt.echo.as_ref().filter(|_| first_delta.is_first) {
            for (index, (&token, &text_offset)) in prompt.tokens.iter().zip(&echo.text_offsets).enumerate() {
                let score = index.checked_sub(1).and_then(|index| first_delta.token.prompt_scores.get(index));
                let log_probability = score.map(|score| score.log_probability.into());
                let alternatives = score.map_or(&[][..], |score| &score.alternatives);
                entries.push(TokenEntry { token, log_probability, alternatives, text_offset });
            }
        }
        let echoed_character_count = prompt.echo.as_ref().map_or(0, |echo| echo.character_count);
        entries.extend(deltas.iter().map(|delta| TokenEntry {
            token: delta.token.token,
            log_probability: Some(delta.token.log_probability.into()),
            alternatives: &delta.token.alternatives,
            text_offset: echoed_character_count + delta.text_offset,
        }));
        Self { tokenizer, request, entries }
    }

    fn create_column<T, F: Fn(&TokenEntry) -> T>(&self, get_value: F) -> Column<'_, F> {
        Column(&self.entries, get_value)
    }

    /// Of two tokens with the same spelling, the more probable one stays.
    fn map_alternatives(&self, entry: &TokenEntry) -> Option<BTreeMap<String, f64>> {
        let pairs = entry.alternatives.iter().rev().map(|&(token, value)| (self.format_token(token), value.into()));
        entry.log_probability.map(|_| pairs.collect())
    }

    fn format_chat_entry(&self, entry: &TokenEntry) -> ChatEntry {
        let describe_token = |token_id: u32, logprob: Option<f64>| {
            let bytes = self.tokenizer.get_token_bytes(token_id);
            ChatEntry { token: self.format_token(token_id), token_id, logprob, bytes, top_logprobs: None }
        };
        let alternatives = entry.alternatives.iter().map(|&(token, value)| describe_token(token, Some(value.into())));
        ChatEntry { top_logprobs: Some(alternatives.collect()), ..describe_token(entry.token, entry.log_probability) }
    }

    /// Spells a token that is not valid UTF-8 as `bytes:\xe2\x80`.
    fn format_token(&self, token: u32) -> String {
        String::from_utf8(self.tokenizer.get_token_bytes(token)).unwrap_or_else(|error| {
            error.as_bytes().iter().fold("bytes:".to_owned(), |text, byte| format!("{text}\\x{byte:02x}"))
        })
    }
}

impl Serialize for TokenEntries<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        if self.request.endpoint == Endpoint::Chat {
            map.serialize_entry("content", &self.create_column(|entry| self.format_chat_entry(entry)))?;
            return map.end();
        }
        map.serialize_entry("text_offset", &self.create_column(|entry| entry.text_offset))?;
        map.serialize_entry("token_ids", &self.create_column(|entry| entry.token))?;
        map.serialize_entry("token_logprobs", &self.create_column(|entry| entry.log_probability))?;
        map.serialize_entry("tokens", &self.create_column(|entry| self.format_token(entry.token)))?;
        let alternatives = self.create_column(|entry| self.map_alternatives(entry));
        map.serialize_entry("top_logprobs", &(self.request.options.top_count > 0).then_some(alternatives))?;
        map.end()
    }
}

impl<T: Serialize, F: Fn(&TokenEntry) -> T> Serialize for Column<'_, F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(&self.1))
    }
}
