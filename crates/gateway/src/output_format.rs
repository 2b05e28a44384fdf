//! The grammar that `response_format` and `tools` impose on an answer.

use serde::Deserialize;
use serde_json::{Value, json};
use shapeshift_data::{
    ARGUMENTS_PREFIX, CALL_END, CALL_START, NAME_PREFIX, Tokenizer, find_inexact_number, format_schema,
};

use crate::error::ApiError;
use crate::parameters::Parameters;
use crate::tools::{ToolChoice, Tools};

/// Bounds the compact JSON text of `tools`, and that of `response_format`.
const MAX_SCHEMA_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ResponseFormat {
    Text,
    JsonObject,
    JsonSchema { json_schema: SchemaDefinition },
}

#[derive(Deserialize)]
struct SchemaDefinition {
    schema: Option<serde_json::Map<String, Value>>,
    strict: Option<bool>,
}

/// The Lark expression for `response_format`.
pub(crate) struct FormatExpression {
    pub(crate) text: String,
    is_strict: bool,
}

/// The grammar of an answer, before its compilation.
pub(crate) struct GrammarSource {
    pub(crate) text: String,
    /// The parameter that an error names.
    pub(crate) parameter_name: &'static str,
    /// For each strict schema, its tool's name or `None` for `response_format`, and the name of its rule.
    pub(crate) strict_rules: Vec<(Option<String>, String)>,
    /// Whether an answer without a call can end anywhere.
    pub(crate) allows_free_text: bool,
    /// How a typical answer begins, unless it may begin with any text.
    pub(crate) forced_start: Option<&'static str>,
}

/// Refuses the parameter `name` if `value` is too large to be compiled, or requires a number that would be rounded.
pub(crate) fn check_schema_limits(name: &str, value: &Value) -> Result<(), ApiError> {
    if let Some(number) = find_inexact_number(value.clone()) {
        let message = format!("{name} requires the number {number}, expected a magnitude below 2^53; use a string");
        return Err(ApiError::for_invalid_value(name, message));
    }
    let byte_count = value.to_string().len();
    let message = format!("{name} has {byte_count} bytes of compact JSON, expected at most {MAX_SCHEMA_BYTES}");
    (byte_count <= MAX_SCHEMA_BYTES).then_some(()).ok_or_else(|| ApiError::for_invalid_value(name, message))
}

/// Returns the expression for `response_format`, unless that allows any text.
pub(crate) fn take_response_format(parameters: &mut Parameters) -> Result<Option<FormatExpression>, ApiError> {
    let (name, expected) =
        ("response_format", "an object whose type is text, json_object, or json_schema with a json_schema");
    let Some(value) = parameters.take_optional::<Value>(name, expected)? else { return Ok(None) };
    check_schema_limits(name, &value)?;
    let describe_error =
        |error| ApiError::for_invalid_value(name, format!("{name} is invalid: {error}; expected {expected}"));
    let (schema, is_strict) = match ResponseFormat::deserialize(value).map_err(describe_error)? {
        ResponseFormat::Text => return Ok(None),
        ResponseFormat::JsonObject => (None, true),
        ResponseFormat::JsonSchema { json_schema } => (json_schema.schema, json_schema.strict == Some(true)),
    };
    let schema = schema.unwrap_or_else(|| [("type".into(), "object".into())].into_iter().collect());
    Ok(Some(FormatExpression { text: format_schema(schema, is_strict), is_strict }))
}

/// Returns the rules for free text, with calls anywhere in it. Special tokens, such as tags for reasoning, are text too.
fn format_text_rules(tokenizer: &Tokenizer, allows_several_calls: bool) -> String {
    let hidden_tokens = tokenizer.list_hidden_tokens();
    let ranges = hidden_tokens.chunk_by(|left, right| left + 1 == *right);
    let ranges = Vec::from_iter(ranges.map(|range| format!("{}-{}", range[0], range[range.len() - 1])));
    let parts = [
        (!ranges.is_empty()).then(|| format!("TEXT <[{}]>", ranges.join(","))),
        allows_several_calls.then(|| "opening call".to_owned()),
    ];
    let parts = Vec::from_iter(parts.into_iter().flatten());
    let repetition = if parts.is_empty() { String::new() } else { format!("({})* ", parts.join(" | ")) };
    let last_part = if allows_several_calls { "TEXT" } else { "(TEXT | opening call)" };
    format!("start: {repetition}{last_part}\nopening[lazy]: TEXT {}\nTEXT: /(.|\\n)*/\n", json!(CALL_START))
}

