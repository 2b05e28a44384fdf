//! Turns the messages and the tools of a chat into a prompt. The API and the preparation of a dataset share it.

use serde_json::Value;

use crate::chat::ChatMessage;
use crate::conversation::{AnsweredTokens, encode_prompt_and_reply, extract_reply};
use crate::error::DataError;
use crate::messages::MessageError;
use crate::reply_end::REPLY_MARKER;
use crate::tokenizer::Tokenizer;
use crate::tool_call::{CALL_START, ToolCall, format_call};
use crate::tools::ToolDefinitions;

/// Digits, which no filter of a template changes.
const CONTENT_MARKER: &str = "7305918264410937";
const IGNORED_FIELD_REASON: &str = "would be ignored by the model's chat template";

/// A chat as its template receives it.
pub struct ChatPrompt<'a> {
    tokenizer: &'a Tokenizer,
    pub(crate) messages: Vec<ChatMessage>,
    /// For each of `messages`, the index of the original message that an error names.
    source_indices: Vec<usize>,
    /// The template's variable `tools`.
    pub(crate) tools: Option<&'a [Value]>,
}

/// Whether the chat template describes tools and writes their calls as `format_call` does, like those of Qwen and Hermes.
fn has_native_calls(tokenizer: &Tokenizer) -> bool {
    let template = tokenizer.get_config().chat_template.as_deref().unwrap_or_default();
    [CALL_START, "tools", "tool_calls", "\"arguments"].iter().all(|text| template.contains(text))
}

/// Returns `message` with its calls in its content, in the form that the API's grammar enforces and its parser reads.
pub(crate) fn convert_calls_to_text(message: &ChatMessage) -> ChatMessage {
    let calls = message.tool_calls.iter().map(ToolCall::get_function).map(|(name, json)| format_call(&name, &json));
    append_calls_to_content(message, calls)
}

/// Returns `message` with the texts `calls` in its content instead of its `tool_calls`.
pub(crate) fn append_calls_to_content(message: &ChatMessage, calls: impl IntoIterator<Item = String>) -> ChatMessage {
    let text = Vec::from_iter(message.content.clone().filter(|it| !it.is_empty()).into_iter().chain(calls)).join("\n");
    ChatMessage { name: message.name.clone(), ..ChatMessage::from_text(&message.role, text) }
}

/// Returns the indices of `messages`, with consecutive results in the order of their calls. Few templates print the IDs,
/// so a model matches results to calls by position.
fn order_tool_results(messages: &[ChatMessage]) -> Result<Vec<usize>, MessageError> {
    let (mut indices, mut call_ids) = (Vec::new(), Vec::new());
    for group in messages.chunk_by(|left, right| left.role == right.role) {
        let mut unordered = Vec::from_iter(indices.len()..indices.len() + group.len());
        let has_ids = !call_ids.is_empty() && call_ids.iter().all(Option::is_some);
        if group[0].role == "tool" && has_ids && group.iter().any(|message| message.tool_call_id.is_some()) {
            for call_id in call_ids.iter().take(group.len()) {
                let position = unordered.iter().position(|index| messages[*index].tool_call_id == *call_id);
                indices.extend(position.map(|position| unordered.remove(position)));
            }
            if let Some(&index) = unordered.first() {
                let expected = Vec::from_iter(call_ids.iter().flatten().map(String::as_str)).join(", ");
                let reason = format!(
                    "is \"{:.80}\", expected one result for each of the preceding calls {expected:.200}",
                    messages[index].tool_call_id.as_deref().unwrap_or_default()
                );
                return Err(MessageError { index, field: "tool_call_id".into(), reason, is_unsupported: false });
            }
        }
        indices.extend(unordered);
        call_ids = group.iter().flat_map(|message| &message.tool_calls).map(ToolCall::get_id).collect();
    }
    Ok(indices)
}

impl<'a> ChatPrompt<'a> {
    /// With `tools`, a template that writes calls in another format, or none, gets the tools, the calls and their results
    /// as text.
    pub fn new(
        tokenizer: &'a Tokenizer,
        messages: &[ChatMessage],
        tools: Option<&'a ToolDefinitions>,
    ) -> Result<Self, MessageError> {
        Self::convert_messages(tokenizer, messages, tools, tools.is_some())
    }

