//! The prompt's text that precedes a completion with `echo`.

use std::sync::Arc;

use shapeshift_data::{DataError, StreamDecoder, Tokenizer};

pub(crate) struct Echo {
    pub(crate) text: String,
    pub(crate) character_count: usize,
    /// For each token of the prompt, the number of characters that earlier tokens complete.
    pub(crate) text_offsets: Vec<usize>,
}

impl Echo {
    /// Decodes `tokens`, including the special ones.
    pub(crate) fn from_tokens(tokens: &[u32], tokenizer: &Arc<Tokenizer>) -> Result<Self, DataError> {
        let mut decoder = StreamDecoder::with_special_tokens(Arc::clone(tokenizer));
        let (mut text, mut text_offsets, mut character_count) = (String::new(), Vec::new(), 0);
        for &token in tokens {
            text_offsets.push(character_count);
            let decoded = decoder.push_token(token)?;
            character_count += decoded.chars().count();
            text += &decoded;
        }
        text += &decoder.flush_text()?;
        Ok(Self { character_count: text.chars().count(), text, text_offsets })
    }

    /// Keeps `text` verbatim, and locates its `tokens` in it. Offsets are approximate where the tokenizer normalizes.
    pub(crate) fn from_text(text: String, tokens: &[u32], tokenizer: &Tokenizer) -> Result<Self, DataError> {
        let (mut text_offsets, mut byte_index, mut started_count) = (Vec::new(), 0, 0);
        for &token in tokens {
            text_offsets.push(started_count - usize::from(!text.is_char_boundary(byte_index)));
            let (remaining_bytes, token_bytes) = (&text.as_bytes()[byte_index..], tokenizer.get_token_bytes(token));
            // A tokenizer may add a space or a special token that is not in the text.
            let length = if remaining_bytes.starts_with(&token_bytes) {
                token_bytes.len()
            } else if tokenizer.get_special_token_text(token)?.is_some() {
                0
            } else {
                let has_added_space = token_bytes.starts_with(b" ") && !remaining_bytes.starts_with(b" ");
                remaining_bytes.len().min(token_bytes.len() - usize::from(has_added_space))
            };
            started_count += (byte_index..byte_index + length).filter(|index| text.is_char_boundary(*index)).count();
            byte_index += length;
        }
        Ok(Self { character_count: text.chars().count(), text, text_offsets })
    }
}
