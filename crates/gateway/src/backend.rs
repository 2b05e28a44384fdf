//! The interface between the HTTP layer and the cluster that generates tokens.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use serde::Serialize;
use shapeshift_data::{Grammar, Tokenizer};

/// The pending result of [`Backend::authenticate`].
pub type Authentication<'a> = BoxFuture<'a, Result<(), Refusal>>;

/// The pending result of [`Backend::get_account`].
pub type AccountLookup<'a> = BoxFuture<'a, Result<AccountStatus, Refusal>>;

/// The pending result of [`Backend::find_model`].
pub type ModelLookup<'a> = BoxFuture<'a, Result<ServedModel, Refusal>>;

/// A source of tokens. No method may block.
pub trait Backend: Send + Sync + 'static {
    /// Describes the served models, the default one first, or says why none can be served yet.
    fn list_models(&self) -> Result<Vec<ServedModel>, Refusal>;

    /// Returns the model that a request's `model` selects.
    fn find_model<'a>(&'a self, name: Option<&'a str>) -> ModelLookup<'a>;

    /// How long a request may wait for the backend, in total, without a [`GenerationEvent`].
    fn get_progress_timeout(&self) -> Duration;

    /// The part of the limits on connections and on buffered bodies that the memory allows, above 0 and at most 1.
    fn get_memory_fraction(&self) -> f64 {
        1.0
    }

    /// Checks that `api_key` exists. It is called before the request body is read.
    fn authenticate(&self, api_key: &str) -> Authentication<'_>;

    /// Returns the name that the API keys of one account share, if `api_key` is known.
    fn find_account_id(&self, api_key: &str) -> Option<String>;

    /// Returns the account of `api_key`.
    fn get_account(&self, api_key: &str, consistency: ReadConsistency) -> AccountLookup<'_>;

    /// Whether the answer for a request's first choice is stored or in progress.
    fn has_answer(&self, request_id: &[u8; 32], request_digest: &[u8; 32]) -> bool;

    /// Returns the model, as it was then, of an answer for `request_id` that is stored or in progress.
    fn find_answered_model(&self, request_id: &[u8; 32]) -> Option<Arc<ServedModel>>;

    /// Starts the choices of one HTTP request, which get their slots and funds together or not at all. Returns one
    /// source for each of `requests`, whose prompts are for `model`.
    fn start_generations(&self, requests: Vec<GenerationRequest>, model: Arc<ServedModel>) -> Vec<TokenSource>;

    /// Cancels the remaining work of an answer that is complete because a stop string has matched.
    fn stop_generation(&self, generation_id: u64);

    /// Ends a generation. It is called exactly once for each request of `start_generations`, after its last write to
    /// the client. The backend cancels any remaining work and settles the charge.
    fn finish_generation(&self, generation_id: u64, outcome: Outcome);
}

/// The tokens of one answer.
pub struct TokenSource {
    /// The request's limit, or that of an earlier attempt whose answer this is.
    pub max_token_count: usize,
    /// Carries tokens of one version until `max_token_count` tokens, a stop token or one that `is_last` were sent. An `Err`, or an earlier
    /// end, fails the request.
    pub events: BoxStream<'static, Result<GenerationEvent, Refusal>>,
}

/// An item of a [`TokenSource`].
#[derive(Clone)]
pub enum GenerationEvent {
    Token(Arc<GeneratedToken>),
    /// The next token is delayed by prompts that are advancing. It restarts [`Backend::get_progress_timeout`].
    Progress,
}

/// A model behind the API.
#[derive(Clone)]
pub struct ServedModel {
    /// The name that `/v1/models` lists.
    pub name: String,
    /// False for the default model, which follows training.
    pub is_published: bool,
    /// The limit on prompt tokens plus generated tokens.
    pub context_length: usize,
    /// The digests under which the ledger can name the chat template of `tokenizer`.
    pub template_digests: Vec<[u8; 32]>,
    /// The run's tokenizer, with the model's chat template.
    pub tokenizer: Arc<Tokenizer>,
}

/// What a read of the ledger guarantees. Each level includes the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadConsistency {
    /// It shows only committed changes.
    Local,
    /// It shows every change that was committed before the call.
    Current,
}

/// The body of `/v1/balance`.
#[derive(Default, Serialize)]
pub struct AccountStatus {
    pub balance: u64,
    /// The part of `balance` that requests in progress hold.
    pub reserved_amount: u64,
    pub charged_amount: u64,
    pub used_tokens: u64,
    /// The part of `used_tokens` that prefix caches have supplied.
    pub cached_tokens: u64,
    pub token_quota: Option<u64>,
    pub max_top_logprobs: u8,
}