    /// Like [`Self::new`]. `may_call` also holds for a corpus's conversation that teaches calls without defining its tools.
    pub(crate) fn convert_messages(
        tokenizer: &'a Tokenizer,
        messages: &[ChatMessage],
        tools: Option<&'a ToolDefinitions>,
        may_call: bool,
    ) -> Result<Self, MessageError> {
        let mut prompt = Self { tokenizer, messages: Vec::new(), source_indices: Vec::new(), tools: None };
        let (is_native, mut follows_result) = (has_native_calls(tokenizer), false);
        for index in order_tool_results(messages)? {
            let (message, is_result) = (&messages[index], messages[index].role == "tool");
            let converted = if is_native {
                let tool_calls = message.tool_calls.iter().map(ToolCall::parse_arguments).collect();
                ChatMessage { tool_calls, content: message.content.clone().or(Some(String::new())), ..message.clone() }
            } else if !may_call {
                message.clone()
            } else if is_result {
                let text = convert_calls_to_text(message).content.unwrap_or_default();
                let result = format!("<tool_response>\n{text}\n</tool_response>");
                // Some templates require the roles to alternate.
                if let Some(previous) = prompt.messages.last_mut().filter(|_| follows_result) {
                    *previous.content.get_or_insert_default() += &format!("\n{result}");
                    continue;
                }
                ChatMessage::from_text("user", result)
            } else {
                convert_calls_to_text(message)
            };
            prompt.messages.push(converted);
            prompt.source_indices.push(index);
            follows_result = is_result;
        }
        match tools {
            Some(tools) if is_native => prompt.tools = Some(&tools.values),
            Some(tools) => prompt.insert_instructions(tools),
            None => {}
        }
        Ok(prompt)
    }

