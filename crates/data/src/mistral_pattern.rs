//! Applies `fix_mistral_regex`, with which `transformers` corrects the split pattern of some Mistral tokenizers.

use serde_json::{Value, json};

/// The pattern of Mistral's Tekken tokenizer.
const PATTERN: &str = concat!(
    r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+|",
    r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*|",
    r"\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+",
);
const MODEL_TYPES: [&str; 5] = ["mistral", "mistral3", "voxtral", "ministral", "pixtral"];
/// The setting has no effect on a vocabulary of at most this size.
const MAX_UNAFFECTED_TOKEN_COUNT: usize = 100_000;

fn count_tokens(definition: &Value) -> usize {
    let vocabulary = &definition["model"]["vocab"];
    let count = vocabulary.as_object().map_or(vocabulary.as_array().map_or(0, Vec::len), |tokens| tokens.len());
    let added_tokens = definition["added_tokens"].as_array().into_iter().flatten();
    count + added_tokens.filter(|token| token["id"].as_u64() >= Some(count as u64)).count()
}

/// `settings` is `tokenizer_config.json`, and `model` is `config.json`.
pub(crate) fn apply_mistral_pattern(definition: &mut Value, settings: &Value, model: &Value) {
    let major_version = model["transformers_version"].as_str().and_then(|it| it.split('.').next()?.parse::<u32>().ok());
    let is_affected = settings["fix_mistral_regex"] == true
        && major_version.is_none_or(|version| version < 5)
        && model["model_type"].as_str().is_none_or(|name| MODEL_TYPES.contains(&name))
        && !definition["pre_tokenizer"].is_null()
        && count_tokens(definition) > MAX_UNAFFECTED_TOKEN_COUNT;
    if !is_affected {
        return;
    }
    let split = json!({"type": "Split", "pattern": {"Regex": PATTERN}, "behavior": "Isolated", "invert": false});
    let pre_tokenizer = &mut definition["pre_tokenizer"];
    if let Some(first_step) = pre_tokenizer.pointer_mut("/pretokenizers/0") {
        *first_step = split;
        return;
    }
    if pre_tokenizer["type"] == "Metaspace" {
        *pre_tokenizer =
            json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": true, "use_regex": false});
    }
    *pre_tokenizer = json!({"type": "Sequence", "pretokenizers": [split, pre_tokenizer.take()]});
}
