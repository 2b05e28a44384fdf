//! Finds the token at which a tokenizer's documents can be told apart.

use crate::chat::ChatMessage;
use crate::tokenizer::Tokenizer;

impl Tokenizer {
    /// Returns a token that a dataset has once for each text, and that does not split a conversation. The token that
    /// precedes every text is preferred to the end-of-sequence token, because prompts begin with it too.
    pub fn find_document_separator(&self) -> Option<u32> {
        let [prefix, _] = self.get_enclosing_tokens();
        prefix.first().copied().into_iter().chain(self.get_eos_token()).find(|token| !self.splits_conversations(*token))
    }

    /// Returns whether the chat template writes `token` between the messages of a conversation.
    pub fn splits_conversations(&self, token: u32) -> bool {
        let messages = ["user", "assistant", "user"].map(|role| ChatMessage::from_text(role, "Hello"));
        self.encode_chat(&messages).is_ok_and(|tokens| tokens.iter().skip(1).any(|other| *other == token))
    }
}