    fn insert_instructions(&mut self, tools: &ToolDefinitions) {
        let definitions = Vec::from_iter(tools.values.iter().map(|tool| tool["function"].to_string())).join("\n");
        let example = format_call("FUNCTION_NAME", r#"{"PARAMETER_NAME": VALUE}"#);
        let instructions = format!("You can call these functions:\n{definitions}\n\nTo call one, write:\n{example}");
        let probe = [ChatMessage::from_text("system", CONTENT_MARKER), ChatMessage::from_text("user", "Hello")];
        let renders_system_role = self.render_messages(&probe, true).is_some_and(|text| text.contains(CONTENT_MARKER));
        match self.messages.first_mut().filter(|first| first.role == "system" || !renders_system_role) {
            Some(first) => *first.content.get_or_insert_default() += &format!("\n\n{instructions}"),
            None => {
                self.messages.insert(0, ChatMessage::from_text("system", instructions));
                self.source_indices.insert(0, 0);
            }
        }
    }

    fn render_messages(&self, messages: &[ChatMessage], add_generation_prompt: bool) -> Option<String> {
        self.tokenizer.render_chat(messages, self.tools, add_generation_prompt).ok()
    }

    /// Returns the tokens up to the start of the assistant's reply.
    ///
    /// If a grammar forces the reply to begin with a text such as `forced_start`, they include the template's prefix of
    /// a reply, such as an empty `<think>` block. A model is trained to generate that prefix, and the grammar would mask it.
    pub fn encode_tokens(&self, forced_start: Option<&str>) -> Result<Vec<u32>, DataError> {
        let prompt = self.tokenizer.render_chat(&self.messages, self.tools, true)?;
        let Some((start, prefix)) = forced_start.and_then(|start| Some((start, self.find_reply_prefix(&prompt)?)))
        else {
            return self.tokenizer.encode_rendered_chat(&prompt);
        };
        // The tokens of `prefix` depend on the text that follows it.
        let AnsweredTokens { mut tokens, reply_index } =
            encode_prompt_and_reply(self.tokenizer, &prompt, &(prefix + start))?;
        let mut removed_byte_count = 0;
        while removed_byte_count < start.len() && tokens.len() > reply_index {
            removed_byte_count += tokens.pop().map_or(0, |token| self.tokenizer.get_token_bytes(token).len());
        }
        Ok(tokens)
    }

    /// Returns what the template writes between `prompt` and the content of the reply, unless that is empty.
    fn find_reply_prefix(&self, prompt: &str) -> Option<String> {
        let messages = [&self.messages[..], &[ChatMessage::from_text("assistant", REPLY_MARKER)]].concat();
        let answered = self.render_messages(&messages, false).filter(|_| !self.messages.is_empty())?;
        let reply = extract_reply(self.tokenizer, &messages, self.tools, prompt, &answered).ok()?;
        Some(reply.rsplit_once(REPLY_MARKER)?.0.to_owned()).filter(|prefix| !prefix.is_empty())
    }

    /// Returns whether the template renders the chat alike without its tools.
    pub fn ignores_tools(&self) -> bool {
        let render_without_tools = || self.tokenizer.render_chat(&self.messages, None, true).ok();
        self.tools.is_some()
            && render_without_tools().is_some_and(|it| Some(it) == self.render_messages(&self.messages, true))
    }

    /// Refuses a field if the template renders the chat alike without it. `reply` follows the chat in a corpus, at
    /// the given index.
    pub fn check_rendered_fields(&self, reply: Option<(usize, &ChatMessage)>) -> Result<(), MessageError> {
        let refuse_field = |index: usize, field| {
            let index = self.source_indices.get(index).copied().or(reply.map(|reply| reply.0)).unwrap_or_default();
            Err(MessageError::for_unsupported_field(index, field, IGNORED_FIELD_REASON))
        };
        if let Some(index) = self.find_ignored_content() {
            return refuse_field(index, "content");
        }
        let messages = Vec::from_iter(self.messages.iter().chain(reply.map(|reply| reply.1)).cloned());
        let render_messages = |messages: &[ChatMessage]| self.render_messages(messages, reply.is_none());
        let check_field = |field, remove_field: fn(ChatMessage) -> ChatMessage| {
            let reduced_messages: Vec<_> = messages.iter().cloned().map(remove_field).collect();
            let is_ignored =
                || render_messages(&reduced_messages).is_some_and(|it| Some(it) == render_messages(&messages));
            let index = messages.iter().zip(&reduced_messages).position(|(message, reduced)| message != reduced);
            index.filter(|_| is_ignored()).map_or(Ok(()), |index| refuse_field(index, field))
        };
        check_field("tool_calls", |message| ChatMessage { tool_calls: Vec::new(), ..message })?;
        // The name of a `tool` message only repeats that of its call.
        check_field("name", |message| ChatMessage { name: message.name.filter(|_| message.role == "tool"), ..message })
    }

    /// Returns the index of a message whose text does not affect the prompt. Text beside calls is exempt, because the
    /// templates of several tool models omit it on purpose.
    fn find_ignored_content(&self) -> Option<usize> {
        let has_text = |index: &usize| {
            let ChatMessage { content, tool_calls, .. } = &self.messages[*index];
            tool_calls.is_empty() && content.as_ref().is_some_and(|text| !text.trim().is_empty())
        };
        let (indices, mut marked) = (Vec::from_iter((0..self.messages.len()).filter(has_text)), self.messages.clone());
        for index in &indices {
            *marked[*index].content.get_or_insert_default() += &format!("{CONTENT_MARKER}{index:09}");
        }
        let mut is_rendered = vec![false; marked.len()];
        for part in self.render_messages(&marked, true)?.split(CONTENT_MARKER).skip(1) {
            if let Some(flag) = part.get(..9).and_then(|digits| is_rendered.get_mut(digits.parse::<usize>().ok()?)) {
                *flag = true;
            }
        }
        // The template may only have cut off the marker.
        let index = indices.into_iter().find(|index| !is_rendered[*index])?;
        marked.clone_from(&self.messages);
        marked[index].content = Some(CONTENT_MARKER.into());
        (self.render_messages(&marked, true)? == self.render_messages(&self.messages, true)?).then_some(index)
    }
}
