//! Renders a conversation as a prompt.

use minijinja::{Environment, Error, ErrorKind, context};
use serde::Serialize;

use crate::error::DataError;
use crate::tokenizer::TokenizerConfig;

/// Ends the assistant's reply under [`PLAIN_TEMPLATE`].
pub(crate) const PLAIN_STOP_STRING: &str = "\nUser:";
const PLAIN_TEMPLATE: &str =
    "{% for message in messages %}{{ message.role | capitalize }}: {{ message.content }}\n{% endfor %}Assistant:";
/// Bounds the work of a template, which comes with a downloaded model.
const MAX_INSTRUCTION_COUNT: u64 = 5_000_000;

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ChatMessage {
    /// `system`, `user` or `assistant`.
    pub role: String,
    /// The text of the turn.
    pub content: String,
}

/// Renders `messages` with the same Jinja settings as `transformers`.
pub(crate) fn render_chat(config: &TokenizerConfig, messages: &[ChatMessage]) -> Result<String, DataError> {
    let mut environment = Environment::new();
    environment.set_trim_blocks(true);
    environment.set_lstrip_blocks(true);
    environment.set_fuel(Some(MAX_INSTRUCTION_COUNT));
    environment.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
    environment.add_function("raise_exception", |message: String| {
        Err::<(), _>(Error::new(ErrorKind::InvalidOperation, message))
    });
    let variables = context! {
        messages,
        add_generation_prompt => true,
        bos_token => config.bos_token.as_deref().unwrap_or_default(),
        eos_token => config.eos_token.as_deref().unwrap_or_default(),
    };
    let template = config.chat_template.as_deref().unwrap_or(PLAIN_TEMPLATE);
    environment.render_str(template, variables).map_err(|error| DataError::ChatTemplate(error.to_string()))
}
