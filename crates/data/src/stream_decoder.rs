//! Incremental decoding that never splits a UTF-8 character.

use std::sync::Arc;

use crate::error::DataError;
use crate::tokenizer::Tokenizer;

/// Tokens kept before the undecoded ones, because a decoder may strip the first token's leading space.
const CONTEXT_TOKEN_COUNT: usize = 4;

/// Decodes an answer one token at a time.
pub struct StreamDecoder {
    tokenizer: Arc<Tokenizer>,
    /// The context tokens, then the tokens whose text has not been returned.
    tokens: Vec<u32>,
    context_token_count: usize,
}

impl StreamDecoder {
    /// Creates a decoder for the tokens that continue `prompt`. Pass an empty prompt to start a new text.
    pub fn new(tokenizer: Arc<Tokenizer>, prompt: &[u32]) -> Self {
        let mut decoder = Self { tokenizer, tokens: prompt.to_vec(), context_token_count: 0 };
        decoder.advance_context();
        decoder
    }

    /// Adds a token and returns the new text, which is empty while a character is incomplete.
    pub fn push_token(&mut self, token: u32) -> Result<String, DataError> {
        self.tokens.push(token);
        let text = self.decode_pending_tokens()?;
        if text.ends_with(char::REPLACEMENT_CHARACTER) {
            return Ok(String::new());
        }
        self.advance_context();
        Ok(text)
    }

    /// Returns the remaining text. An incomplete character becomes U+FFFD.
    pub fn flush_text(&mut self) -> Result<String, DataError> {
        let text = self.decode_pending_tokens()?;
        self.advance_context();
        Ok(text)
    }

    fn decode_pending_tokens(&self) -> Result<String, DataError> {
        let (context, pending) = self.tokens.split_at(self.context_token_count);
        match self.tokenizer.decode(&self.tokens)?.strip_prefix(&self.tokenizer.decode(context)?) {
            Some(text) => Ok(text.to_owned()),
            // The new tokens changed the context's text, as byte fallback does within a run of byte tokens.
            None => self.tokenizer.decode(pending),
        }
    }

    fn advance_context(&mut self) {
        self.tokens.drain(..self.tokens.len().saturating_sub(CONTEXT_TOKEN_COUNT));
        // A context that starts inside a character would make byte fallback reject the following bytes too.
        while self.tokenizer.decode(&self.tokens).is_ok_and(|text| text.starts_with(char::REPLACEMENT_CHARACTER)) {
            self.tokens.remove(0);
        }
        self.context_token_count = self.tokens.len();
    }
}
