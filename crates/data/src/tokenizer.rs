//! Byte tokens and Hugging Face tokenizers behind one type.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tokenizers::decoders::Decoder;
use tokenizers::{DecodeOptions, EncodeOptions};

use crate::chat::{self, ChatMessage};
use crate::error::{DataError, WithPath};
use crate::grammar::{GrammarError, GrammarVocabulary};
use crate::manifest::DatasetManifest;
use crate::reader::starts_with_punctuation;
use crate::reply_end::ReplyEnd;
use crate::template_environment::RenderOptions;
use crate::tokenizer_files::{TokenizerFiles, read_tokenizer_files, resolve_tokenizer_path};
use crate::tokenizer_input::InputAdapter;
use crate::tool_call::is_call_tag;
use crate::unigram_scores::serialize_with_source_scores;
use crate::version_1::Rules;

/// The settings that Hugging Face stores beside `tokenizer.json`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenizerConfig {
    /// The beginning-of-sequence token.
    pub bos_token: Option<String>,
    /// The end-of-sequence token. It separates documents and ends answers.
    pub eos_token: Option<String>,
    /// Further tokens that end an answer, from `generation_config.json` or else `config.json`.
    pub stop_tokens: Vec<u32>,
    /// The Jinja chat template.
    pub chat_template: Option<String>,
    /// The template's other special tokens by name, such as `pad_token`. An empty map is left out of the encoding, so
    /// that manifests without this field keep their digest.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub special_tokens: BTreeMap<String, String>,
    /// Whether the text of a special token is encoded as ordinary text.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub split_special_tokens: bool,
}

/// Converts between text and tokens.
#[derive(Clone)]
pub struct Tokenizer {
    /// `None` selects byte tokens.
    model: Option<tokenizers::Tokenizer>,
    input_adapter: InputAdapter,
    config: TokenizerConfig,
    vocabulary_size: usize,
    render_options: RenderOptions,
    /// The tokens that [`Self::decode`] skips, in ascending order.
    special_tokens: Arc<[u32]>,
    reply_end: OnceLock<ReplyEnd>,
    grammar_vocabulary: Arc<OnceLock<Result<Arc<GrammarVocabulary>, GrammarError>>>,
}

impl Tokenizer {
    /// Creates the tokenizer whose tokens are the bytes of the text.
    pub fn for_bytes() -> Self {
        Self {
            model: None,
            input_adapter: InputAdapter::default(),
            config: TokenizerConfig::default(),
            vocabulary_size: 256,
            render_options: RenderOptions::default(),
            special_tokens: Arc::default(),
            reply_end: OnceLock::new(),
            grammar_vocabulary: Arc::default(),
        }
    }

    /// Loads a Hugging Face tokenizer from a `tokenizer.json` or its directory, with those of
    /// [`crate::TOKENIZER_SETTINGS_FILE_NAMES`] that the directory holds.
    pub fn load(path: &Path) -> Result<Self, DataError> {
        let path = resolve_tokenizer_path(path);
        let TokenizerFiles { definition, config, .. } = read_tokenizer_files(&path, Rules::Current)?;
        Self::parse_definition(&path, definition.as_bytes(), config, Rules::Current)
    }

    /// Refuses the `tokenizer.json` at `path` if it and the files beside it declare different tokens, or if they may
    /// select an unsupported class.
    pub fn check_settings(path: &Path) -> Result<(), DataError> {
        read_tokenizer_files(path, Rules::Current)?.check_settings(path)
    }

    /// Loads the tokenizer of the dataset in `directory`, and verifies its hash.
    pub fn load_from_dataset(directory: &Path, manifest: &DatasetManifest) -> Result<Self, DataError> {
        let Some((file, identity)) = manifest.get_tokenizer_file().zip(manifest.tokenizer.as_ref()) else {
            return Ok(Self::for_bytes());
        };
        file.verify(directory)?;
        let path = directory.join(file.name);
        Self::parse_definition(&path, &std::fs::read(&path).with_path(&path)?, identity.config.clone(), Rules::Current)
    }

