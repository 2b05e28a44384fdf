//! Checks a complete answer against its schema, because llguidance's grammars allow some texts that violate theirs.

use boon::{Compiler, Draft, SchemaIndex, Schemas, SchemeUrlLoader, ValidationError};
use regex::{Regex, RegexBuilder};
use serde_json::Value;

use super::pattern::{remove_repetition_counts, translate_pattern};
use super::schema::{OPTIONS_KEYWORD, Schema, rewrite_patterns, visit_schemas};
use super::{GrammarError, parse_exact_json};

const SCHEMA_URL: &str = "json-schema:///answer";
/// The validator's engine copies a repeated expression for each count: `\p{L}{1,100}` takes megabytes. Above this size,
/// only the grammar enforces a pattern's counts.
const MAX_EXACT_PATTERN_BYTES: usize = 256 << 10;
/// Annotations, whose values llguidance accepts with any type, and `$schema`, which can name an unknown draft.
const IGNORED_KEYWORDS: [&str; 7] =
    [OPTIONS_KEYWORD, "$schema", "$comment", "title", "description", "examples", "deprecated"];

pub(crate) struct SchemaValidator {
    schemas: Schemas,
    index: SchemaIndex,
}

impl SchemaValidator {
    pub(super) fn new(schema: Value) -> Result<Self, GrammarError> {
        Self::for_subschema(schema, "")
    }

    /// Compiles the part of `schema` at the JSON pointer `pointer`. Takes the newest draft in which `schema` is valid,
    /// because llguidance accepts the keywords of all of them.
    pub(crate) fn for_subschema(mut schema: Value, pointer: &str) -> Result<Self, GrammarError> {
        let url = format!("{SCHEMA_URL}#{}", pointer.replace('%', "%25"));
        visit_schemas(&mut schema, &mut prepare_schema).map_err(GrammarError::Rejected)?;
        let compile_schema = |draft| {
            let (mut compiler, mut schemas) = (Compiler::new(), Schemas::new());
            // The default loader reads files.
            compiler.use_loader(Box::new(SchemeUrlLoader::new()));
            compiler.set_default_draft(draft);
            compiler.add_resource(SCHEMA_URL, schema.clone()).ok()?;
            Some(compiler.compile(&url, &mut schemas).map(|index| Self { schemas, index }))
        };
        let mut results =
            [Draft::V2020_12, Draft::V2019_09, Draft::V7, Draft::V4].into_iter().filter_map(compile_schema);
        match results.next() {
            Some(Ok(validator)) => Ok(validator),
            result => results.find_map(Result::ok).ok_or_else(|| {
                let reason = result.and_then(Result::err).map(|error| format!("{error:#}")).unwrap_or_default();
                GrammarError::Rejected(reason.replace(SCHEMA_URL, "").replace('\n', " "))
            }),
        }
    }

    pub(crate) fn validate_text(&self, text: &str) -> Result<(), GrammarError> {
        let value =
            parse_exact_json(text).map_err(|error| GrammarError::Rejected(format!("the text is not JSON: {error}")))?;
        self.schemas.validate(&value, self.index).map_err(|error| GrammarError::Rejected(describe_violation(&error)))
    }
}

fn describe_violation(error: &ValidationError) -> String {
    match &error.causes[..] {
        [cause] => describe_violation(cause),
        _ => error.to_string(),
    }
}

/// Removes what the validator would wrongly reject. The grammar still enforces it.
fn prepare_schema(schema: &mut Schema) -> Result<(), String> {
    // An object under such a key may be the target of a `$ref`.
    schema.retain(|keyword, value| {
        !IGNORED_KEYWORDS.contains(&keyword.as_str()) || (value.is_object() && keyword != OPTIONS_KEYWORD)
    });
    // llguidance accepts the `required: true` of draft 3 and repeated names, which every later metaschema forbids.
    schema.retain(|keyword, value| keyword != "required" || !value.is_boolean());
    for keyword in ["required", "type"] {
        if let Some(Value::Array(names)) = schema.get_mut(keyword) {
            names.sort_by_cached_key(Value::to_string);
            names.dedup();
        }
    }
    // The validator divides in f64, in which 0.07 is no multiple of 0.01.
    schema.shift_remove("multipleOf");
    rewrite_patterns(schema, |pattern, is_key| {
        let pattern = translate_pattern(pattern)?;
        if is_key || RegexBuilder::new(&pattern).size_limit(MAX_EXACT_PATTERN_BYTES).build().is_ok() {
            return Ok(Some(pattern));
        }
        Ok(Some(remove_repetition_counts(&pattern)?).filter(|pattern| Regex::new(pattern).is_ok()))
    })
}