/// The parameters that are off by default.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct GenerationOptions {
    /// Zero is no limit.
    pub top_k: u32,
    pub frequency_penalty: f32,
    pub presence_penalty: f32,
    /// The length of each token's `alternatives`.
    pub top_count: u8,
    /// Whether the first token carries `prompt_scores`.
    pub scores_prompt: bool,
}

/// A validated request. `prompt` is not empty, its tokens are in the tokenizer's vocabulary, and
/// `1 <= max_token_count <= context_length - prompt.len()` unless [`Backend::has_answer`] was true.
#[derive(Clone, PartialEq)]
pub struct GenerationRequest {
    /// Identifies this attempt within the process.
    pub generation_id: u64,
    /// The bearer token.
    pub api_key: String,
    /// The unit of charging: a hash of the API key and the `Idempotency-Key` header, or random without that header.
    pub request_id: [u8; 32],
    /// Whether the client sent `Idempotency-Key`, so that `request_id` can return.
    pub has_idempotency_key: bool,
    /// A hash of the endpoint and the body. A `request_id` that returns with another digest is a conflict.
    pub request_digest: [u8; 32],
    /// The `request_digest` of an earlier release, if it differs.
    pub released_digest: Option<[u8; 32]>,
    /// The request's `model`.
    pub model_name: Option<String>,
    /// The `ServedModel::template_digests` for which the prompt and the stop tokens were made.
    pub template_digests: Vec<[u8; 32]>,
    /// The prompt's tokens.
    pub prompt: Vec<u32>,
    /// The limit on generated tokens.
    pub max_token_count: usize,
    /// The softmax temperature, in `0..=2`. Zero selects greedy decoding.
    pub temperature: f32,
    /// The nucleus probability, in `0..=1`. The most likely token is always eligible.
    pub top_p: f32,
    pub options: GenerationOptions,
    /// Restricts the answer to JSON or to tool calls.
    pub grammar: Option<Grammar>,
    /// The sampling seed: the client's, or else derived from `request_id`, so that a retry samples the same tokens.
    pub seed: u64,
    /// Tokens that end the answer. The backend sends the stop token too.
    pub stop_tokens: Vec<u32>,
}

/// One token of an answer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct GeneratedToken {
    /// The token's index in the vocabulary.
    pub token: u32,
    /// The natural logarithm of its probability at temperature 1.
    pub log_probability: f32,
    /// The saved step of the version that produced it.
    pub step: u64,
    /// The epoch of that version.
    pub epoch: u64,
    /// The epoch in which the checkpoint of a published model was saved.
    pub checkpoint_epoch: Option<u64>,
    /// Whether the answer ends here. That is before `max_token_count` if the account's funds have run out.
    pub is_last: bool,
    /// Whether it ends here because the grammar allows no further token.
    pub completes_grammar: bool,
    /// The answer's prompt tokens that a prefix cache has supplied.
    pub cached_token_count: usize,
    /// The most probable tokens at this index, with their log-probabilities.
    pub alternatives: Vec<(u32, f32)>,
    /// One for each prompt token after the first.
    pub prompt_scores: Vec<ScoredToken>,
}

/// The model's prediction of one prompt token.
#[derive(Clone, Debug, PartialEq)]
pub struct ScoredToken {
    pub log_probability: f32,
    pub alternatives: Vec<(u32, f32)>,
}

/// How a generation ended. `token_count` counts the tokens that the gateway consumed, which is fewer than the backend
/// sent when a stop string matched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The whole answer was written to the client, and `token_count` is its `usage.completion_tokens`.
    Completed { token_count: usize },
    /// The client disconnected or stopped reading after `token_count` tokens were written to it.
    Cancelled { token_count: usize },
    /// The client received an error after `token_count` tokens were generated.
    Failed { token_count: usize },
}

/// Why the backend refused or abandoned a request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Status 401.
    #[error("the API key is unknown or revoked")]
    InvalidApiKey,
    /// Status 400.
    #[error("{0}")]
    InvalidRequest(String),
    /// Status 403: the account is not granted the requested top log-probabilities.
    #[error("{0}")]
    PermissionDenied(String),
    /// Status 404.
    #[error("{0}")]
    UnknownModel(String),
    /// Status 409: the `Idempotency-Key` belongs to another request, or allows no further answer.
    #[error("{0}")]
    IdempotencyConflict(String),
    /// Status 429, which a retry does not fix: the balance or quota is too low.
    #[error("{0}")]
    InsufficientQuota(String),
    /// Status 429 with `Retry-After`: this member has too many requests in progress.
    #[error("{0}")]
    RateLimited(String),
    /// Status 503 with `Retry-After`: the cluster is overloaded, or a stage or version is missing.
    #[error("{0}")]
    Unavailable(String),
}
