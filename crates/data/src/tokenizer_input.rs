//! Adapts or refuses a text that the tokenizer library would encode differently from `transformers`.
//!
//! `transformers` normalizes with the tables of Unicode 9, so it never reorders, composes or decomposes a later
//! character. Such a character gets a [`SEPARATOR`] on each side, which a step after the normalization removes.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::Regex;
use serde_json::{Value, json};
use tokenizers::pipeline::{Normalize, Normalizer, normalize_all};

use crate::unigram_scores::find_rescored_piece;

/// Noncharacters, which every normalization form keeps and treats as a boundary.
const SEPARATOR: &str = "\u{fdd0}\u{fdef}\u{fdd7}\u{fde3}";

static RECENT_CHARACTER: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\P{Age=9.0}").expect("the pattern is valid"));
/// Excludes symbols such as emoji, which never combine and may be part of an added token.
static RECENT_COMBINING_CHARACTER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\P{Age=9.0}--\p{S}]").expect("the pattern is valid"));

#[derive(Clone, Default)]
pub(crate) struct InputAdapter {
    removes_separators: bool,
    /// See [`find_rescored_piece`].
    rescored_piece: Option<String>,
    /// Whether `rescored_piece` is matched as an added token before normalization.
    extracts_rescored_piece: bool,
}

/// Appends the removal of [`SEPARATOR`] to the last Unicode normalization in `normalizer`. Returns whether it has one.
fn append_separator_removal(normalizer: &mut Value) -> bool {
    if matches!(normalizer["type"].as_str(), Some("NFC" | "NFD" | "NFKC" | "NFKD")) {
        let removal = json!({"type": "Replace", "pattern": {"String": SEPARATOR}, "content": ""});
        *normalizer = json!({"type": "Sequence", "normalizers": [normalizer.take(), removal]});
        return true;
    }
    let steps = normalizer.get_mut("normalizers").and_then(Value::as_array_mut);
    steps.is_some_and(|steps| steps.iter_mut().rev().any(append_separator_removal))
}

impl InputAdapter {
    /// Creates the adapter for `definition`, and adds the step that removes its separators.
    pub(crate) fn new(definition: &mut Value, splits_special_tokens: bool) -> Self {
        let rescored_piece = find_rescored_piece(definition).map(str::to_owned);
        let mut added_tokens = definition["added_tokens"].as_array().into_iter().flatten();
        let is_added = added_tokens.any(|token| token["content"].as_str() == rescored_piece.as_deref());
        Self {
            removes_separators: definition.get_mut("normalizer").is_some_and(append_separator_removal),
            rescored_piece,
            extracts_rescored_piece: is_added && !splits_special_tokens,
        }
    }

    /// Returns the input for which a tokenizer with `normalizers` gives the tokens of `text` in `transformers`.
    pub(crate) fn adapt_text<'a>(&self, normalizers: &[Normalizer], text: &'a str) -> tokenizers::Result<Cow<'a, str>> {
        let refuse_text = |content: String| Err(format!("cannot encode {content} as transformers does").into());
        if let Some(piece) = &self.rescored_piece {
            let extracted_count = if self.extracts_rescored_piece { text.matches(piece).count() } else { 0 };
            if normalize_all(normalizers, text)?.matches(piece).count() > extracted_count {
                return refuse_text(format!("ordinary text that normalizes to the unknown token {piece:?}"));
            }
        }
        if !self.removes_separators || text.is_ascii() {
            return Ok(text.into());
        }
        if text.contains(SEPARATOR) {
            return refuse_text(format!("the noncharacters {SEPARATOR:?}"));
        }
        let is_decomposing =
            |step: &&Normalizer| matches!(step, Normalizer::NFD(_) | Normalizer::NFKC(_) | Normalizer::NFKD(_));
        for step in normalizers.iter().filter(is_decomposing) {
            for character in RECENT_CHARACTER.find_iter(text).map(|found| found.as_str()) {
                if step.normalize(character)? != character {
                    let code_point = character.escape_unicode();
                    return refuse_text(format!("{code_point}, whose decomposition is newer than Unicode 9,"));
                }
            }
        }
        Ok(RECENT_COMBINING_CHARACTER.replace_all(text, format!("{SEPARATOR}${{0}}{SEPARATOR}")))
    }
}
