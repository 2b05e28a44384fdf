//! Restricts an answer to a grammar, one token at a time.
//!
//! No limit on a schema's size bounds what its grammar costs, so a customer's grammar runs in the child processes of
//! [`GrammarWorkers`] (`journal/grammar-workers.md`).

mod engine;
mod exact_json;
mod memory;
mod pattern;
mod pool;
mod schema;
mod validation;
mod vocabulary;
mod worker;

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::engine::{CompiledGrammar, IndexedVocabulary, Query};
pub use self::exact_json::parse_exact_json;
pub use self::memory::GrammarLimits;
pub use self::pool::GrammarWorkers;
use self::pool::PooledGrammar;
pub use self::schema::find_inexact_number;
pub(crate) use self::validation::SchemaValidator;
pub(crate) use self::vocabulary::GrammarVocabulary;
pub use self::worker::{GRAMMAR_WORKER_COMMAND, run_grammar_worker};
use crate::tokenizer::Tokenizer;

/// Why a grammar has no result.
#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
pub enum GrammarError {
    /// The grammar is invalid, unsupported or too complex, or the answer violates it.
    #[error("{0:.400}")]
    Rejected(String),
    /// The grammar is not the cause.
    #[error("no grammar worker is available: {0}")]
    Unavailable(String),
}

/// llguidance's later lines, and its position, refer to the Lark source, which a customer has not written.
fn convert_error(error: impl std::fmt::Display) -> GrammarError {
    let message = error.to_string();
    let line = message.lines().next().unwrap_or_default();
    let reason = line.split_once("): ").filter(|_| line.starts_with("at ")).map_or(line, |(_, reason)| reason);
    GrammarError::Rejected(reason.to_owned())
}

/// One bit for each token that may follow, starting with the least significant bit of the first byte.
#[derive(Clone, Serialize, Deserialize)]
pub struct TokenMask {
    pub bytes: Vec<u8>,
    /// The longest token, if the grammar leaves little choice.
    pub likely_token: Option<u32>,
}

/// Returns true once the caller no longer needs the result that it waits for.
pub type CancellationCheck<'a> = &'a dyn Fn() -> bool;

/// The grammar of one request's answers. Its methods block.
#[derive(Clone)]
pub struct Grammar {
    source: Arc<str>,
    location: GrammarLocation,
}

#[derive(Clone)]
enum GrammarLocation {
    Local(Arc<Mutex<CompiledGrammar>>),
    Pooled(Arc<PooledGrammar>),
}

impl PartialEq for Grammar {
    fn eq(&self, other: &Self) -> bool {
        self.source == other.source
    }
}

impl Grammar {
    /// Compiles a trusted `source` in this process, without limits. It is in llguidance's dialect of Lark, and each
    /// `%json` expression is the whole of a one-line rule.
    pub fn compile(tokenizer: &Tokenizer, source: &str) -> Result<Self, GrammarError> {
        let vocabulary = Arc::new(IndexedVocabulary::new(&*tokenizer.get_grammar_vocabulary()?)?);
        let grammar = CompiledGrammar::compile(vocabulary, source)?;
        Ok(Self { source: source.into(), location: GrammarLocation::Local(Arc::new(grammar.into())) })
    }

    /// Returns the tokens that may follow `tokens` and `draft_tokens`, which hold no stop token. They include the stop
    /// tokens if the text matches. `None` means that it matches and that nothing may follow.
    ///
    /// `tokens` must extend those of earlier calls with `answer_id`. A call with `draft_tokens` may fail merely because
    /// it would be slow, and its failure does not affect later calls.
    pub fn compute_mask(
        &self,
        answer_id: u64,
        tokens: &[u32],
        draft_tokens: &[u32],
        is_cancelled: CancellationCheck,
    ) -> Result<Option<TokenMask>, GrammarError> {
        let query = Query::Mask { answer_id, tokens: tokens.to_vec(), draft_tokens: draft_tokens.to_vec() };
        self.run_query(query, is_cancelled)
    }

    /// Checks `text` against the schema of the rule `rule_name`, with a validator that shares no code with the masks.
    pub fn validate_json(
        &self,
        rule_name: &str,
        text: &str,
        is_cancelled: CancellationCheck,
    ) -> Result<(), GrammarError> {
        self.run_query(Query::Validation { rule_name: rule_name.into(), text: text.into() }, is_cancelled).map(drop)
    }

    fn run_query(&self, query: Query, is_cancelled: CancellationCheck) -> Result<Option<TokenMask>, GrammarError> {
        match &self.location {
            GrammarLocation::Local(grammar) => grammar.lock().run_query(&query),
            GrammarLocation::Pooled(grammar) => grammar.run_query(query, is_cancelled),
        }
    }
}
