//! Incremental decoding that never splits a UTF-8 character. Each token takes constant time.

use std::sync::Arc;

use crate::error::DataError;
use crate::tokenizer::Tokenizer;

/// Tokens kept before the undecoded ones, because a decoder may strip the first token's leading space.
const CONTEXT_TOKEN_COUNT: usize = 4;
/// Bounds the search for context among the special tokens at the end of a prompt.
const MAX_CONTEXT_DISTANCE: usize = 256;
/// An incomplete character has at most this many bytes, and therefore tokens.
const MAX_INCOMPLETE_TOKEN_COUNT: usize = 3;
/// Beyond this many pending tokens, the text before the incomplete character is returned.
const MAX_PENDING_TOKEN_COUNT: usize = 8;

/// Decodes an answer one token at a time.
pub struct StreamDecoder {
    tokenizer: Arc<Tokenizer>,
    includes_special_tokens: bool,
    /// The context tokens, then the tokens whose text has not been returned in full.
    tokens: Vec<u32>,
    context_token_count: usize,
    /// The prefix of the text of `tokens` that is not to be returned.
    context_text: String,
}

impl StreamDecoder {
    /// Creates a decoder for the tokens that continue `prompt`. Pass an empty prompt to start a new text.
    pub fn new(tokenizer: Arc<Tokenizer>, prompt: &[u32]) -> Self {
        let is_text = |token: &&u32| matches!(tokenizer.get_special_token_text(**token), Ok(None));
        let last_tokens = prompt.iter().rev().take(MAX_CONTEXT_DISTANCE).filter(is_text).take(CONTEXT_TOKEN_COUNT);
        let mut tokens = Vec::from_iter(last_tokens.copied());
        tokens.reverse();
        let (context_token_count, context_text) = Default::default();
        let mut decoder = Self { tokenizer, includes_special_tokens: false, tokens, context_token_count, context_text };
        decoder.advance_context();
        decoder
    }

    /// Creates a decoder for a new text that includes the text of special tokens.
    pub fn with_special_tokens(tokenizer: Arc<Tokenizer>) -> Self {
        Self { includes_special_tokens: true, ..Self::new(tokenizer, &[]) }
    }

    /// Adds a token and returns the new text, which never includes an incomplete character.
    pub fn push_token(&mut self, token: u32) -> Result<String, DataError> {
        let is_skipped = self.tokenizer.get_token_bytes(token).is_empty()
            || (!self.includes_special_tokens && self.tokenizer.get_special_token_text(token)?.is_some());
        if is_skipped {
            return Ok(String::new());
        }
        self.tokens.push(token);
        let mut text = self.decode_pending_tokens()?;
        if !(text.ends_with(char::REPLACEMENT_CHARACTER) && self.has_incomplete_character()) {
            self.advance_context();
            return Ok(text);
        }
        if self.tokens.len() - self.context_token_count <= MAX_PENDING_TOKEN_COUNT {
            return Ok(String::new());
        }
        self.tokens.drain(..self.tokens.len() - MAX_INCOMPLETE_TOKEN_COUNT);
        (self.context_token_count, self.context_text) = (0, self.decode_tokens(&self.tokens)?);
        // Both texts end in the U+FFFD of the incomplete character.
        self.context_text.pop();
        text.pop();
        Ok(text)
    }

    /// Returns the remaining text. An incomplete character becomes U+FFFD.
    pub fn flush_text(&mut self) -> Result<String, DataError> {
        let text = self.decode_pending_tokens()?;
        self.advance_context();
        Ok(text)
    }

    fn decode_tokens(&self, tokens: &[u32]) -> Result<String, DataError> {
        self.tokenizer.decode_tokens(tokens, self.includes_special_tokens)
    }

    /// Whether further bytes can complete a character that the last tokens begin.
    fn has_incomplete_character(&self) -> bool {
        let last_tokens = &self.tokens[self.tokens.len().saturating_sub(MAX_INCOMPLETE_TOKEN_COUNT)..];
        let bytes: Vec<u8> = last_tokens.iter().flat_map(|&token| self.tokenizer.get_token_bytes(token)).collect();
        let invalid_suffix = bytes.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        str::from_utf8(invalid_suffix).is_err_and(|error| error.error_len().is_none())
    }

    fn decode_pending_tokens(&self) -> Result<String, DataError> {
        match self.decode_tokens(&self.tokens)?.strip_prefix(&self.context_text) {
            Some(text) => Ok(text.to_owned()),
            // The new tokens changed the context's text, as byte fallback does within a run of byte tokens.
            None => self.decode_tokens(&self.tokens[self.context_token_count..]),
        }
    }

    fn advance_context(&mut self) {
        self.tokens.drain(..self.tokens.len().saturating_sub(CONTEXT_TOKEN_COUNT));
        loop {
            self.context_text = self.decode_tokens(&self.tokens).unwrap_or_default();
            // A context that starts inside a character would make byte fallback reject the following bytes too.
            if !self.context_text.starts_with(char::REPLACEMENT_CHARACTER) {
                break;
            }
            self.tokens.remove(0);
        }
        self.context_token_count = self.tokens.len();
    }
}
