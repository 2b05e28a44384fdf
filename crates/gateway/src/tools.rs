//! The `tools` and `tool_choice` of a chat, and the prompt that describes them.

use serde::Deserialize;
use serde_json::{Map, Value, json};
use shapeshift_data::{ChatMessage, DataError, Tokenizer, ToolCall};

use crate::error::ApiError;
use crate::output_format::check_schema_limits;
use crate::parameters::Parameters;
use crate::tool_calls::{CALL_START, format_call};

const MAX_TOOL_COUNT: usize = 128;
const MAX_NAME_BYTES: usize = 64;

pub(crate) struct Tools {
    /// As the client sent them, for the prompt.
    pub(crate) definitions: Vec<Value>,
    functions: Vec<Function>,
    pub(crate) choice: ToolChoice,
    pub(crate) allows_parallel_calls: bool,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Tool {
    Function { function: Function },
}

#[derive(Deserialize)]
pub(crate) struct Function {
    pub(crate) name: String,
    parameters: Option<Map<String, Value>>,
    pub(crate) strict: Option<bool>,
}

#[derive(PartialEq)]
pub(crate) enum ToolChoice {
    None,
    Auto,
    Required,
    Function(String),
}

impl Function {
    /// Returns the schema of the arguments. A function takes an object, and by default only its listed parameters.
    pub(crate) fn get_schema(&self) -> Map<String, Value> {
        let mut schema = self.parameters.clone().unwrap_or_default();
        let composes_schemas = ["$ref", "allOf", "anyOf", "oneOf"].iter().any(|key| schema.contains_key(*key));
        if !composes_schemas && (self.parameters.is_none() || schema.contains_key("properties")) {
            schema.entry("additionalProperties").or_insert(false.into());
        }
        schema.entry("type").or_insert("object".into());
        schema
    }
}

impl Tools {
    /// Returns `None` if the chat defines no tool. `tool_choice` then stays in `parameters`.
    pub(crate) fn take(parameters: &mut Parameters) -> Result<Option<Self>, ApiError> {
        let expected = format!("an array of at most {MAX_TOOL_COUNT} tools of type function");
        let definitions: Vec<Value> = parameters.take_optional("tools", &expected)?.unwrap_or_default();
        if definitions.is_empty() {
            return Ok(None);
        } else if definitions.len() > MAX_TOOL_COUNT {
            let message = format!("tools has {} elements, expected {expected}", definitions.len());
            return Err(ApiError::for_invalid_value("tools", message));
        }
        check_schema_limits("tools", &json!(definitions))?;
        let mut functions = Vec::<Function>::new();
        for (index, definition) in definitions.iter().enumerate() {
            let name = format!("tools[{index}]");
            let describe_error =
                |reason| ApiError::for_invalid_value(&name, format!("{name} is invalid: {reason:.200}"));
            let Tool::Function { function } =
                Tool::deserialize(definition).map_err(|it| describe_error(it.to_string()))?;
            let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
            if !(1..=MAX_NAME_BYTES).contains(&function.name.len())
                || !function.name.bytes().all(is_allowed)
                || functions.iter().any(|other| other.name == function.name)
            {
                let rule = format!("must be unique, and have 1 to {MAX_NAME_BYTES} ASCII letters, digits and \"_-.\"");
                return Err(describe_error(format!("the name \"{:.80}\" {rule}", function.name)));
            }
            functions.push(function);
        }
        let choice = parse_choice(parameters.take_optional("tool_choice", "any value")?, &functions)?;
        Ok(Some(Self { definitions, functions, choice, allows_parallel_calls: parameters.allows_parallel_calls }))
    }

    pub(crate) fn list_callable_functions(&self) -> impl Iterator<Item = &Function> {
        self.functions.iter().filter(|it| !matches!(&self.choice, ToolChoice::Function(name) if *name != it.name))
    }

