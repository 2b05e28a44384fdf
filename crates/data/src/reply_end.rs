//! Finds how a chat template ends the assistant's reply.

use crate::chat::ChatMessage;
use crate::tokenizer::Tokenizer;

pub(crate) const REPLY_MARKER: &str = "SHAPESHIFTREPLY";

/// What a chat template writes after the text of the last reply.
#[derive(Clone, Default)]
pub(crate) struct ReplyEnd {
    pub(crate) text: String,
    /// The first special token of `text`. A base model's tokenizer often does not declare it as a stop token.
    pub(crate) special_token: Option<u32>,
}

impl ReplyEnd {
    /// Returns `None` if `tokenizer` has no template, or if that renders no reply.
    pub(crate) fn detect_from_template(tokenizer: &Tokenizer) -> Option<Self> {
        tokenizer.get_config().chat_template.as_ref()?;
        let messages = [("system", "Hello"), ("user", "Hello"), ("assistant", REPLY_MARKER)]
            .map(|(role, content)| ChatMessage::from_text(role, content));
        // Some templates require a system message, and others refuse one.
        let text = [&messages[..], &messages[1..]].iter().find_map(|it| tokenizer.render_chat(it, None, false).ok())?;
        let text = text.rsplit_once(REPLY_MARKER)?.1.to_owned();
        // An unknown token is special too, but the text does not spell it.
        let is_special = |token: &u32| {
            tokenizer.get_special_token_text(*token).is_ok_and(|it| it.is_some_and(|it| text.contains(it.trim())))
        };
        let special_token = tokenizer.encode_text(&text, false).ok()?.into_iter().find(is_special);
        Some(Self { text, special_token })
    }
}
