//! The `tools` and `tool_choice` of a chat.

use serde_json::{Value, json};
use shapeshift_data::{Function, ToolDefinitions};

use crate::error::ApiError;
use crate::output_format::check_schema_limits;
use crate::parameters::Parameters;

pub(crate) struct Tools {
    pub(crate) definitions: ToolDefinitions,
    pub(crate) choice: ToolChoice,
    pub(crate) allows_parallel_calls: bool,
}

#[derive(PartialEq)]
pub(crate) enum ToolChoice {
    None,
    Auto,
    Required,
    Function(String),
}

impl Tools {
    /// Returns `None` if the chat defines no tool. `tool_choice` then stays in `parameters`.
    pub(crate) fn take(parameters: &mut Parameters) -> Result<Option<Self>, ApiError> {
        let expected = format!("an array of at most {} tools of type function", ToolDefinitions::MAX_COUNT);
        let definitions: Vec<Value> = parameters.take_optional("tools", &expected)?.unwrap_or_default();
        if definitions.is_empty() {
            return Ok(None);
        } else if definitions.len() > ToolDefinitions::MAX_COUNT {
            let message = format!("tools has {} elements, expected {expected}", definitions.len());
            return Err(ApiError::for_invalid_value("tools", message));
        }
        check_schema_limits("tools", &json!(definitions))?;
        let definitions = ToolDefinitions::parse_values(definitions).map_err(|(index, reason)| {
            let name = format!("tools[{index}]");
            ApiError::for_invalid_value(&name, format!("{name} is invalid: {reason:.200}"))
        })?;
        let choice = parse_choice(parameters.take_optional("tool_choice", "any value")?, &definitions.functions)?;
        Ok(Some(Self { definitions, choice, allows_parallel_calls: parameters.allows_parallel_calls }))
    }

    pub(crate) fn list_callable_functions(&self) -> impl Iterator<Item = &Function> {
        let is_callable = |it: &&Function| !matches!(&self.choice, ToolChoice::Function(name) if *name != it.name);
        self.definitions.functions.iter().filter(is_callable)
    }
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
