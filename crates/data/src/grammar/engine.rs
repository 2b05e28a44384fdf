//! Runs llguidance in the calling thread, without limits on time, memory or stack.

use std::collections::HashMap;
use std::sync::Arc;

use llguidance::toktrie::{ApproximateTokEnv, TokEnv, TokRxInfo, TokTrie};
use llguidance::{Matcher, ParserFactory};
use serde::{Deserialize, Serialize};

use super::schema::{SchemaRule, adapt_source};
use super::validation::SchemaValidator;
use super::{GrammarError, GrammarVocabulary, TokenMask, convert_error};

/// A mask with at most this many tokens probably spells out fixed text.
const MAX_FORCED_TOKEN_COUNT: usize = 24;
/// Replaces llguidance's limits on the work of an answer, which long strings and wide objects exceed.
const UNREACHABLE_LIMIT: usize = 1 << 40;

/// A tokenizer's vocabulary as a trie.
pub(super) struct IndexedVocabulary {
    factory: ParserFactory,
    token_count: usize,
    stop_tokens: Vec<u32>,
}

impl IndexedVocabulary {
    /// The parser gets an end-of-sequence token of its own, because a tokenizer can have none or several.
    pub(super) fn new(
        GrammarVocabulary { token_bytes, stop_tokens }: &GrammarVocabulary,
    ) -> Result<Self, GrammarError> {
        let (token_count, end_token) = (token_bytes.len(), [&[TokTrie::SPECIAL_TOKEN_MARKER], &b"<end>"[..]].concat());
        let words = Vec::from_iter(token_bytes.iter().cloned().chain([end_token]));
        let trie = TokTrie::from(&TokRxInfo::new(words.len() as u32, token_count as u32), &words);
        let environment: TokEnv = Arc::new(ApproximateTokEnv::new(trie));
        let mut factory = ParserFactory::new_simple(&environment).map_err(convert_error)?;
        let limits = factory.quiet().limits_mut();
        [limits.max_lexer_states, limits.max_items_in_row, limits.step_max_items] = [UNREACHABLE_LIMIT; 3];
        (limits.step_lexer_fuel, limits.verbose_errors) = (UNREACHABLE_LIMIT as u64, false);
        Ok(Self { factory, token_count, stop_tokens: stop_tokens.clone() })
    }

    fn compute_mask(&self, matcher: &mut Matcher) -> Result<Option<TokenMask>, GrammarError> {
        if matcher.is_stopped() && !matcher.is_error() {
            return Ok(None);
        }
        let Self { factory, token_count, stop_tokens } = self;
        let mut allowed = matcher.compute_mask_or_eos().map_err(convert_error)?;
        let can_stop = allowed.is_allowed(*token_count as u32);
        allowed.disallow_token(*token_count as u32);
        let candidates = if allowed.num_set() <= MAX_FORCED_TOKEN_COUNT { allowed.to_list() } else { Vec::new() };
        let likely_token = candidates.into_iter().max_by_key(|token| factory.tok_env().tok_trie().token_len(*token));
        stop_tokens
            .iter()
            .filter(|token| (**token as usize) < *token_count)
            .for_each(|token| allowed.set(*token as usize, can_stop));
        if allowed.is_zero() {
            return Err(convert_error("no token of the model's vocabulary can continue the answer"));
        }
        let bytes = allowed.as_slice().iter().flat_map(|word| word.to_le_bytes());
        Ok(Some(TokenMask { bytes: bytes.take(token_count.div_ceil(8)).collect(), likely_token }))
    }
}

/// The arguments of a method of [`super::Grammar`]. It depends on no earlier query, so any process can answer it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Query {
    Mask { answer_id: u64, tokens: Vec<u32>, draft_tokens: Vec<u32> },
    Validation { rule_name: String, text: String },
}

pub(super) struct CompiledGrammar {
    /// By the name of a rule with a strict schema.
    validators: HashMap<String, SchemaValidator>,
    vocabulary: Arc<IndexedVocabulary>,
    /// Its clones share the lexer's cache.
    initial_matcher: Matcher,
    /// By answer, a matcher and the number of tokens that it has consumed.
    answer_matchers: HashMap<u64, (Matcher, usize)>,
}

impl CompiledGrammar {
    pub(super) fn compile(vocabulary: Arc<IndexedVocabulary>, source: &str) -> Result<Self, GrammarError> {
        let grammar = adapt_source(source)?;
        let create_parser = || vocabulary.factory.create_parser(grammar);
        let parser = llguidance::panic_utils::catch_unwind(std::panic::AssertUnwindSafe(create_parser));
        let initial_matcher = Matcher::new(Ok(parser.map_err(convert_error)?));
        vocabulary.compute_mask(&mut initial_matcher.clone())?;
        let mut validators = HashMap::new();
        for rule in source.lines().filter_map(SchemaRule::parse_line).filter(SchemaRule::is_strict) {
            validators.insert(rule.name.to_owned(), SchemaValidator::new(rule.schema)?);
        }
        Ok(Self { validators, vocabulary, initial_matcher, answer_matchers: HashMap::new() })
    }

    /// Only [`Query::Mask`] can return a mask.
    pub(super) fn run_query(&mut self, query: &Query) -> Result<Option<TokenMask>, GrammarError> {
        match query {
            Query::Mask { answer_id, tokens, draft_tokens } => self.compute_mask(*answer_id, tokens, draft_tokens),
            Query::Validation { rule_name, text } => {
                let describe_absence = || convert_error(format!("the rule {rule_name} has no strict schema"));
                self.validators.get(rule_name).ok_or_else(describe_absence)?.validate_text(text).map(|()| None)
            }
        }
    }

    fn compute_mask(
        &mut self,
        answer_id: u64,
        tokens: &[u32],
        draft_tokens: &[u32],
    ) -> Result<Option<TokenMask>, GrammarError> {
        let (matcher, consumed_count) =
            self.answer_matchers.entry(answer_id).or_insert_with(|| (self.initial_matcher.clone(), 0));
        let new_tokens = tokens.get(*consumed_count..).ok_or_else(|| convert_error("the answer has lost tokens"))?;
        *consumed_count = tokens.len();
        consume_tokens(matcher, new_tokens)?;
        if draft_tokens.is_empty() {
            return self.vocabulary.compute_mask(matcher);
        }
        let mut draft_matcher = matcher.clone();
        consume_tokens(&mut draft_matcher, draft_tokens)?;
        self.vocabulary.compute_mask(&mut draft_matcher)
    }
}

fn consume_tokens(matcher: &mut Matcher, tokens: &[u32]) -> Result<(), GrammarError> {
    if tokens.is_empty() { Ok(()) } else { matcher.consume_tokens(tokens).map_err(convert_error) }
}
