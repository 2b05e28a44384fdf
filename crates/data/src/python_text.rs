//! Text conversions and filters whose results in Python differ from minijinja's.

use std::fmt;
use std::sync::{Arc, LazyLock};

use minijinja::value::{Kwargs, Object, Rest, ValueKind, ValueOrKwargs, from_args};
use minijinja::{Environment, Error, ErrorKind, State, Value};
use minijinja_contrib::pycompat::unknown_method_callback;
use regex::{Captures, Regex};

use crate::version_1::Rules;

/// Bounds the recursion, because a namespace can contain itself.
const MAX_DEPTH: usize = 128;

static LINE_BREAK: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"\r\n|[\n-\r\x1c-\x1e\x85\u2028\u2029]"));

pub(crate) fn install_python_text(environment: &mut Environment, rules: Rules) {
    environment.set_formatter(|output, _, value| Ok(output.write_str(&format_text(value)?)?));
    environment.add_filter("string", format_text);
    environment.add_filter("join", join_items);
    environment.add_filter("title", format_title);
    environment.add_filter("indent", indent_lines);
    environment.add_filter("round", round_number);
    if rules < Rules::Version5 {
        environment.set_unknown_method_callback(unknown_method_callback);
        return;
    }
    environment.set_unknown_method_callback(call_method);
    environment.add_filter("trim", |value: &Value, characters: Option<&str>| {
        format_text(value).map(|text| strip_text(&text, "strip", characters).to_owned())
    });
    environment.add_filter("format", |state: &mut State, format: &Value, arguments: Rest<ValueOrKwargs>| {
        let arguments = arguments.iter().map(|argument| wrap_format_argument(argument).map(ValueOrKwargs::from));
        minijinja::filters::format(state, format, Rest(arguments.collect::<Result<_, _>>()?))
    });
    environment.add_filter("escape", escape_html);
    environment.add_filter("e", escape_html);
    // Jinja's test accepts whatever has a length and items.
    environment.add_test("sequence", |value: &Value| {
        matches!(value.kind(), ValueKind::Undefined | ValueKind::String | ValueKind::Seq | ValueKind::Map)
    });
}

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

/// Python's `str`.
fn format_text(value: &Value) -> Result<String, Error> {
    value.as_str().map_or_else(|| format_representation(value, 0), |text| Ok(text.to_owned()))
}

/// Python's `repr`.
fn format_representation(value: &Value, depth: usize) -> Result<String, Error> {
    if depth > MAX_DEPTH {
        return Err(Error::new(ErrorKind::InvalidOperation, format!("the nesting depth exceeds {MAX_DEPTH}")));
    }
    let format_item = |item: Value| format_representation(&item, depth + 1);
    let format_entry =
        |key: Value| Ok(format!("{}: {}", format_item(key.clone())?, format_item(value.get_item(&key)?)?));
    let join_all = |format: &dyn Fn(Value) -> Result<String, Error>| {
        value.try_iter()?.map(format).collect::<Result<Vec<_>, _>>().map(|items| items.join(", "))
    };
    Ok(match value.kind() {
        ValueKind::String => quote_string(value.as_str().unwrap_or_default()),
        ValueKind::Number if !value.is_integer() => format_float(f64::try_from(value.clone())?),
        ValueKind::Seq if value.is_tuple() => {
            format!("({}{})", join_all(&format_item)?, if value.len() == Some(1) { "," } else { "" })
        }
        ValueKind::Seq | ValueKind::Iterable => format!("[{}]", join_all(&format_item)?),
        ValueKind::Map => format!("{{{}}}", join_all(&format_entry)?),
        _ => value.to_string(),
    })
}

/// A list or dict that `format` prints as Python does.
#[derive(Debug)]
struct FormattedContainer {
    container: Value,
    text: String,
}

impl Object for FormattedContainer {
    fn get_value(self: &Arc<Self>, key: &Value) -> Option<Value> {
        wrap_format_argument(&self.container.get_item(key).ok()?).ok().filter(|item| !item.is_undefined())
    }

