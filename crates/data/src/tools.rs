//! The `tools` of a chat request or of a corpus's conversation.

use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::grammar::Grammar;
use crate::tokenizer::Tokenizer;
use crate::tool_call::{ToolCall, format_call};

const MAX_NAME_BYTES: usize = 64;
/// llguidance and the validator recurse once for each property and reference of a schema.
const GRAMMAR_STACK_BYTES: usize = 256 << 20;

/// The functions that a model may call.
pub struct ToolDefinitions {
    /// As the client sent them, for the prompt.
    pub values: Vec<Value>,
    /// In the order of `values`.
    pub functions: Vec<Function>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Tool {
    Function { function: Function },
}

/// The definition of one function.
#[derive(Deserialize)]
pub struct Function {
    /// Unique among the tools.
    pub name: String,
    parameters: Option<Map<String, Value>>,
    /// Whether a keyword that cannot be enforced is refused.
    pub strict: Option<bool>,
}

/// Returns the Lark expression for the instances of `schema`. Unless `is_strict`, unsupported keywords are ignored.
///
/// The only whitespace follows commas and colons, as in chat templates. A model could otherwise repeat it forever.
pub fn format_schema(mut schema: Map<String, Value>, is_strict: bool) -> String {
    let options = json!({
        "item_separator": ", ", "key_separator": ": ", "whitespace_flexible": false,
        "lenient": !is_strict, "coerce_one_of": !is_strict,
    });
    schema.insert("x-guidance".into(), options);
    format!("%json {}", Value::Object(schema))
}

fn check_function_name(name: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
        return Ok(());
    }
    Err(format!("the name \"{name:.80}\" must have 1 to {MAX_NAME_BYTES} ASCII letters, digits and \"_-.\""))
}

impl Function {
    /// Returns the schema of the arguments. A function takes an object, and by default only its listed parameters.
    fn get_schema(&self) -> Map<String, Value> {
        let mut schema = self.parameters.clone().unwrap_or_default();
        let composes_schemas = ["$ref", "allOf", "anyOf", "oneOf"].iter().any(|key| schema.contains_key(*key));
        if !composes_schemas && (self.parameters.is_none() || schema.contains_key("properties")) {
            schema.entry("additionalProperties").or_insert(false.into());
        }
        schema.entry("type").or_insert("object".into());
        schema
    }

    /// Returns the Lark expression for the arguments.
    pub fn format_arguments_rule(&self) -> String {
        format_schema(self.get_schema(), self.strict == Some(true))
    }

    /// Returns the first of the JSON texts `spellings` that the API's grammar allows as the arguments.
    fn find_allowed_arguments<'a>(&self, spellings: &'a [String; 2]) -> Result<&'a String, String> {
        run_with_large_stack(|| {
            let source = format!("start: {}\n", self.format_arguments_rule());
            let grammar = Grammar::compile(&Tokenizer::for_bytes(), &source)
                .map_err(|error| format!("the parameters of {} are invalid or unsupported: {error}", self.name))?;
            let is_allowed = |(arguments, answer_id): &(&String, u64)| {
                let tokens = Vec::from_iter(arguments.bytes().map(u32::from));
                grammar.compute_mask(*answer_id, &tokens, &[], &|| false).is_ok()
            };
            spellings.iter().zip(0..).find(is_allowed).map(|(arguments, _)| arguments).ok_or_else(|| {
                format!(
                    "the arguments {:.200} do not match the parameters of {}, as the API requires",
                    spellings[0], self.name
                )
            })
        })
    }
}

fn run_with_large_stack<T: Send>(operation: impl FnOnce() -> Result<T, String> + Send) -> Result<T, String> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(GRAMMAR_STACK_BYTES).spawn_scoped(scope, operation);
        let thread = thread.map_err(|error| format!("cannot start a thread: {error}"))?;
        thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
    })
}

impl ToolDefinitions {
    /// The limit on the number of tools.
    pub const MAX_COUNT: usize = 128;

    /// An error has the index of the invalid tool, and the reason.
    pub fn parse_values(values: Vec<Value>) -> Result<Self, (usize, String)> {
        let mut functions = Vec::<Function>::new();
        for (index, value) in values.iter().enumerate() {
            let Tool::Function { function } = Tool::deserialize(value).map_err(|error| (index, error.to_string()))?;
            check_function_name(&function.name).map_err(|reason| (index, reason))?;
            if functions.iter().any(|other| other.name == function.name) {
                return Err((index, format!("the name \"{}\" must be unique", function.name)));
            }
            functions.push(function);
        }
        Ok(Self { values, functions })
    }

    fn find_function(&self, name: &str) -> Option<&Function> {
        self.functions.iter().find(|function| function.name == name)
    }

    /// Returns `call` with its arguments in the order that the API's grammar enforces.
    pub(crate) fn order_arguments(&self, call: &ToolCall) -> Result<ToolCall, String> {
        match self.find_function(&call.get_function().0) {
            Some(function) => run_with_large_stack(|| Ok(call.order_arguments(&Value::Object(function.get_schema())))),
            None => Ok(call.clone()),
        }
    }
}

/// Returns the text for which the API returns `call`, in a chat with `tools` if they are known. Fails if there is none.
pub(crate) fn format_returnable_call(call: &ToolCall, tools: Option<&ToolDefinitions>) -> Result<String, String> {
    let (name, arguments) = call.get_function();
    check_function_name(&name)?;
    if !call.has_object_arguments() {
        return Err(format!("the arguments of {name} are {arguments:.80}, expected a JSON object"));
    }
    let Some(tools) = tools else { return Ok(format_call(&name, &arguments)) };
    let function = tools.find_function(&name).ok_or_else(|| format!("tools has no function {name}"))?;
    // The first spelling is that of the call in later prompts.
    Ok(format_call(&name, function.find_allowed_arguments(&[arguments, call.format_decimal_arguments()])?))
}
