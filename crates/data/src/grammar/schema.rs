//! Rewrites a JSON schema so that llguidance accepts it, and allows no text that violates it.

use llguidance::api::{GrammarWithLexer, TopLevelGrammar};
use serde_json::{Map, Value, json};

use super::pattern::adapt_pattern;
use super::{GrammarError, parse_exact_json};

/// The grammar holds a schema's numbers in f64.
const MAX_EXACT_INTEGER: f64 = ((1_u64 << 53) - 1) as f64;
/// llguidance converts a bound to i64.
const MAX_BOUND: f64 = 9e18;
/// The lexer keeps new states for every character of a bounded string. Only the validator checks a higher `maxLength`.
const MAX_ENFORCED_LENGTH: f64 = 32_768.0;
/// Each bound, and the sign of the values at which it excludes only numbers of a large magnitude.
const BOUND_KEYWORDS: [(&str, f64); 4] =
    [("minimum", -1.0), ("exclusiveMinimum", -1.0), ("maximum", 1.0), ("exclusiveMaximum", 1.0)];
/// The years 1 to 9999 with the days that every year has, or a leap year with February 29.
const DATE_PATTERN: &str = concat!(
    "(?:(?:[1-9][0-9]{3}|0[1-9][0-9]{2}|00[1-9][0-9]|000[1-9])-",
    "(?:(?:0[1-9]|1[0-2])-(?:0[1-9]|1[0-9]|2[0-8])|(?:0[13-9]|1[0-2])-(?:29|30)|(?:0[13578]|1[02])-31)",
    "|(?:[0-9]{2}(?:0[48]|[2468][048]|[13579][26])|(?:0[48]|[2468][048]|[13579][26])00)-02-29)",
);
const TIME_PATTERN: &str =
    r"(?:[01][0-9]|2[0-3])(?::[0-5][0-9]){2}(?:\.[0-9]+)?(?:[Zz]|[+-](?:[01][0-9]|2[0-3]):[0-5][0-9])";
pub(super) const OPTIONS_KEYWORD: &str = "x-guidance";

pub(super) type Schema = Map<String, Value>;

/// A line `NAME: %json SCHEMA` of a grammar's source.
pub(super) struct SchemaRule<'a> {
    pub(super) name: &'a str,
    pub(super) schema: Value,
}

impl<'a> SchemaRule<'a> {
    pub(super) fn parse_line(line: &'a str) -> Option<Self> {
        let (name, json) = line.split_once(": %json ")?;
        Some(Self { name, schema: parse_exact_json(json).ok()? })
    }

    pub(super) fn is_strict(&self) -> bool {
        self.schema[OPTIONS_KEYWORD]["lenient"] != true
    }
}

/// Calls `visit_schema` for every object in `value` that can be a schema, and for each before those in it. A `$ref`
/// can point into an unknown keyword, so those count too.
pub(super) fn visit_schemas<E>(
    value: &mut Value,
    visit_schema: &mut impl FnMut(&mut Schema) -> Result<(), E>,
) -> Result<(), E> {
    match value {
        Value::Array(items) => items.iter_mut().try_for_each(|item| visit_schemas(item, visit_schema)),
        Value::Object(schema) => {
            visit_schema(schema)?;
            schema.iter_mut().try_for_each(|(keyword, value)| match (keyword.as_str(), value) {
                ("const" | "enum" | "default" | "examples", _) => Ok(()),
                ("properties" | "patternProperties" | "$defs" | "definitions", Value::Object(schemas)) => {
                    schemas.values_mut().try_for_each(|schema| visit_schemas(schema, visit_schema))
                }
                (_, value) => visit_schemas(value, visit_schema),
            })
        }
        _ => Ok(()),
    }
}

fn find_inexact_literal(value: &Value) -> Option<&Value> {
    match value {
        Value::Array(items) => items.iter().find_map(find_inexact_literal),
        Value::Object(fields) => fields.values().find_map(find_inexact_literal),
        value => value.as_f64().filter(|number| number.abs() > MAX_EXACT_INTEGER).map(|_| value),
    }
}

/// Returns a number in the schemas of `value` that an answer would have to reach, but that the grammar would round.
pub fn find_inexact_number(mut value: Value) -> Option<Value> {
    let mut check_schema = |schema: &mut Schema| {
        let bound = BOUND_KEYWORDS.iter().find_map(|(keyword, sign)| {
            schema.get(*keyword).filter(|bound| bound.as_f64().is_some_and(|it| -sign * it > MAX_EXACT_INTEGER))
        });
        let literal = ["const", "enum"].iter().find_map(|keyword| find_inexact_literal(schema.get(*keyword)?));
        bound.or(literal).cloned().map_or(Ok(()), Err)
    };
    visit_schemas(&mut value, &mut check_schema).err()
}