    /// Parses the contents of a `tokenizer.json`. Errors name `path`.
    pub(crate) fn parse_definition(
        path: &Path,
        definition: &[u8],
        config: TokenizerConfig,
        rules: Rules,
    ) -> Result<Self, DataError> {
        let mut special_texts = Vec::new();
        let mut parse_model = || -> tokenizers::Result<_> {
            if rules < Rules::Version5 {
                return Ok((tokenizers::from_bytes(definition)?, InputAdapter::default()));
            }
            let mut parsed: serde_json::Value = serde_json::from_slice(definition)?;
            parsed.sort_all_objects();
            tokenizers::canonicalize_value(&mut parsed)?;
            for token in parsed.get_mut("added_tokens").and_then(|it| it.as_array_mut()).into_iter().flatten() {
                let text = token["content"].as_str().unwrap_or_default().to_owned();
                // The API finds calls in an answer's text. With `split_special_tokens`, the flag affects the encoding,
                // so `decode_tokens` ignores it instead.
                if token["special"] == true && !is_call_tag(&text) {
                    special_texts.push(text);
                } else if token["special"] == true && !config.split_special_tokens {
                    token["special"] = false.into();
                }
            }
            let input_adapter = InputAdapter::new(&mut parsed, config.split_special_tokens);
            Ok((tokenizers::from_json(&serialize_with_source_scores(parsed, definition)?)?, input_adapter))
        };
        let (model, input_adapter) =
            parse_model().map_err(|error| DataError::from_invalid_file(path, format!("invalid tokenizer: {error}")))?;
        let vocabulary_size = model.get_vocab(true).map(|(_, token)| token as usize + 1).max().unwrap_or(0);
        let special_tokens = special_texts.iter().filter_map(|text| model.token_to_id(text));
        let special_tokens = BTreeSet::from_iter(special_tokens).into_iter().collect();
        Ok(Self { model: Some(model), input_adapter, config, vocabulary_size, special_tokens, ..Self::for_bytes() })
    }

    /// Returns a copy that renders conversations with the Jinja `template`.
    pub fn with_chat_template(&self, template: &str) -> Self {
        let config = TokenizerConfig { chat_template: Some(template.to_owned()), ..self.config.clone() };
        Self { config, reply_end: OnceLock::new(), grammar_vocabulary: Arc::default(), ..self.clone() }
    }

    /// Fails unless the chat template can render a minimal conversation.
    pub fn check_chat_template(&self) -> Result<(), DataError> {
        let messages = ["system", "user"].map(|role| ChatMessage::from_text(role, "Hello"));
        // Some templates require a system message, and others refuse one.
        self.encode_chat(&messages).or_else(|_| self.encode_chat(&messages[1..])).map(drop)
    }

    pub(crate) fn with_render_options(self, render_options: RenderOptions) -> Self {
        Self { render_options, ..self }
    }

    /// Returns a digest of the tokens' names and IDs, without added tokens. `None` stands for byte tokens.
    pub fn compute_vocabulary_digest(&self) -> Option<[u8; 32]> {
        let vocabulary: BTreeMap<_, _> = self.model.as_ref()?.get_vocab(false).collect();
        let json = serde_json::to_vec(&vocabulary).expect("a vocabulary has only string keys");
        Some(blake3::derive_key("shapeshift vocabulary", &json))
    }

    pub(crate) fn get_grammar_vocabulary(&self) -> Result<Arc<GrammarVocabulary>, GrammarError> {
        self.grammar_vocabulary.get_or_init(|| GrammarVocabulary::new(self).map(Arc::new)).clone()
    }

    /// Returns whether each token is one byte.
    pub fn is_byte_tokenizer(&self) -> bool {
        self.model.is_none()
    }

    /// Returns a value that is greater than every token.
    pub fn get_vocabulary_size(&self) -> usize {
        self.vocabulary_size
    }

    /// Returns the special tokens and the chat template.
    pub fn get_config(&self) -> &TokenizerConfig {
        &self.config
    }

    /// Returns the end-of-sequence token, if the tokenizer has one.
    pub fn get_eos_token(&self) -> Option<u32> {
        self.model.as_ref()?.token_to_id(self.config.eos_token.as_ref()?)
    }

