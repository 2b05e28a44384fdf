//! Grammars under byte tokens, in this process.

use serde_json::{Value, json};
use shapeshift_data::{Grammar, Tokenizer};

fn compile_schema(mut schema: Value) -> Grammar {
    schema["x-guidance"] = json!({"whitespace_flexible": false});
    Grammar::compile(&Tokenizer::for_bytes(), &format!("start: %json {schema}\n")).unwrap()
}

/// Whether every byte of `text` is in the mask that precedes it, and the grammar is then complete.
fn matches_text(grammar: &Grammar, answer_id: u64, text: &str) -> bool {
    let tokens = Vec::from_iter(text.bytes().map(u32::from));
    let compute_mask = |length| grammar.compute_mask(answer_id, &tokens[..length], &[], &|| false).unwrap();
    let is_allowed = |(index, byte): (usize, u8)| {
        compute_mask(index).is_some_and(|mask| mask.bytes[usize::from(byte / 8)] & 1 << (byte % 8) != 0)
    };
    text.bytes().enumerate().all(is_allowed) && compute_mask(tokens.len()).is_none()
}

#[test]
fn continue_long_strings_and_wide_objects() {
    for max_length in [12_000, i64::MAX] {
        let grammar = compile_schema(json!({"type": "string", "maxLength": max_length}));
        assert!(matches_text(&grammar, 0, &json!("a".repeat(11_000)).to_string()));
    }
    let properties = serde_json::Map::from_iter((0..900).map(|index| (index.to_string(), json!({"type": "null"}))));
    let schema = json!({"type": "object", "properties": properties, "additionalProperties": false});
    let match_object = || matches_text(&compile_schema(schema), 0, r#"{"0":null,"899":null}"#);
    assert!(std::thread::Builder::new().stack_size(64 << 20).spawn(match_object).unwrap().join().unwrap());
}

#[test]
fn exclude_what_a_schema_excludes() {
    let bounded_array = |bounds: Value| json!({"type": "array", "items": bounds});
    for (schema, valid_text, invalid_text) in [
        (json!({"type": "string", "pattern": r#"^[^"]$"#}), r#""\\""#, r#""\"""#),
        (json!({"type": "string", "pattern": r"^[^\\\n]$"}), r#""\"""#, r#""\\""#),
        (json!({"type": "string", "format": "date"}), r#""2000-02-29""#, r#""2100-02-29""#),
        (json!({"type": "string", "format": "time"}), r#""23:59:59.5Z""#, r#""12:00:60Z""#),
        (
            json!({"type": "string", "format": "date-time", "pattern": "Z$"}),
            r#""2024-02-29T00:00:00Z""#,
            r#""2023-02-29T00:00:00Z""#,
        ),
        (json!({"const": [94.95886283158103]}), "[94.95886283158103]", "[94.95886283158104]"),
        (json!({"type": "string", "pattern": "^.$"}), r#""\t""#, r#""\r""#),
        (
            bounded_array(json!({"type": "integer", "maximum": 9_007_199_254_740_995_u64})),
            "[9007199254740991]",
            "[9007199254740996]",
        ),
    ] {
        let grammar = compile_schema(schema);
        assert!(matches_text(&grammar, 0, valid_text) && !matches_text(&grammar, 1, invalid_text), "{invalid_text}");
    }
}

#[test]
fn validate_any_json_against_schemas_of_any_draft() {
    let nested_text = format!("[{}{}]", "[".repeat(200), "]".repeat(200));
    for (schema, valid_text, invalid_text) in [
        (json!({"type": "array", "items": {"minimum": 0}}), "[1e999]", "[-1e999]"),
        (json!({"type": "array", "title": null}), &nested_text, "[[]"),
        (json!({"type": ["object", "object"], "required": ["a", "b", "a"]}), r#"{"a": 1, "b": 1}"#, r#"{"b": 1}"#),
        (json!({"properties": {"a": {"type": "null", "required": true}}}), r#"{"a": null}"#, r#"{"a": 1}"#),
        (json!({"type": "number", "multipleOf": 0.01}), "0.07", "null"),
        (json!({"type": "number", "minimum": 1, "exclusiveMinimum": true}), "2", "1"),
        (json!({"type": "array", "items": [{"type": "null"}]}), "[null]", "[1]"),
        (json!({"properties": {"a": {"const": 1}}}), r#"{"a": 1}"#, r#"{"a": 1, "\u0061": 2}"#),
        (json!({"type": "string", "pattern": r"^\p{L}{1,900}$"}), r#""é""#, r#""é1""#),
        (json!({"type": "string", "pattern": r"^(\p{L}{2,90}?\d){3}-{2}$"}), r#""éé1aa2bb3--""#, r#""é-""#),
        (json!({"type": "string", "pattern": r"^\p{L}-{2}$"}), r#""é--""#, r#""é---""#),
    ] {
        let grammar = compile_schema(schema);
        let validate_text = |text| grammar.validate_json("start", text, &|| false);
        assert_eq!(validate_text(valid_text), Ok(()));
        assert!(validate_text(invalid_text).is_err(), "{invalid_text}");
    }
}

/// The least common multiple of the two wraps around to 262,147 in u32.
#[test]
fn refuse_multiples_that_overflow() {
    let schema = json!({"type": "integer", "allOf": [{"multipleOf": 65_537}, {"multipleOf": 65_539}]});
    assert!(Grammar::compile(&Tokenizer::for_bytes(), &format!("start: %json {schema}\n")).is_err());
}