/// Returns the grammar of `source` with each schema adapted. Fails if a strict one has a keyword that no grammar can enforce.
///
/// The schemas become grammars of their own, because llguidance would parse the numbers in a text inexactly.
pub(super) fn adapt_source(source: &str) -> Result<TopLevelGrammar, GrammarError> {
    let (mut rules, mut schema_grammars) = (String::new(), Vec::new());
    for line in source.lines() {
        let Some(mut rule) = SchemaRule::parse_line(line) else {
            rules.extend([line, "\n"]);
            continue;
        };
        let (is_strict, name) = (rule.is_strict(), format!("schema_{}", schema_grammars.len()));
        visit_schemas(&mut rule.schema, &mut |schema| adapt_schema(schema, is_strict))
            .map_err(GrammarError::Rejected)?;
        rules += &format!("{}: @{name}\n", rule.name);
        schema_grammars.push(GrammarWithLexer { name: Some(name), json_schema: Some(rule.schema), lark_grammar: None });
    }
    let mut grammar = TopLevelGrammar::from_lark(rules);
    grammar.grammars.extend(schema_grammars);
    Ok(grammar)
}

/// Replaces llguidance's formats of dates and times, which allow February 29 in every year and second 60 in every minute.
fn replace_time_format(schema: &mut Schema) {
    let pattern = match schema.get("format").and_then(Value::as_str) {
        Some("date") => format!("^{DATE_PATTERN}$"),
        Some("time") => format!("^{TIME_PATTERN}$"),
        Some("date-time") => format!("^{DATE_PATTERN}[Tt]{TIME_PATTERN}$"),
        _ => return,
    };
    schema.shift_remove("format");
    if !schema.contains_key("pattern") {
        schema.insert("pattern".into(), pattern.into());
    } else if let Value::Array(schemas) = schema.entry("allOf").or_insert(json!([])) {
        schemas.push(json!({"pattern": pattern}));
    }
}

fn adapt_schema(schema: &mut Schema, is_strict: bool) -> Result<(), String> {
    for (keyword, sign) in BOUND_KEYWORDS {
        if let Some(bound) = schema.get_mut(keyword)
            && let Some(magnitude) = bound.as_f64().map(|it| sign * it).filter(|it| *it > MAX_EXACT_INTEGER)
        {
            // The conversions to f64 and back to digits can each round outward.
            *bound = (sign * magnitude.next_down().next_down().clamp(MAX_EXACT_INTEGER, MAX_BOUND)).into();
        }
    }
    if schema.get("maxLength").and_then(Value::as_f64) > Some(MAX_ENFORCED_LENGTH) {
        schema.shift_remove("maxLength");
    }
    let required_count = schema.get("required").and_then(Value::as_array).map_or(0, Vec::len);
    if let Some(count) = schema.get("minProperties").and_then(Value::as_f64)
        && is_strict
        && count > required_count as f64 + 1.0
    {
        return Err(format!(
            "minProperties is {count}, but a grammar cannot require distinct keys; expected at most one more than the \
             {required_count} keys of required"
        ));
    }
    replace_time_format(schema);
    let mut is_pattern_ignored = false;
    rewrite_patterns(schema, |pattern, is_key| match adapt_pattern(pattern) {
        Err(reason) if is_strict => Err(format!("the pattern {pattern:.100} cannot be enforced: {reason}")),
        result => {
            is_pattern_ignored |= is_key && result.is_err();
            Ok(result.ok())
        }
    })?;
    if is_pattern_ignored {
        schema.shift_remove("additionalProperties");
    }
    Ok(())
}

/// Replaces `pattern` and the keys of `patternProperties`, and removes those for which `rewrite_pattern` returns `None`.
/// Its second argument says whether the pattern is such a key.
pub(super) fn rewrite_patterns(
    schema: &mut Schema,
    mut rewrite_pattern: impl FnMut(&str, bool) -> Result<Option<String>, String>,
) -> Result<(), String> {
    if let Some(Value::String(pattern)) = schema.get_mut("pattern") {
        match rewrite_pattern(pattern, false)? {
            Some(rewritten) => *pattern = rewritten,
            None => drop(schema.shift_remove("pattern")),
        }
    }
    if let Some(Value::Object(properties)) = schema.get_mut("patternProperties") {
        for (pattern, property) in std::mem::take(properties) {
            properties.extend(rewrite_pattern(&pattern, true)?.map(|pattern| (pattern, property)));
        }
    }
    Ok(())
}
