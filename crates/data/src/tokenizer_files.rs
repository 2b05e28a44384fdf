//! Combines the files of a Hugging Face tokenizer as `transformers` does.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde_json::{Map, Value, json};

use crate::error::{DataError, WithPath};
use crate::manifest::{DatasetManifest, TOKENIZER_FILE_NAME};
use crate::mistral_pattern::apply_mistral_pattern;
use crate::source::read_text_file;
use crate::tokenizer::TokenizerConfig;
use crate::tokenizer_class::{SPECIAL_TOKEN_NAMES, TokenizerClass, find_class_name, find_unknown_model_type};
use crate::unigram_scores::{scale_scores, serialize_with_source_scores};
use crate::version_1::Rules;

/// The optional files beside `tokenizer.json` that affect prompts and answers.
pub const TOKENIZER_SETTINGS_FILE_NAMES: [&str; 6] = [
    "tokenizer_config.json",
    "special_tokens_map.json",
    "generation_config.json",
    "config.json",
    "chat_template.jinja",
    "added_tokens.json",
];

/// The result of combining a tokenizer's files.
pub(crate) struct TokenizerFiles {
    /// `tokenizer.json` with the settings of its directory applied.
    pub(crate) definition: String,
    /// The remaining settings.
    pub(crate) config: TokenizerConfig,
    /// The name of a class that `transformers` would use and that is not a [`TokenizerClass`].
    pub(crate) unknown_class: Option<String>,
    /// The declared tokens that `definition` lacks. `transformers` appends them to the vocabulary.
    pub(crate) missing_tokens: BTreeSet<String>,
    /// A `model_type` for which `transformers` may select another class.
    unknown_model_type: Option<String>,
    /// The added tokens that only `tokenizer.json` has, and that a class of `transformers` therefore drops.
    undeclared_tokens: Vec<String>,
    /// The error for a combination of settings that `transformers` applies differently.
    unsupported_setting: Option<String>,
}

impl TokenizerFiles {
    /// Returns the files of a tokenizer whose settings are already applied.
    pub(crate) fn from_definition(definition: String, config: TokenizerConfig) -> Self {
        Self {
            definition,
            config,
            unknown_class: None,
            missing_tokens: BTreeSet::new(),
            unknown_model_type: None,
            undeclared_tokens: Vec::new(),
            unsupported_setting: None,
        }
    }

    /// Refuses a tokenizer whose tokens may differ from those of `transformers`. The error names `path`.
    pub(crate) fn check_settings(&self, path: &Path) -> Result<(), DataError> {
        if let Some(class) = &self.unknown_class {
            let reason = format!(
                "tokenizer_class is {class:?}, which is unsupported for this file and may give other tokens; write the \
                 tokenizer with `save_pretrained` of `AutoTokenizer`, then set tokenizer_class to \
                 \"PreTrainedTokenizerFast\" in tokenizer_config.json"
            );
            return Err(DataError::from_invalid_file(path, reason));
        }
        if let Some(model_type) = &self.unknown_model_type {
            let reason = format!(
                "model_type in config.json is {model_type:?}, whose tokenizer class is unknown; write the tokenizer to \
                 a new directory with `save_pretrained` of `AutoTokenizer`"
            );
            return Err(DataError::from_invalid_file(path, reason));
        }
        if !self.undeclared_tokens.is_empty() {
            let reason = format!(
                "added_tokens has {:?}, which added_tokens_decoder in tokenizer_config.json lacks; declare them there, \
                 or remove them",
                self.undeclared_tokens
            );
            return Err(DataError::from_invalid_file(path, reason));
        }
        if let Some(reason) = &self.unsupported_setting {
            return Err(DataError::from_invalid_file(path, reason));
        }
        if self.missing_tokens.is_empty() {
            return Ok(());
        }
        let reason = format!(
            "added_tokens lacks {:?}, which the tokenizer's settings or class declare; add them with `save_pretrained` \
             of `AutoTokenizer`, or change the settings",
            Vec::from_iter(&self.missing_tokens)
        );
        Err(DataError::from_invalid_file(path, reason))
    }
}

/// Returns the path of the `tokenizer.json` that `path` names or contains.
pub(crate) fn resolve_tokenizer_path(path: &Path) -> PathBuf {
    if path.is_dir() { path.join(TOKENIZER_FILE_NAME) } else { path.to_owned() }
}