    /// Returns `messages` as the template is to receive them. A template that writes calls in another format, or none,
    /// gets the tools, the calls and their results as text.
    pub(crate) fn convert_messages(&self, tokenizer: &Tokenizer, messages: Vec<ChatMessage>) -> Vec<ChatMessage> {
        if has_native_calls(tokenizer) {
            let parse_calls = |message: ChatMessage| ChatMessage {
                tool_calls: message.tool_calls.iter().map(ToolCall::parse_arguments).collect(),
                content: message.content.clone().or(Some(String::new())),
                ..message
            };
            return messages.into_iter().map(parse_calls).collect();
        }
        let (mut converted, mut follows_result) = (Vec::<ChatMessage>::new(), false);
        for ChatMessage { role, content, name, tool_calls, .. } in messages {
            let calls = tool_calls.iter().map(ToolCall::get_function).map(|(name, json)| format_call(&name, &json));
            let text = Vec::from_iter(content.filter(|it| !it.is_empty()).into_iter().chain(calls)).join("\n");
            let result = format!("<tool_response>\n{text}\n</tool_response>");
            match (role == "tool", converted.last_mut().and_then(|last| last.content.as_mut())) {
                // Some templates require the roles to alternate.
                (true, Some(previous)) if follows_result => *previous += &format!("\n{result}"),
                (true, _) => converted.push(ChatMessage::from_text("user", result)),
                (false, _) => converted.push(ChatMessage { name, ..ChatMessage::from_text(&role, text) }),
            }
            follows_result = role == "tool";
        }
        self.insert_instructions(tokenizer, converted)
    }

    fn insert_instructions(&self, tokenizer: &Tokenizer, mut messages: Vec<ChatMessage>) -> Vec<ChatMessage> {
        let definitions = Vec::from_iter(self.definitions.iter().map(|tool| tool["function"].to_string())).join("\n");
        let example = format_call("FUNCTION_NAME", r#"{"PARAMETER_NAME": VALUE}"#);
        let instructions = format!("You can call these functions:\n{definitions}\n\nTo call one, write:\n{example}");
        let accepts_system_role =
            || tokenizer.encode_chat(&["system", "user"].map(|role| ChatMessage::from_text(role, "Hello"))).is_ok();
        if messages[0].role != "system" && accepts_system_role() {
            messages.insert(0, ChatMessage::from_text("system", instructions));
        } else {
            *messages[0].content.get_or_insert_default() += &format!("\n\n{instructions}");
        }
        messages
    }

    /// Encodes the result of [`Self::convert_messages`].
    pub(crate) fn encode_chat(&self, tokenizer: &Tokenizer, messages: &[ChatMessage]) -> Result<Vec<u32>, DataError> {
        match has_native_calls(tokenizer) {
            true => tokenizer.encode_chat_with_tools(messages, &self.definitions),
            false => tokenizer.encode_chat(messages),
        }
    }
}

/// Whether the chat template describes tools and writes their calls as `format_call` does, like those of Qwen and Hermes.
fn has_native_calls(tokenizer: &Tokenizer) -> bool {
    let template = tokenizer.get_config().chat_template.as_deref().unwrap_or_default();
    [CALL_START, "tools", "tool_calls", "\"arguments"].iter().all(|text| template.contains(text))
}

fn parse_choice(value: Option<Value>, functions: &[Function]) -> Result<ToolChoice, ApiError> {
    let Some(value) = value else { return Ok(ToolChoice::Auto) };
    let function = functions.iter().find(|it| value["type"] == "function" && value["function"]["name"] == it.name);
    match (value.as_str(), function) {
        (Some("none"), _) => Ok(ToolChoice::None),
        (Some("auto"), _) => Ok(ToolChoice::Auto),
        (Some("required"), _) => Ok(ToolChoice::Required),
        (_, Some(function)) => Ok(ToolChoice::Function(function.name.clone())),
        _ => {
            let message = format!(
                "tool_choice is {:.120}, expected none, auto, required or a function of tools",
                value.to_string()
            );
            Err(ApiError::for_invalid_value("tool_choice", message))
        }
    }
}
