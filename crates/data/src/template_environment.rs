//! The Jinja dialect of `transformers`, in which chat templates are written.

use std::fmt::Write;
use std::sync::LazyLock;

use minijinja::syntax::SyntaxConfig;
use minijinja::value::{Kwargs, ValueKind};
use minijinja::{Environment, Error, ErrorKind, Value};
use regex::Regex;

use crate::python_text::{format_float, install_python_text};
use crate::template_concatenation::convert_concatenated_operands;
use crate::template_time::{TemplateTime, get_current_time};
use crate::version_1::Rules;

/// Bounds the work of a template, which comes with a downloaded model.
const MAX_INSTRUCTION_COUNT: u64 = 5_000_000;
/// Bounds the recursion of `tojson`, because a namespace can contain itself.
const MAX_JSON_DEPTH: usize = 128;
const TIME_FUNCTION_NAME: &str = "strftime_now";

/// What the preparation of a dataset fixes.
#[derive(Clone, Copy, Default)]
pub(crate) struct RenderOptions {
    pub(crate) rules: Rules,
    /// `None` selects the current time.
    pub(crate) time: Option<TemplateTime>,
}

/// Returns whether the result of `template` may depend on the time.
pub(crate) fn uses_time(template: &str) -> bool {
    template.contains(TIME_FUNCTION_NAME)
}

/// Renders `template` with `variables`.
pub(crate) fn render_template(template: &str, variables: Value, options: RenderOptions) -> Result<String, Error> {
    static GENERATION_TAG: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(\{%[-+]?\s*(?:end)?)generation(\s*[-+]?%\})").expect("the pattern is valid"));
    let mut environment = Environment::new();
    let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?;
    environment.set_syntax(syntax.clone());
    environment.set_fuel(Some(MAX_INSTRUCTION_COUNT));
    install_python_text(&mut environment, options.rules);
    environment.add_function("raise_exception", |message: String| Err::<(), _>(create_error(message)));
    environment.add_function(TIME_FUNCTION_NAME, move |format: &str| {
        format_time(options.time.unwrap_or_else(get_current_time), format)
    });
    environment.add_filter("tojson", format_json);
    // Python cannot iterate over `None`, and templates test `tools` in this way.
    environment.add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
    // `generation` only marks the assistant's tokens; like `with`, it renders its body in a new scope.
    let mut template = GENERATION_TAG.replace_all(template, "${1}with${2}").replace("\r\n", "\n");
    if options.rules >= Rules::Version5 && template.contains('~') {
        template = convert_concatenated_operands(&template, syntax)?;
    }
    environment.render_str(&template, variables)
}

fn create_error(message: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidOperation, message.to_string())
}

fn format_time(time: TemplateTime, format: &str) -> Result<String, Error> {
    let mut text = String::new();
    write!(text, "{}", time.format(format))
        .map_err(|_| create_error(format!("strftime_now: format {format:?} is invalid")))?;
    Ok(text)
}

/// The parameters of Python's `json.dumps`.
struct JsonStyle {
    ensure_ascii: bool,
    indent: Option<String>,
    item_separator: String,
    key_separator: String,
    sort_keys: bool,
    format_float: fn(f64) -> String,
}

fn format_json(value: &Value, ensure_ascii: Option<Value>, keywords: Kwargs) -> Result<String, Error> {
    let indent = match keywords.get::<Option<Value>>("indent")? {
        Some(width) if width.is_integer() => Some(" ".repeat(u8::try_from(width)?.into())),
        text => text.map(|text| text.to_string()),
    };
    let [item_separator, key_separator] = match keywords.get::<Option<Value>>("separators")? {
        Some(pair) => [pair.get_item_by_index(0)?, pair.get_item_by_index(1)?].map(|text| text.to_string()),
        None => [if indent.is_some() { "," } else { ", " }, ": "].map(str::to_owned),
    };
    let ensure_ascii = ensure_ascii.or(keywords.get("ensure_ascii")?).is_some_and(|flag| flag.is_true());
    let sort_keys = keywords.get::<Option<Value>>("sort_keys")?.is_some_and(|flag| flag.is_true());
    keywords.assert_all_used()?;
    JsonStyle { ensure_ascii, indent, item_separator, key_separator, sort_keys, format_float }.format_value(value, 0)
}

/// Returns the text of `tojson` without arguments.
pub(crate) fn format_default_json(value: &Value) -> Result<String, Error> {
    format_json(value, None, Kwargs::from_iter(std::iter::empty::<(&str, Value)>()))
}

/// Like [`format_default_json`], in the spelling that the grammar of every schema allows: numbers have neither an exponent
/// nor a zero fraction, and U+007F is escaped.
pub(crate) fn format_decimal_json(value: &Value) -> Result<String, Error> {
    let style = JsonStyle {
        ensure_ascii: false,
        indent: None,
        item_separator: ", ".into(),
        key_separator: ": ".into(),
        sort_keys: false,
        // The sum removes the sign of a zero.
        format_float: |number| (number + 0.0).to_string(),
    };
    Ok(style.format_value(value, 0)?.replace('\x7f', "\\u007f"))
}

impl JsonStyle {
    fn format_value(&self, value: &Value, depth: usize) -> Result<String, Error> {
        if depth > MAX_JSON_DEPTH {
            return Err(create_error(format!("tojson: the nesting depth exceeds {MAX_JSON_DEPTH}")));
        }
        let is_map = match value.kind() {
            ValueKind::Map => true,
            ValueKind::Seq | ValueKind::Iterable => false,
            ValueKind::Number if !value.is_integer() => return f64::try_from(value.clone()).map(self.format_float),
            _ => return self.format_scalar(value),
        };
        let mut items: Vec<Value> = value.try_iter()?.collect();
        if is_map && self.sort_keys {
            items.sort();
        }
        let format_line_break = |depth| match &self.indent {
            Some(indent) if !items.is_empty() => format!("\n{}", indent.repeat(depth)),
            _ => String::new(),
        };
        let format_item = |item: &Value| {
            let mut text = format_line_break(depth + 1);
            if is_map {
                text = text + &self.format_scalar(&item.to_string().into())? + &self.key_separator;
            }
            Ok(text + &self.format_value(&if is_map { value.get_item(item)? } else { item.clone() }, depth + 1)?)
        };
        let lines = items.iter().map(format_item).collect::<Result<Vec<_>, Error>>()?;
        let body = lines.join(&self.item_separator) + &format_line_break(depth);
        Ok(if is_map { format!("{{{body}}}") } else { format!("[{body}]") })
    }

    fn format_scalar(&self, value: &Value) -> Result<String, Error> {
        let text = serde_json::to_string(value).map_err(create_error)?;
        let escape_unit = |unit: u16| match u8::try_from(unit) {
            Ok(byte) if byte < 0x7f => char::from(byte).to_string(),
            _ => format!("\\u{unit:04x}"),
        };
        Ok(if self.ensure_ascii { text.encode_utf16().map(escape_unit).collect() } else { text })
    }
}