    fn render(self: &Arc<Self>, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

fn wrap_format_argument(argument: &Value) -> Result<Value, Error> {
    Ok(match argument.kind() {
        _ if argument.is_kwargs() => {
            let wrap_entry = |key: Value| Ok((key.to_string(), wrap_format_argument(&argument.get_item(&key)?)?));
            argument.try_iter()?.map(wrap_entry).collect::<Result<Kwargs, Error>>()?.into()
        }
        ValueKind::Seq | ValueKind::Iterable | ValueKind::Map => {
            Value::from_object(FormattedContainer { container: argument.clone(), text: format_text(argument)? })
        }
        _ => argument.clone(),
    })
}

fn quote_string(text: &str) -> String {
    static ESCAPED_CHARACTER: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"[\\\p{C}\p{Z}--\x20]"));
    let escaped = ESCAPED_CHARACTER.replace_all(text, |captures: &Captures| {
        let character = captures[0].chars().next().unwrap_or_default();
        match u32::from(character) {
            _ if matches!(character, '\\' | '\t' | '\n' | '\r') => character.escape_default().to_string(),
            code @ ..0x100 => format!("\\x{code:02x}"),
            code @ 0x100..0x10000 => format!("\\u{code:04x}"),
            code => format!("\\U{code:08x}"),
        }
    });
    if text.contains('\'') && !text.contains('"') {
        format!("\"{escaped}\"")
    } else {
        format!("'{}'", escaped.replace('\'', "\\'"))
    }
}

/// Both languages use an exponent below 1e-4 and from 1e16 on. Python gives it a sign and two digits.
pub(crate) fn format_float(number: f64) -> String {
    let text = format!("{number:?}").to_lowercase();
    let parts = text.split_once('e').and_then(|(mantissa, exponent)| Some((mantissa, exponent.parse::<i32>().ok()?)));
    parts.map_or_else(|| text.clone(), |(mantissa, exponent)| format!("{mantissa}e{exponent:+03}"))
}

/// Python's `str.isspace`, which includes the ASCII separators.
fn is_whitespace(character: char) -> bool {
    character.is_whitespace() || ('\x1c'..='\x1f').contains(&character)
}

/// Python's `strip`, `lstrip` or `rstrip`.
fn strip_text<'a>(text: &'a str, method: &str, characters: Option<&str>) -> &'a str {
    let is_stripped = |character| characters.map_or(is_whitespace(character), |set| set.contains(character));
    let text = if method == "rstrip" { text } else { text.trim_start_matches(is_stripped) };
    if method == "lstrip" { text } else { text.trim_end_matches(is_stripped) }
}

fn split_lines(text: &str, keeps_ends: bool) -> Value {
    let (mut lines, mut start) = (Vec::new(), 0);
    for line_break in LINE_BREAK.find_iter(text) {
        lines.push(&text[start..if keeps_ends { line_break.end() } else { line_break.start() }]);
        start = line_break.end();
    }
    lines.into_iter().chain(Some(&text[start..]).filter(|line| !line.is_empty())).collect()
}

/// Python's `split` without a separator. A negative `max_split_count` is no limit.
fn split_words(text: &str, max_split_count: i64) -> Value {
    let (mut words, mut remainder) = (Vec::new(), text.trim_start_matches(is_whitespace));
    while let Some((word, rest)) = remainder.split_once(is_whitespace).filter(|_| words.len() as i64 != max_split_count)
    {
        words.push(word);
        remainder = rest.trim_start_matches(is_whitespace);
    }
    words.into_iter().chain(Some(remainder).filter(|word| !word.is_empty())).collect()
}

/// Python's `str.title`, in which every character without case ends a word.
fn capitalize_words(text: &str) -> String {
    static WORD: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"(\p{Cased})(\p{Cased}*)"));
    WORD.replace_all(text, capitalize_word).into_owned()
}

fn capitalize_word(word: &Captures) -> String {
    word[1].to_uppercase() + &word[2].to_lowercase()
}

