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

/// Refuses the parameter `name` if `value` is too large to be compiled.
pub(crate) fn check_schema_size(name: &str, value: &Value) -> Result<(), ApiError> {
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
    check_schema_size(name, &value)?;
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
