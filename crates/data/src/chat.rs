//! Renders a conversation as a prompt.

use minijinja::value::Serde;
use minijinja::{Value, context};
use serde::Serialize;

use crate::error::DataError;
use crate::template_environment::{RenderOptions, render_template};
use crate::tokenizer::TokenizerConfig;
use crate::tool_call::ToolCall;

/// Ends the assistant's reply under [`PLAIN_TEMPLATE`].
pub(crate) const PLAIN_STOP_STRING: &str = "\nUser:";
/// A finished reply is followed by [`PLAIN_STOP_STRING`], so that a model learns to end it.
const PLAIN_TEMPLATE: &str = "{% for message in messages %}{{ message.role | capitalize }}\
    {% if message.name %} ({{ message.name }}){% endif %}: {{ message.content or '' }}\
    {% for call in message.tool_calls %}{{ call.function.name }}({{ call.function.arguments }}){% endfor %}\
    {{ '\\n' }}{% endfor %}{{ 'Assistant:' if add_generation_prompt else 'User:' }}";

/// One turn of a conversation. As in `transformers`, a null field is undefined in the template.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ChatMessage {
    /// `system`, `user`, `assistant` or `tool`.
    pub role: String,
    /// The text of the turn.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub content: Option<String>,
    /// The name of the participant or the tool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The calls that an `assistant` message makes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tool_calls: Vec<ToolCall>,
    /// The call that a `tool` message answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tool_call_id: Option<String>,
}

impl ChatMessage {
    /// Creates a message that has only text.
    pub fn from_text(role: impl Into<String>, content: impl Into<String>) -> Self {
        Self { role: role.into(), content: Some(content.into()), ..Self::default() }
    }
}

/// Renders `messages` with the same Jinja settings as `transformers`.
pub(crate) fn render_chat(
    config: &TokenizerConfig,
    messages: &[ChatMessage],
    tools: Option<&[serde_json::Value]>,
    add_generation_prompt: bool,
    options: RenderOptions,
) -> Result<String, DataError> {
    let convert_token = |token: &Option<String>| token.as_deref().map_or(Value::UNDEFINED, Value::from);
    let variables = context! {
        messages => Serde(messages),
        tools => Serde(tools),
        documents => (),
        add_generation_prompt,
        bos_token => convert_token(&config.bos_token),
        eos_token => convert_token(&config.eos_token),
        ..Value::from(Serde(&config.special_tokens))
    };
    let template = config.chat_template.as_deref().unwrap_or(PLAIN_TEMPLATE);
    render_template(template, variables, options).map_err(|error| DataError::ChatTemplate(error.to_string()))
}