/// Returns the rules for an answer that may call `tools`, or else match `format`. After a call, a model can always end its
/// answer as the chat template has taught it to.
fn format_tool_rules(tokenizer: &Tokenizer, tools: &Tools, format: Option<&str>) -> String {
    let quote = |text: &str| json!(text).to_string();
    // A model that may continue after a call must be able to stop instead.
    let allows_several_calls =
        tools.allows_parallel_calls && !matches!(tools.choice, ToolChoice::Function(_)) && tokenizer.can_end_reply();
    let format_call_rules = || {
        let stop_string = tokenizer.get_chat_stop_string().map_or(String::new(), |text| format!(" | {}", quote(text)));
        // Only one line break can lead to another call, so a model that starts a new paragraph ends its answer.
        let further_calls = format!(" ({} call)* (SPACE{stop_string})?", quote(&format!("\n{CALL_START}")));
        let further_calls = if allows_several_calls { &further_calls } else { "" };
        format!("calls: SPACE? {} call{further_calls}\nSPACE: /[ \\n]{{1,2}}/\n", quote(CALL_START))
    };
    let mut rules = match (&tools.choice, format) {
        (ToolChoice::Auto, None) => format_text_rules(tokenizer, allows_several_calls),
        (ToolChoice::Auto, Some(format)) => format!("start: reply | calls\nreply: {format}\n{}", format_call_rules()),
        _ => format!("start: calls\n{}", format_call_rules()),
    };
    let mut alternatives = Vec::new();
    for (index, function) in tools.list_callable_functions().enumerate() {
        let prefix = quote(&format!("{NAME_PREFIX}{}{ARGUMENTS_PREFIX}", function.name));
        alternatives.push(format!("{prefix} arguments_{index}"));
        rules += &format!("arguments_{index}: {}\n", function.format_arguments_rule());
    }
    format!("{rules}call: ({}) {}\n", alternatives.join(" | "), quote(CALL_END))
}

/// Returns the grammar of an answer, if it has one.
pub(crate) fn format_grammar(
    tokenizer: &Tokenizer,
    tools: Option<&Tools>,
    format: Option<&FormatExpression>,
) -> Option<GrammarSource> {
    let (tools, expression) =
        (tools.filter(|tools| tools.choice != ToolChoice::None), format.map(|it| it.text.as_str()));
    let (parameter_name, format_rule_name, text) = match tools {
        None => ("response_format", "start", format!("start: {}\n", expression?)),
        Some(tools) => ("tools", "reply", format_tool_rules(tokenizer, tools, expression)),
    };
    let functions = tools.into_iter().flat_map(Tools::list_callable_functions).enumerate();
    let strict_rules = functions
        .filter(|(_, function)| function.strict == Some(true))
        .map(|(index, function)| (Some(function.name.clone()), format!("arguments_{index}")))
        .chain(format.filter(|format| format.is_strict).map(|_| (None, format_rule_name.to_owned())))
        .collect();
    let allows_free_text = format.is_none() && tools.is_some_and(|tools| tools.choice == ToolChoice::Auto);
    let requires_call = tools.is_some_and(|tools| tools.choice != ToolChoice::Auto);
    let forced_start = if requires_call { Some(CALL_START) } else { format.map(|_| "{") };
    Some(GrammarSource { text, parameter_name, strict_rules, allows_free_text, forced_start })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_only_the_numbers_that_an_answer_must_reach_and_f64_would_round() {
        let check_property = |property| check_schema_limits("tools", &json!([{"properties": {"id": property}}]));
        let large = (1_i64 << 53) + 1;
        let refused = [
            json!({"const": large}),
            json!({"enum": [1, {"id": -large}]}),
            json!({"minimum": large}),
            json!({"exclusiveMaximum": -large}),
        ];
        assert!(refused.into_iter().all(|property| check_property(property).is_err()));
        let accepted =
            [json!({"const": large - 2}), json!({"minimum": i64::MIN, "maximum": i64::MAX, "default": large})];
        assert!(accepted.into_iter().all(|property| check_property(property).is_ok()));
    }
}