fn call_method(state: &mut State, value: &Value, method: &str, arguments: &[Value]) -> Result<Value, Error> {
    static DIGITS: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^[\d²³¹⁰⁴-⁹₀-₉①-⑨]+$"));
    let Some(text) = value.as_str() else { return unknown_method_callback(state, value, method, arguments) };
    Ok(match (method, arguments) {
        ("strip" | "lstrip" | "rstrip", _) => {
            strip_text(text, method, from_args::<(Option<&str>,)>(arguments)?.0).into()
        }
        ("splitlines", _) => split_lines(text, from_args::<(Option<bool>,)>(arguments)?.0.unwrap_or(false)),
        ("split", _) if arguments.first().is_none_or(Value::is_none) => {
            split_words(text, from_args::<(Option<&str>, Option<i64>)>(arguments)?.1.unwrap_or(-1))
        }
        ("format", _) => {
            let arguments = arguments.iter().map(wrap_format_argument).collect::<Result<Vec<_>, _>>()?;
            unknown_method_callback(state, value, method, &arguments)?
        }
        ("isspace", []) => (!text.is_empty() && text.chars().all(is_whitespace)).into(),
        ("isdigit", []) => DIGITS.is_match(text).into(),
        ("title", []) => capitalize_words(text).into(),
        _ => unknown_method_callback(state, value, method, arguments)?,
    })
}

/// MarkupSafe's `escape`.
fn escape_html(value: &Value) -> Result<Value, Error> {
    if value.is_safe() {
        return Ok(value.clone());
    }
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('\'', "&#39;"), ('"', "&#34;")];
    let escaped =
        entities.iter().fold(format_text(value)?, |text, (character, entity)| text.replace(*character, entity));
    Ok(Value::from_safe_string(escaped))
}

fn join_items(items: &Value, separator: Option<&str>) -> Result<String, Error> {
    let texts = items.try_iter()?.map(|item| format_text(&item)).collect::<Result<Vec<_>, _>>()?;
    Ok(texts.join(separator.unwrap_or_default()))
}

fn format_title(text: String) -> String {
    static WORD: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"([^-\s({\[<])([^-\s({\[<]*)"));
    WORD.replace_all(&text, capitalize_word).into_owned()
}

fn indent_lines(
    text: String,
    width: Option<u8>,
    first: Option<bool>,
    blank: Option<bool>,
    keywords: Kwargs,
) -> Result<String, Error> {
    let indentation = " ".repeat(width.or(keywords.get("width")?).unwrap_or(4).into());
    let indents_first = first.or(keywords.get("first")?).unwrap_or(false);
    let indents_blank = blank.or(keywords.get("blank")?).unwrap_or(false);
    keywords.assert_all_used()?;
    let lines = LINE_BREAK.split(&text).enumerate().map(|(line_index, line)| {
        let is_indented = if line_index == 0 { indents_first } else { indents_blank || !line.is_empty() };
        if is_indented { indentation.clone() + line } else { line.to_owned() }
    });
    Ok(lines.collect::<Vec<_>>().join("\n"))
}

/// Like Python, Rust's formatting rounds the exact value, and ties to even.
fn round_number(number: Value, digit_count: Option<u8>) -> Result<Value, Error> {
    if number.is_integer() {
        return Ok(number);
    }
    let text = format!("{:.*}", digit_count.unwrap_or(0).into(), f64::try_from(number)?);
    Ok(text.parse::<f64>().expect("a formatted float parses").into())
}

#[cfg(test)]
mod tests {
    use minijinja::context;

    use crate::template_environment::{RenderOptions, render_template};

    /// The expected texts are Jinja2's.
    #[test]
    fn render_values_as_python_does() {
        for (expression, expected) in [
            ("text.split(' ')", "['', 'aé', \"it's\\r\\nb\\xa0\"]"),
            (
                "{'key': [none, true, 1.0, text ~ '\"']}|string",
                "{'key': [None, True, 1.0, ' aé it\\'s\\r\\nb\\xa0\"']}",
            ),
            ("[['a'], 1e21, 1e-7]|join(';')", "['a'];1e+21;1e-07"),
            ("text|title", " Aé It's\r\nB\u{a0}"),
            ("text|indent(2)", " aé it's\n  b\u{a0}"),
            ("text|indent(first=true)", "     aé it's\n    b\u{a0}"),
            ("[text.find('b'), text.rfind('z')]", "[10, -1]"),
            ("[2.5|round, 2.675|round(2), 3|round]", "[2.0, 2.67, 3]"),
        ] {
            let variables = context! { text => " a\u{e9} it's\r\nb\u{a0}" };
            assert_eq!(
                render_template(&format!("{{{{ {expression} }}}}"), variables, RenderOptions::default()).unwrap(),
                expected,
                "{expression}"
            );
        }
    }
}