    /// Returns the tokens that end an answer. They include the one with which the chat template ends a reply.
    pub fn get_stop_tokens(&self) -> Vec<u32> {
        let mut tokens = self.config.stop_tokens.clone();
        for token in self.get_eos_token().into_iter().chain(self.get_reply_end().special_token) {
            if !tokens.contains(&token) {
                tokens.push(token);
            }
        }
        tokens
    }

    pub(crate) fn get_reply_end(&self) -> &ReplyEnd {
        self.reply_end.get_or_init(|| ReplyEnd::detect_from_template(self).unwrap_or_default())
    }

    /// Returns whether a model can end its reply in a chat, with a stop token or with the stop string.
    pub fn can_end_reply(&self) -> bool {
        self.get_chat_stop_string().is_some() || !self.get_stop_tokens().is_empty()
    }

    /// Returns the special tokens that neither end an answer nor appear in its text, in ascending order.
    pub fn list_hidden_tokens(&self) -> Vec<u32> {
        let stop_tokens = self.get_stop_tokens();
        self.special_tokens.iter().copied().filter(|token| !stop_tokens.contains(token)).collect()
    }

    /// Encodes a prompt or the start of a document, with the special tokens that the tokenizer adds.
    pub fn encode(&self, text: &str) -> Result<Vec<u32>, DataError> {
        self.encode_text(text, true)
    }

    pub(crate) fn encode_text(&self, text: &str, add_special_tokens: bool) -> Result<Vec<u32>, DataError> {
        let Some(model) = &self.model else { return Ok(text.bytes().map(u32::from).collect()) };
        // Some files configure truncation or padding, which would silently change documents and prompts.
        let options = EncodeOptions::default()
            .with_add_special_tokens(add_special_tokens)
            .with_encode_special_tokens(self.config.split_special_tokens)
            .without_truncation()
            .without_padding();
        let text = self.input_adapter.adapt_text(model.get_normalizers(), text);
        let encodings = text
            .and_then(|text| model.encode(&*text, &options).wait())
            .map_err(|error| DataError::Tokenizer(error.to_string()))?;
        Ok(encodings.iter().flat_map(|encoding| encoding.ids()).copied().collect())
    }

    /// Encodes a later part of a document, without the space that some tokenizers put before a text.
    pub(crate) fn encode_continuation(&self, text: &str) -> Result<Vec<u32>, DataError> {
        // The context receives that space, and is chosen not to merge with the first token of `text`.
        let contexts: &[&str] = match self.render_options.rules {
            _ if text.starts_with(char::is_whitespace) => &["a"],
            Rules::Current | Rules::Version5 if starts_with_punctuation(text) => &["a", "\n"],
            _ => &["\n"],
        };
        for context in contexts {
            let tokens = self.encode_text(&format!("{context}{text}"), false)?;
            if let Some(tokens) = tokens.strip_prefix(self.encode_text(context, false)?.as_slice()) {
                return Ok(tokens.to_vec());
            }
        }
        self.encode_text(text, false)
    }

    /// Like [`Self::encode_continuation`], for the text after `previous_character`. Omits an unknown token that only
    /// continues that character's.
    pub(crate) fn encode_after_cut(&self, previous_character: char, text: &str) -> Result<Vec<u32>, DataError> {
        let mut tokens = self.encode_continuation(text)?;
        let context = self.encode_text(&previous_character.to_string(), false).unwrap_or_default();
        if let Some((first_token, remainder)) = tokens.split_first()
            && context.last() == Some(first_token)
            && self.encode_text(&format!("{previous_character}{text}"), false)? == [&context, remainder].concat()
        {
            tokens.remove(0);
        }
        Ok(tokens)
    }

    /// Returns the special tokens that [`Self::encode`] adds before and after a text.
    pub(crate) fn get_enclosing_tokens(&self) -> [Vec<u32>; 2] {
        let Some(model) = &self.model else { return Default::default() };
        let template = model.get_post_processor().single();
        [&template.prefix, &template.suffix].map(|tokens| tokens.iter().map(|(token, _)| token.id()).collect())
    }