/// Reads the `tokenizer.json` at `path` and the settings beside it. A dataset's tokenizer is returned unchanged.
pub(crate) fn read_tokenizer_files(path: &Path, rules: Rules) -> Result<TokenizerFiles, DataError> {
    let text = read_text_file(path).with_path(path)?;
    if let Some(config) = read_dataset_tokenizer(path, &text).filter(|_| rules >= Rules::Version5) {
        return Ok(TokenizerFiles::from_definition(text, config));
    }
    let original = parse_object(path, &text)?;
    let [settings_path, map_path, generation_path, model_path, template_path, added_tokens_path] =
        TOKENIZER_SETTINGS_FILE_NAMES.map(|name| path.with_file_name(name));
    let (mut settings, model) = (read_optional_object(&settings_path)?, read_optional_object(&model_path)?);
    let has_added_tokens = settings.get("added_tokens_decoder").is_some();
    for (name, token) in list_entries(&read_optional_object(&map_path)?) {
        if !has_added_tokens {
            settings[name] = token.clone();
        }
    }

    let mut definition = original.clone();
    let class_name = find_class_name(&settings, &model, &definition, rules);
    let class = class_name.and_then(|name| TokenizerClass::detect_class(name, &definition, rules));
    let unknown_class = class_name.filter(|_| class.is_none()).map(str::to_owned);
    if let Some(class) = class {
        class.replace_pipeline(&mut definition, &settings);
    }
    let mut special_tokens = collect_special_tokens(&settings, class);
    let unknown_model_type = find_unknown_model_type(&settings, &model).map(str::to_owned);
    let undeclared_tokens = if class.is_some() && has_added_tokens {
        find_undeclared_tokens(&definition, &settings, &special_tokens)
    } else {
        Vec::new()
    };
    register_added_tokens(&mut definition, &settings, &special_tokens);
    if rules == Rules::Current && model_path.exists() {
        apply_mistral_pattern(&mut definition, &settings, &model);
    }
    if let Some(class) = class {
        class.replace_post_processor(&mut definition, &special_tokens);
    }
    if class == Some(TokenizerClass::Gemma) {
        definition["model"]["unk_token"] = special_tokens.get("unk_token").cloned().into();
    }
    let unsupported_setting = find_unsupported_setting(&definition, &settings, &special_tokens, class);
    let reads_added_tokens = !has_added_tokens && rules >= Rules::Version5;
    let added_tokens = if reads_added_tokens { read_optional_object(&added_tokens_path)? } else { Value::Null };
    let missing_tokens = find_missing_tokens(&definition, &settings, &added_tokens, special_tokens.get("eos_token"));

    let generation = if generation_path.exists() { read_optional_object(&generation_path)? } else { model };
    let stop_tokens = &generation["eos_token_id"];
    let stop_tokens = stop_tokens.as_array().map_or(std::slice::from_ref(stop_tokens), Vec::as_slice);
    let stop_tokens: Vec<u32> = stop_tokens.iter().filter_map(|token| token.as_u64()?.try_into().ok()).collect();
    let template = match &settings["chat_template"] {
        Value::Array(templates) => {
            templates.iter().find(|entry| entry["name"] == "default").and_then(|entry| entry["template"].as_str())
        }
        template => template.as_str(),
    };
    let chat_template = read_optional_text(&template_path)?.or(template.map(str::to_owned));
    // Without a named token, the one that ends an answer ends the documents, unless that would change the template's text.
    let may_use_stop_token =
        rules >= Rules::Version5 && chat_template.as_ref().is_none_or(|text| !text.contains("eos_token"));
    let find_stop_text = || find_special_token_text(&definition, *stop_tokens.first().filter(|_| may_use_stop_token)?);
    let eos_token = special_tokens.remove("eos_token").or_else(find_stop_text);
    let config = TokenizerConfig {
        bos_token: special_tokens.remove("bos_token"),
        eos_token,
        stop_tokens,
        chat_template,
        special_tokens,
        split_special_tokens: settings["split_special_tokens"] == true && rules >= Rules::Version5,
    };
    // The text is part of the dataset's digest.
    definition.sort_all_objects();
    let definition = if class.is_some_and(TokenizerClass::is_unigram) {
        scale_scores(&mut definition, &text).map(|()| definition.to_string())
    } else if definition == original {
        Ok(text)
    } else if rules >= Rules::Version5 {
        serialize_with_source_scores(definition, text.as_bytes())
    } else {
        Ok(definition.to_string())
    };
    let definition = definition.map_err(|error| DataError::from_invalid_file(path, error))?;
    Ok(TokenizerFiles {
        definition,
        config,
        unknown_class,
        missing_tokens,
        unknown_model_type,
        undeclared_tokens,
        unsupported_setting,
    })
}

