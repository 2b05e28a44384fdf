//! The text that each token contributes to an answer under a grammar.

use llguidance::toktrie::TokTrie;
use serde::{Deserialize, Serialize};

use super::{GrammarError, convert_error};
use crate::tokenizer::Tokenizer;

/// The tokens as a grammar sees them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GrammarVocabulary {
    /// Empty for a token that no mask contains.
    pub(super) token_bytes: Vec<Vec<u8>>,
    pub(super) stop_tokens: Vec<u32>,
}

impl GrammarVocabulary {
    /// A grammar matches the concatenation of the tokens' bytes, but the customer gets the decoder's text. This omits
    /// the tokens for which the two differ, and fails if those are more than a tenth.
    pub(crate) fn new(tokenizer: &Tokenizer) -> Result<Self, GrammarError> {
        let (token_count, stop_tokens) = (tokenizer.get_vocabulary_size(), tokenizer.get_stop_tokens());
        let get_bytes = |token| {
            let is_text = matches!(tokenizer.get_special_token_text(token), Ok(None)) && !stop_tokens.contains(&token);
            if is_text { tokenizer.get_token_bytes(token) } else { Vec::new() }
        };
        let mut token_bytes = Vec::from_iter((0..token_count as u32).map(get_bytes));
        // Decoders treat the first and the last token of a text differently.
        let is_word = |bytes: &Vec<u8>| !bytes.is_empty() && bytes.iter().all(u8::is_ascii_alphanumeric);
        let context_index = token_bytes.iter().position(is_word);
        let context_index = context_index.ok_or_else(|| convert_error("the tokenizer has no alphanumeric token"))?;
        let (context_token, context_bytes) = (context_index as u32, token_bytes[context_index].clone());
        let mut mismatch_count = 0;
        for (token, bytes) in (0..).zip(&mut token_bytes) {
            if !bytes.is_empty() && str::from_utf8(bytes).is_ok() {
                let text = tokenizer.decode(&[context_token, token, context_token]).unwrap_or_default();
                if text.as_bytes() != [&context_bytes, &bytes[..], &context_bytes].concat() {
                    mismatch_count += 1;
                    bytes.clear();
                }
            }
        }
        if mismatch_count > token_count / 10 {
            return Err(GrammarError::Rejected(format!(
                "the model's tokenizer supports no grammar, because its decoder changes the text of {mismatch_count} \
                 of its {token_count} tokens; expected a byte-level or SentencePiece decoder"
            )));
        }
        // A grammar allows these only where it names their IDs.
        for token in tokenizer.list_hidden_tokens() {
            token_bytes[token as usize] = [&[TokTrie::SPECIAL_TOKEN_MARKER], format!("<{token}>").as_bytes()].concat();
        }
        Ok(Self { token_bytes, stop_tokens })
    }
}