    /// Encodes a conversation, followed by the start of the assistant's reply.
    pub fn encode_chat(&self, messages: &[ChatMessage]) -> Result<Vec<u32>, DataError> {
        self.encode_rendered_chat(&self.render_chat(messages, None, true)?)
    }

    pub(crate) fn render_chat(
        &self,
        messages: &[ChatMessage],
        tools: Option<&[serde_json::Value]>,
        add_generation_prompt: bool,
    ) -> Result<String, DataError> {
        chat::render_chat(&self.config, messages, tools, add_generation_prompt, self.render_options)
    }

    pub(crate) fn encode_rendered_chat(&self, text: &str) -> Result<Vec<u32>, DataError> {
        // A template writes its own special tokens.
        self.encode_text(text, self.config.chat_template.is_none())
    }

    /// Returns the string that ends the assistant's reply, for a tokenizer without a chat template.
    pub fn get_chat_stop_string(&self) -> Option<&'static str> {
        self.config.chat_template.is_none().then_some(chat::PLAIN_STOP_STRING)
    }

    /// Returns the bytes that one token stands for, which need not be valid UTF-8.
    pub fn get_token_bytes(&self, token: u32) -> Vec<u8> {
        let Some(model) = &self.model else { return u8::try_from(token).into_iter().collect() };
        let name = model.id_to_token(token).unwrap_or_default();
        let decoded = if model.get_decoder().is_some_and(is_byte_level_decoder) {
            name.chars().map(decode_byte_level_character).collect()
        } else {
            let fallback_byte = name.strip_prefix("<0x").and_then(|rest| hex::decode(rest.strip_suffix('>')?).ok());
            fallback_byte.or_else(|| Some(name.replace('\u{2581}', " ").into_bytes()))
        };
        decoded.unwrap_or(name.into_bytes())
    }

    /// Decodes `tokens` without special tokens. Invalid UTF-8 becomes U+FFFD, and unknown tokens are skipped.
    pub fn decode(&self, tokens: &[u32]) -> Result<String, DataError> {
        self.decode_tokens(tokens, false)
    }

    /// Returns the text of `token` if it is special, which means that [`Self::decode`] skips it.
    pub fn get_special_token_text(&self, token: u32) -> Result<Option<String>, DataError> {
        let text = self.decode_tokens(&[token], true)?;
        Ok((text != self.decode(&[token])?).then_some(text))
    }

    pub(crate) fn decode_tokens(&self, tokens: &[u32], includes_special_tokens: bool) -> Result<String, DataError> {
        match &self.model {
            Some(_) if self.config.split_special_tokens && !includes_special_tokens => {
                let is_text = |token: &u32| self.special_tokens.binary_search(token).is_err();
                self.decode_tokens(&Vec::from_iter(tokens.iter().copied().filter(is_text)), true)
            }
            Some(model) => model
                .decode(tokens, &DecodeOptions::default().with_skip_special_tokens(!includes_special_tokens))
                .map_err(|error| DataError::Tokenizer(error.to_string())),
            None => {
                let bytes: Vec<u8> = tokens.iter().filter_map(|&token| token.try_into().ok()).collect();
                Ok(String::from_utf8_lossy(&bytes).into_owned())
            }
        }
    }
}

fn is_byte_level_decoder(decoder: &Decoder) -> bool {
    match decoder {
        Decoder::Sequence(steps) => steps.iter().any(is_byte_level_decoder),
        decoder => matches!(decoder, Decoder::ByteLevel(_)),
    }
}

/// Inverts byte-level BPE's alphabet, which keeps printable bytes and numbers the others from U+0100.
fn decode_byte_level_character(character: char) -> Option<u8> {
    let mut unprintable_bytes = (0..=0x20).chain(0x7f..=0xa0).chain([0xad]);
    u8::try_from(character).ok().or_else(|| unprintable_bytes.nth(character as usize - 0x100))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_level_alphabet_maps_back_to_bytes() {
        let decode_name = |name: &str| name.chars().map(decode_byte_level_character).collect::<Option<Vec<u8>>>();
        assert_eq!(decode_name("ĠaĊæĹ¥Ń"), Some(b" a\n\xe6\x97\xa5\xad".to_vec()));
        assert_eq!(decode_name("日"), None);
    }
}