/// Returns the tokenizer of the dataset to which `path` belongs, unless its directory has settings of its own.
fn read_dataset_tokenizer(path: &Path, definition: &str) -> Option<TokenizerConfig> {
    if TOKENIZER_SETTINGS_FILE_NAMES.iter().any(|name| path.with_file_name(name).exists()) {
        return None;
    }
    let tokenizer = DatasetManifest::read(path.parent()?).ok()?.tokenizer?;
    (blake3::hash(definition.as_bytes()) == tokenizer.hash).then_some(tokenizer.config)
}

/// Returns the text of the special token with `id`.
fn find_special_token_text(definition: &Value, id: u32) -> Option<String> {
    let token =
        definition["added_tokens"].as_array()?.iter().find(|token| token["id"] == id && token["special"] == true)?;
    get_token_text(token).map(str::to_owned)
}

/// Returns the text of each named special token, such as `pad_token`.
fn collect_special_tokens(settings: &Value, class: Option<TokenizerClass>) -> BTreeMap<String, String> {
    let defaults = class.into_iter().flat_map(TokenizerClass::get_default_tokens);
    let defaults = defaults.filter(|(name, _)| settings.get(name).is_none());
    let entries = list_entries(settings).filter(|(name, _)| name.ends_with("_token"));
    let entries = entries.chain(list_entries(&settings["extra_special_tokens"]));
    let tokens = entries.filter_map(|(name, token)| Some((name.clone(), get_token_text(token)?.to_owned())));
    tokens.chain(defaults.map(|(name, text)| (name.to_owned(), text.to_owned()))).collect()
}

/// Adds to `added_tokens` the tokens that only `settings` declares, so that each is encoded as one token.
fn register_added_tokens(definition: &mut Value, settings: &Value, special_tokens: &BTreeMap<String, String>) {
    let mut tokens = definition["added_tokens"].as_array().cloned().unwrap_or_default();
    let create_token = |id: u64, text: &str, flags: &Value| {
        let is_special = flags["special"] == true;
        json!({
            "id": id, "content": text, "special": is_special, "single_word": flags["single_word"] == true,
            "lstrip": flags["lstrip"] == true, "rstrip": flags["rstrip"] == true,
            "normalized": flags["normalized"].as_bool().unwrap_or(!is_special),
        })
    };
    for (id, flags) in list_entries(&settings["added_tokens_decoder"]) {
        let (Ok(id), Some(text)) = (id.parse(), get_token_text(flags)) else { continue };
        let token = tokens.iter().find(|token| token["content"] == text);
        let id = token.map_or(&definition["model"]["vocab"][text], |token| &token["id"]).as_u64().unwrap_or(id);
        tokens.retain(|token| token["content"] != text);
        tokens.push(create_token(id, text, flags));
    }
    for text in special_tokens.values().map(String::as_str).chain(list_unnamed_tokens(settings)) {
        // A token outside the vocabulary has no embedding.
        if let Some(id) = definition["model"]["vocab"][text].as_u64()
            && tokens.iter().all(|token| token["content"] != text)
        {
            tokens.push(create_token(id, text, &json!({"special": true})));
        }
    }
    if !tokens.is_empty() {
        tokens.sort_by_key(|token| token["id"].as_u64());
        definition["added_tokens"] = tokens.into();
    }
}

fn list_unnamed_tokens(settings: &Value) -> impl Iterator<Item = &str> {
    let lists = ["additional_special_tokens", "extra_special_tokens"].map(|key| settings[key].as_array());
    lists.into_iter().flatten().flatten().filter_map(get_token_text)
}

/// Returns the declared tokens that are not added tokens of `definition`. `added_tokens` is `added_tokens.json`. Of a
/// class's default tokens only `eos_token` counts, because no other is inserted into every document.
fn find_missing_tokens(
    definition: &Value,
    settings: &Value,
    added_tokens: &Value,
    eos_token: Option<&String>,
) -> BTreeSet<String> {
    let tokens = definition["added_tokens"].as_array().into_iter().flatten();
    let known_tokens = BTreeSet::from_iter(tokens.filter_map(get_token_text));
    let extra_tokens = list_entries(&settings["extra_special_tokens"]).map(|(_, token)| token);
    let named_tokens = SPECIAL_TOKEN_NAMES.iter().map(|name| &settings[name]).chain(extra_tokens);
    named_tokens
        .filter_map(get_token_text)
        .chain(list_unnamed_tokens(settings))
        .chain(list_entries(added_tokens).map(|(text, _)| text).chain(eos_token).map(String::as_str))
        .filter(|text| !text.is_empty() && !known_tokens.contains(text))
        .map(str::to_owned)
        .collect()
}

