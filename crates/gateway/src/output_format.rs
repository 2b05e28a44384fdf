//! The grammar that `response_format` and `tools` impose on an answer.

use serde::Deserialize;
use serde_json::{Value, json};
use shapeshift_data::{Grammar, Tokenizer};

use crate::error::ApiError;
use crate::parameters::Parameters;
use crate::tool_calls::{ARGUMENTS_PREFIX, CALL_END, CALL_START, NAME_PREFIX};
use crate::tools::{ToolChoice, Tools};

/// Bounds the compact JSON text of `tools`, and that of `response_format`.
const MAX_SCHEMA_BYTES: usize = 64 << 10;
/// The grammar holds a schema's numbers in f64.
const MAX_EXACT_INTEGER: f64 = ((1_u64 << 53) - 1) as f64;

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

/// Returns a number in `schema` that an answer would have to reach, but that the grammar would round.
fn find_inexact_number(schema: &Value, is_literal: bool) -> Option<&Value> {
    let exceeds_limit = |value: &Value, sign: f64| value.as_f64().is_some_and(|it| sign * it > MAX_EXACT_INTEGER);
    match schema {
        Value::Array(items) => items.iter().find_map(|item| find_inexact_number(item, is_literal)),
        Value::Object(fields) => fields.iter().find_map(|(key, value)| match key.as_str() {
            "minimum" | "exclusiveMinimum" if exceeds_limit(value, 1.0) => Some(value),
            "maximum" | "exclusiveMaximum" if exceeds_limit(value, -1.0) => Some(value),
            key => find_inexact_number(value, is_literal || matches!(key, "const" | "enum")),
        }),
        value => (is_literal && (exceeds_limit(value, 1.0) || exceeds_limit(value, -1.0))).then_some(value),
    }
}

/// Refuses the parameter `name` if `value` is too large to be compiled, or requires a number that would be rounded.
pub(crate) fn check_schema_limits(name: &str, value: &Value) -> Result<(), ApiError> {
    if let Some(number) = find_inexact_number(value, false) {
        let message = format!("{name} requires the number {number}, expected a magnitude below 2^53; use a string");
        return Err(ApiError::for_invalid_value(name, message));
    }
    let byte_count = value.to_string().len();
    let message = format!("{name} has {byte_count} bytes of compact JSON, expected at most {MAX_SCHEMA_BYTES}");
    (byte_count <= MAX_SCHEMA_BYTES).then_some(()).ok_or_else(|| ApiError::for_invalid_value(name, message))
}

/// Returns the Lark expression for the instances of `schema`. Unless `is_strict`, unsupported keywords are ignored.
///
/// The only whitespace follows commas and colons, as in chat templates. A model could otherwise repeat it forever.
fn format_schema(mut schema: serde_json::Map<String, Value>, is_strict: bool) -> String {
    let options = json!({
        "item_separator": ", ", "key_separator": ": ", "whitespace_flexible": false,
        "lenient": !is_strict, "coerce_one_of": !is_strict,
    });
    schema.insert("x-guidance".into(), options);
    format!("%json {}", Value::Object(schema))
}

/// Returns the expression for `response_format`, unless that allows any text.
pub(crate) fn take_response_format(parameters: &mut Parameters) -> Result<Option<String>, ApiError> {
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
    Ok(Some(format_schema(
        schema.unwrap_or_else(|| [("type".into(), "object".into())].into_iter().collect()),
        is_strict,
    )))
}

/// Returns the rules for an answer that may call `tools`, or else match `format`.
fn format_tool_rules(tools: &Tools, format: Option<&str>, allows_several_calls: bool) -> String {
    let quote = |text: &str| json!(text).to_string();
    let (start, separator) = (quote(CALL_START), quote(&format!("\n{CALL_START}")));
    let mut rules = match (&tools.choice, format) {
        (ToolChoice::Auto, None) => {
            format!("start: TEXT | opening calls\nopening[lazy]: TEXT {start}\nTEXT: /(.|\\n)*/\n")
        }
        (ToolChoice::Auto, Some(format)) => format!("start: reply | {start} calls\nreply: {format}\n"),
        _ => format!("start: {start} calls\n"),
    };
    rules += &if allows_several_calls { format!("calls: call ({separator} call)*\n") } else { "calls: call\n".into() };
    let mut alternatives = Vec::new();
    for (index, function) in tools.list_callable_functions().enumerate() {
        let prefix = quote(&format!("{NAME_PREFIX}{}{ARGUMENTS_PREFIX}", function.name));
        alternatives.push(format!("{prefix} arguments_{index}"));
        rules +=
            &format!("arguments_{index}: {}\n", format_schema(function.get_schema(), function.strict == Some(true)));
    }
    format!("{rules}call: ({}) {}\n", alternatives.join(" | "), quote(CALL_END))
}

/// Compiles the grammar of an answer, if it has one. Also returns its source.
pub(crate) fn compile_grammar(
    tokenizer: &Tokenizer,
    tools: Option<&Tools>,
    format: Option<&str>,
) -> Result<Option<(Grammar, String)>, ApiError> {
    let (name, source) = match (tools.filter(|tools| tools.choice != ToolChoice::None), format) {
        (None, None) => return Ok(None),
        (None, Some(format)) => ("response_format", format!("start: {format}\n")),
        (Some(tools), format) => {
            // Without a stop token, a model that may continue after a call could never end its answer.
            let allows_several_calls = tools.allows_parallel_calls
                && !matches!(tools.choice, ToolChoice::Function(_))
                && !tokenizer.get_stop_tokens().is_empty();
            ("tools", format_tool_rules(tools, format, allows_several_calls))
        }
    };
    let describe_error =
        |error| ApiError::for_invalid_value(name, format!("a schema is invalid, unsupported or too complex: {error}"));
    Ok(Some((Grammar::compile(tokenizer, &source).map_err(describe_error)?, source)))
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
