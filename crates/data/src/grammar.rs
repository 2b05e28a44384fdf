//! Restricts an answer to a grammar, one token at a time.

use std::sync::Arc;

use llguidance::api::TopLevelGrammar;
use llguidance::toktrie::{ApproximateTokEnv, TokEnv, TokRxInfo, TokTrie};
use llguidance::{Matcher, ParserFactory};

use crate::tokenizer::Tokenizer;

/// The lexer's states take about 2 kB each.
const MAX_LEXER_STATE_COUNT: usize = 20_000;
/// A mask with at most this many tokens probably spells out fixed text.
const MAX_FORCED_TOKEN_COUNT: usize = 24;

/// A grammar is invalid, unsupported or too complex.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0:.400}")]
pub struct GrammarError(String);

fn convert_error(error: impl std::fmt::Display) -> GrammarError {
    GrammarError(error.to_string().lines().next().unwrap_or_default().to_owned())
}

/// A tokenizer's vocabulary as a trie.
pub(crate) struct GrammarVocabulary {
    factory: ParserFactory,
    token_count: usize,
    stop_tokens: Vec<u32>,
}

impl GrammarVocabulary {
    /// The parser gets an end-of-sequence token of its own, because a tokenizer can have none or several.
    pub(crate) fn new(tokenizer: &Tokenizer) -> Result<Self, GrammarError> {
        let (token_count, stop_tokens) = (tokenizer.get_vocabulary_size(), tokenizer.get_stop_tokens());
        let get_bytes = |token| {
            let is_text = matches!(tokenizer.get_special_token_text(token), Ok(None)) && !stop_tokens.contains(&token);
            if is_text { tokenizer.get_token_bytes(token) } else { Vec::new() }
        };
        let end_token = [&[TokTrie::SPECIAL_TOKEN_MARKER], &b"<end>"[..]].concat();
        let words = Vec::from_iter((0..token_count as u32).map(get_bytes).chain([end_token]));
        let trie = TokTrie::from(&TokRxInfo::new(words.len() as u32, token_count as u32), &words);
        let environment: TokEnv = Arc::new(ApproximateTokEnv::new(trie));
        let mut factory = ParserFactory::new_simple(&environment).map_err(convert_error)?;
        let limits = factory.quiet().limits_mut();
        (limits.max_lexer_states, limits.verbose_errors) = (MAX_LEXER_STATE_COUNT, false);
        Ok(Self { factory, token_count, stop_tokens })
    }
}

/// One bit for each token that may follow, starting with the least significant bit of the first byte.
#[derive(Clone)]
pub struct TokenMask {
    pub bytes: Vec<u8>,
    /// The longest token, if the grammar leaves little choice.
    pub likely_token: Option<u32>,
}

/// A grammar after some tokens of an answer. Clones share the lexer's cache, and its errors.
#[derive(Clone)]
pub struct Grammar {
    source: Arc<str>,
    matcher: Arc<parking_lot::Mutex<Matcher>>,
    vocabulary: Arc<GrammarVocabulary>,
}

impl PartialEq for Grammar {
    fn eq(&self, other: &Self) -> bool {
        self.source == other.source
    }
}

impl Grammar {
    /// Compiles `source`, which is in llguidance's dialect of Lark. The first call for a tokenizer indexes its vocabulary.
    pub fn compile(tokenizer: &Tokenizer, source: &str) -> Result<Self, GrammarError> {
        let vocabulary = tokenizer.get_grammar_vocabulary()?;
        let create_parser = || vocabulary.factory.create_parser(TopLevelGrammar::from_lark(source.to_owned()));
        let parser = llguidance::panic_utils::catch_unwind(std::panic::AssertUnwindSafe(create_parser));
        let matcher = Arc::new(Matcher::new(Ok(parser.map_err(convert_error)?)).into());
        let grammar = Self { source: source.into(), matcher, vocabulary };
        grammar.compute_mask().map(|_| grammar)
    }

    fn with_matcher(&self, matcher: Matcher) -> Self {
        Self { matcher: Arc::new(matcher.into()), ..self.clone() }
    }

    /// Returns a copy whose errors do not affect this grammar.
    pub fn isolate_errors(&self) -> Self {
        self.with_matcher(self.matcher.lock().deep_clone())
    }

    /// Returns the grammar after `token`, which is no stop token.
    pub fn advance(&self, token: u32) -> Result<Self, GrammarError> {
        let mut matcher = self.matcher.lock().clone();
        matcher.consume_token(token).map_err(convert_error)?;
        Ok(self.with_matcher(matcher))
    }

    /// Whether the text so far matches, and nothing may follow it.
    pub fn is_complete(&self) -> bool {
        let matcher = self.matcher.lock();
        matcher.is_stopped() && !matcher.is_error()
    }

    /// Returns the tokens that may follow. They include the stop tokens if the text so far matches.
    pub fn compute_mask(&self) -> Result<TokenMask, GrammarError> {
        let GrammarVocabulary { factory, token_count, stop_tokens } = &*self.vocabulary;
        let mut allowed = self.matcher.lock().clone().compute_mask_or_eos().map_err(convert_error)?;
        let can_stop = allowed.is_allowed(*token_count as u32);
        allowed.disallow_token(*token_count as u32);
        let candidates = if allowed.num_set() <= MAX_FORCED_TOKEN_COUNT { allowed.to_list() } else { Vec::new() };
        let likely_token = candidates.into_iter().max_by_key(|token| factory.tok_env().tok_trie().token_len(*token));
        stop_tokens
            .iter()
            .filter(|token| (**token as usize) < *token_count)
            .for_each(|token| allowed.set(*token as usize, can_stop));
        if allowed.is_zero() {
            return Err(GrammarError("no token of the model's vocabulary can continue the answer".into()));
        }
        let bytes = allowed.as_slice().iter().flat_map(|word| word.to_le_bytes());
        Ok(TokenMask { bytes: bytes.take(token_count.div_ceil(8)).collect(), likely_token })
    }
}