/// Returns the added tokens of `definition` that are neither in `added_tokens_decoder` nor special tokens of `settings`.
fn find_undeclared_tokens(
    definition: &Value,
    settings: &Value,
    special_tokens: &BTreeMap<String, String>,
) -> Vec<String> {
    let listed_tokens = list_entries(&settings["added_tokens_decoder"]).filter_map(|(_, token)| get_token_text(token));
    let declared_tokens = BTreeSet::from_iter(
        listed_tokens.chain(special_tokens.values().map(String::as_str)).chain(list_unnamed_tokens(settings)),
    );
    let tokens = definition["added_tokens"].as_array().into_iter().flatten().filter_map(get_token_text);
    tokens.filter(|text| !declared_tokens.contains(text)).map(str::to_owned).collect()
}

fn find_unsupported_setting(
    definition: &Value,
    settings: &Value,
    special_tokens: &BTreeMap<String, String>,
    class: Option<TokenizerClass>,
) -> Option<String> {
    const REMEDY: &str = "write the tokenizer with `save_pretrained` of `AutoTokenizer`";
    if class == Some(TokenizerClass::CodeLlama) && definition["post_processor"].is_null() {
        return Some(format!("post_processor is null, but CodeLlamaTokenizer adds bos_token; {REMEDY}"));
    }
    if let Some(text) = find_token_outside_byte_alphabet(definition) {
        return Some(format!(
            "model.vocab has the token {text:?}, which is outside the ByteLevel alphabet, so `transformers` never \
             produces it; write it in that alphabet, where a space is \"Ġ\", or list it in added_tokens"
        ));
    }
    let tokens = definition["added_tokens"].as_array()?;
    let list_flagged_texts =
        |flag: &'static str| tokens.iter().filter(move |token| token[flag] == true).filter_map(get_token_text);
    if class == Some(TokenizerClass::Qwen2) {
        let special_texts =
            BTreeSet::from_iter(special_tokens.values().map(String::as_str).chain(list_unnamed_tokens(settings)));
        for flag in ["lstrip", "rstrip", "single_word"] {
            if let Some(text) = list_flagged_texts(flag).find(|text| special_texts.contains(text)) {
                return Some(format!("the special token {text:?} has {flag}, which Qwen2Tokenizer drops; {REMEDY}"));
            }
        }
    }
    let starts_with_whitespace = |text: &&str| text.starts_with(char::is_whitespace);
    if let Some(text) = list_flagged_texts("single_word").find(starts_with_whitespace) {
        return Some(format!("single_word is unsupported for the added token {text:?}, which starts with whitespace"));
    }
    let stripping_text = list_flagged_texts("rstrip").next()?;
    let text = tokens.iter().filter_map(get_token_text).find(starts_with_whitespace)?;
    Some(format!(
        "rstrip is unsupported for the added token {stripping_text:?}, because the added token {text:?} starts with \
         whitespace"
    ))
}

fn has_byte_level_step(step: &Value) -> bool {
    let mut nested_steps = ["pretokenizers", "normalizers"].iter().filter_map(|name| step[name].as_array()).flatten();
    step["type"] == "ByteLevel" || nested_steps.any(has_byte_level_step)
}

/// The tokenizer library matches such a token by its UTF-8 bytes.
fn find_token_outside_byte_alphabet(definition: &Value) -> Option<&str> {
    if !has_byte_level_step(&definition["pre_tokenizer"]) && !has_byte_level_step(&definition["normalizer"]) {
        return None;
    }
    let added_tokens = definition["added_tokens"].as_array().into_iter().flatten();
    let added_texts = BTreeSet::from_iter(added_tokens.filter_map(get_token_text));
    let is_in_alphabet = |character| matches!(character, '!'..='~' | '\u{a1}'..='\u{ac}' | '\u{ae}'..='\u{143}');
    let mut texts = list_entries(&definition["model"]["vocab"]).map(|(text, _)| text.as_str());
    texts.find(|text| !text.chars().all(is_in_alphabet) && !added_texts.contains(text))
}

fn get_token_text(token: &Value) -> Option<&str> {
    token.as_str().or(token["content"].as_str())
}

fn list_entries(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}

fn read_optional_text(path: &Path) -> Result<Option<String>, DataError> {
    path.exists().then(|| read_text_file(path).with_path(path)).transpose()
}

fn read_optional_object(path: &Path) -> Result<Value, DataError> {
    parse_object(path, read_optional_text(path)?.as_deref().unwrap_or("{}"))
}

fn parse_object(path: &Path, text: &str) -> Result<Value, DataError> {
    let object = serde_json::from_str::<Map<String, Value>>(text);
    let mut object = Value::Object(object.map_err(|error| DataError::from_invalid_file(path, error))?);
    object.sort_all_objects();
    Ok(object)
}
