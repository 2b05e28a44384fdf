//! Inference requests to a node of stage 0 and its responses.

mod ngram;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_data::Grammar;
use shapeshift_model::ModelConfig;
pub use shapeshift_model::answer_options::{AnswerOptions, MAX_TOP_COUNT};
pub use shapeshift_model::sampler::{SampledToken, Sampling, compute_log_probability};

pub(crate) use self::ngram::Candidates;
pub use self::ngram::NgramModel;
use crate::ledger::MemberId;
use crate::ledger::checkpoints::UnknownModel;
use crate::metering::{Idempotency, KeyHash, LaterChoice, MeteringError};
use crate::version::Position;

/// A request. The caller numbers its requests from zero, and never reuses a number within a process.
#[allow(clippy::large_enum_variant, reason = "a request is moved only once")]
pub enum ServingRequest {
    /// Scores fixed inputs, at a node of any stage. Answered by one `Scores` or `Failed`.
    Probe,
    /// Answered by one `Scores` or `Failed`.
    Score(ScoringRequest),
    /// Answered by `Tokens` until one is final, or until `Failed`. The caller must then send `Finish`.
    Generate(GenerationRequest),
    /// One `Generate` for each element, numbered consecutively from this request's number. They have one payer, and
    /// get their slots and funds together or not at all.
    GenerateChoices(Vec<GenerationRequest>),
    /// Holds a slot for an answer that the caller has from another request. Answered by `Settled` or `Failed`. The
    /// caller must then send `Finish`.
    Replay { key_hash: KeyHash },
    /// Ends the computation of the answer with the same number, whose `Finish` is still to come.
    Stop,
    /// Ends the request with the same number, at any time. `delivered_tokens` is the number of generated tokens that
    /// were written to the client; zero makes the request free. Answered by `Settled` or `Failed`.
    Finish { delivered_tokens: usize },
    /// Replaces the `Finish` of a `Generate` whose client has received the whole answer.
    Complete { delivered_tokens: usize },
    /// Replaces the `Finish` of a `Generate` whose client has received an error. It is free and is not unpaid work.
    Abort,
    /// A read barrier. Answered by `Failed`, or by `Settled` once this gateway's ledger holds every entry that was
    /// committed before the request, and the charges of the requests with lower numbers that have finished. `Progress`
    /// reports a commit that had no room for all of those.
    Synchronize,
}

/// A response to the request with the same number.
#[derive(Clone, Debug, PartialEq)]
pub enum ServingResponse {
    Scores(Scores),
    /// The next tokens of an answer. `position` is the same in all of its responses.
    Tokens {
        position: Position,
        tokens: Vec<SampledToken>,
        is_final: bool,
        details: TokenDetails,
    },
    /// An answer has had no token for half a second, but its prompt, or those that are queued before it, are advancing.
    Progress,
    /// The ledger has committed the charge or the barrier, if there is one.
    Settled,
    /// The request has ended, free of charge.
    Failed(ServingError),
}

/// What accompanies the tokens of a response.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TokenDetails {
    /// With an answer's first tokens: each prompt token after the first, followed by its most probable alternatives.
    pub prompt_scores: Vec<Vec<SampledToken>>,
    /// The most probable alternatives to each generated token.
    pub alternatives: Vec<Vec<SampledToken>>,
    /// The prompt tokens that a prefix cache has supplied.
    pub cached_token_count: usize,
    /// Whether the last token ends the answer because its grammar allows no other after it.
    pub completes_grammar: bool,
    /// The published checkpoint that answers.
    pub checkpoint: Option<Position>,
    /// `None` if the answer is not metered.
    pub charge_template: Option<ChargeTemplate>,
}

/// Lets the thread that writes an answer to its client record the charge without waiting for the event loop.
#[derive(Clone, Debug, PartialEq)]
pub struct ChargeTemplate {
    pub(crate) incarnation: u64,
    pub(crate) request_id: u64,
    pub(crate) route: Vec<MemberId>,
    pub(crate) cached_tokens: u64,
    /// An answer of this length has not stopped by itself.
    pub(crate) max_token_count: u64,
}

/// Asks for the probability of known continuations under the newest saved version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScoringRequest {
    /// Sequences of `sequence_length` tokens each, concatenated.
    pub inputs: Vec<u32>,
    /// The token that follows each input token.
    pub targets: Vec<u32>,
    pub sequence_length: usize,
    /// The weight and the sequence count of each dataset, in the order of `inputs`. Unless it is empty, the ledger records
    /// the result as the run's validation loss.
    pub validation_parts: Vec<(u32, usize)>,
}

impl ScoringRequest {
    /// Returns the fixed inputs of `shapeshift probe`.
    pub(crate) fn create_probe(model: &ModelConfig) -> Self {
        const TEXT: &[u8] =
            b"A pipeline divides a model into stages, and each stage passes its activations to the next. ";
        const SEQUENCE_COUNT: usize = 2;
        let sequence_length = model.sequence_length.min(32);
        let get_token = |index: usize| (usize::from(TEXT[index % TEXT.len()]) % model.vocabulary_size) as u32;
        let get_tokens = |start: usize| (start..start + SEQUENCE_COUNT * sequence_length).map(get_token).collect();
        Self { inputs: get_tokens(0), targets: get_tokens(1), sequence_length, validation_parts: Vec::new() }
    }

    /// Makes every target a valid token, and returns the indices of those that were not ignored.
    pub(crate) fn replace_ignored_targets(&mut self) -> Result<Vec<usize>, ServingError> {
        let is_ignored = |target: u32| target == shapeshift_model::IGNORED_TARGET;
        let indices = Vec::from_iter((0..self.targets.len()).filter(|index| !is_ignored(self.targets[*index])));
        self.targets.iter_mut().filter(|target| is_ignored(**target)).for_each(|target| *target = 0);
        if indices.is_empty() && !self.targets.is_empty() {
            return Err(ServingError::InvalidRequest(
                "no target of the sequences is part of an assistant's reply".into(),
            ));
        }
        Ok(indices)
    }
}

/// The result of a [`ScoringRequest`], computed from one saved version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scores {
    pub step: u64,
    pub epoch: u64,
    /// One value for each target that is not ignored.
    pub log_probabilities: Vec<f32>,
}

impl Scores {
    /// Returns the mean loss in nats per token.
    pub fn compute_loss(&self) -> f64 {
        compute_mean_loss(&self.log_probabilities)
    }
}

pub(crate) fn compute_mean_loss(log_probabilities: &[f32]) -> f64 {
    -log_probabilities.iter().copied().map(f64::from).sum::<f64>() / log_probabilities.len() as f64
}

/// Asks for a continuation of a prompt.
#[derive(Clone)]
pub struct GenerationRequest {
    /// The name of a published model. `None` selects the default one.
    pub model: Option<String>,
    /// The digests of the `ChatTemplate`s that equal the one with which the prompt was rendered, because the name may move.
    /// If it is empty, the prompt suits the template that `model` has at the admission.
    pub template_digests: Vec<[u8; 32]>,
    pub prompt: Vec<u32>,
    pub max_token_count: usize,
    /// Tokens that end the answer, of which they are part.
    pub stop_tokens: Vec<u32>,
    pub sampling: Sampling,
    pub options: AnswerOptions,
    /// Restricts the sampled tokens.
    pub grammar: Option<Grammar>,
    /// Lowers the run's `serving.max_draft_tokens`. The tokens do not depend on it.
    pub max_draft_tokens: Option<u8>,
    pub ngrams: Arc<NgramModel>,
    /// A whole model with the same tokenizer, in one stage. The tokens do not depend on it.
    pub draft_model: Option<Arc<shapeshift_model::StageWeights>>,
    /// Whether a metered answer may continue a prefix cache of its account, at that cache's version, and leave one.
    pub uses_prefix_cache: bool,
    /// `None` for a request of the node's own operator, which is not metered.
    pub payer: Option<Payer>,
}

/// Who pays for a request.
#[derive(Clone, Copy, Debug)]
pub struct Payer {
    pub key_hash: KeyHash,
    pub idempotency: Option<Idempotency>,
    pub later_choice: Option<LaterChoice>,
    /// The fingerprints that an earlier release derives for this choice and for the first one, if they differ.
    pub released_fingerprints: Option<[[u8; 8]; 2]>,
}

impl Payer {
    pub(crate) fn with_released_fingerprints(mut self) -> Self {
        if let Some([own, first]) = self.released_fingerprints {
            self.idempotency.iter_mut().for_each(|idempotency| idempotency.fingerprint = own);
            self.later_choice.iter_mut().for_each(|choice| choice.first_choice.fingerprint = first);
        }
        self
    }
}

/// How far a stream has come at one replica.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TracedStream {
    pub stream_number: u64,
    /// The chunks that the replica has received.
    pub chunk_count: u32,
    pub next_replica: Option<MemberId>,
}

/// Why a request was refused or abandoned.
#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
pub enum ServingError {
    #[error("only a node of stage 0 that has joined its run accepts inference requests")]
    NotGateway,
    #[error("{0}")]
    InvalidRequest(String),
    #[error(transparent)]
    Metering(#[from] MeteringError),
    #[error("the account has {request_count} requests in progress, which is its limit at the present load")]
    MemberLimit { request_count: usize },
    #[error("the gateway is at capacity with {request_count} requests in progress")]
    Overloaded { request_count: usize },
    #[error("stage {stage_index} has no available replica")]
    MissingStage { stage_index: usize },
    #[error("stage {stage_index} has one available operator, but a verified answer needs two")]
    UnverifiableStage { stage_index: usize },
    #[error("no replica of stage 0 answered the probe within {timeout:?}")]
    ProbeTimeout { timeout: Duration },
    #[error("the ledger pinned no saved version within {timeout:?}")]
    PinTimeout { timeout: Duration },
    #[error("the request made no progress for {timeout:?}: {cause}")]
    ProgressTimeout { timeout: Duration, cause: Failure },
    #[error("the ledger released the request's version and reservation because the gateway was unresponsive")]
    LeaseExpired,
    #[error(
        "the account's cancelled and repeated requests have used too many uncharged tokens; retry in {delay_seconds} s"
    )]
    UnpaidWork { delay_seconds: u64 },
    #[error("the model's chat template is in the manifest of dataset {dataset_digest}, which this gateway lacks")]
    MissingChatTemplate { dataset_digest: String },
    #[error("the request asks for {top_count} top log-probabilities, but the account's limit is {limit}")]
    TopCountLimit { top_count: u8, limit: u8 },
    #[error(transparent)]
    UnknownModel(#[from] UnknownModel),
    #[error(
        "before the answer began, the requested name moved to a model with another chat template or a shorter context"
    )]
    ModelChanged,
    #[error("the gateway is at capacity, and {queued_count} requests wait, which is serving.max_queued_requests")]
    QueueFull { queued_count: usize },
    #[error("the account has {queued_count} waiting requests, which is its share of serving.max_queued_requests")]
    MemberQueueLimit { queued_count: usize },
    #[error("{0}")]
    GrammarUnavailable(String),
    #[error("the account keeps sending more requests than the pipeline answers, and {waiting_count} of them wait")]
    MemberBacklog { waiting_count: usize },
}

/// Why a stream broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Failure {
    #[error("no replica of stage {stage_index} answered")]
    Unreachable { stage_index: usize },
    #[error("a replica of stage {stage_index} does not hold step {} of epoch {}", position.step, position.epoch)]
    MissingVersion { stage_index: usize, position: Position },
    #[error("a replica of stage {stage_index} no longer has the key-value cache")]
    MissingCache { stage_index: usize },
    #[error("a replica of stage {stage_index} has no room in its queue")]
    Overloaded { stage_index: usize },
    #[error("stage {stage_index} received a malformed chunk")]
    InvalidData { stage_index: usize },
    #[error("the pipeline returned no result")]
    Timeout,
    /// `suspects` are the member that computed the result and the one that sent its input, the likely cause first.
    #[error("a replica of stage {stage_index} computed malformed or non-finite values")]
    InvalidResult { stage_index: usize, suspects: [MemberId; 2] },
    #[error("replicas of stage {stage_index} computed different values, and no third operator confirmed either")]
    Disagreement { stage_index: usize, replicas: [MemberId; 2] },
    /// `replicas`, which may be one member twice, were to compute both lanes and have the same operator.
    #[error("no second operator of stage {stage_index} verified the result")]
    SingleOperator { stage_index: usize, replicas: [MemberId; 2] },
    #[error("other requests hold the cache memory of a replica of stage {stage_index}")]
    FullCache { stage_index: usize },
    /// See `Chunk::max_cache_percentage`.
    #[error("a replica of stage {stage_index} has less free cache memory than another")]
    UnbalancedCache { stage_index: usize },
    /// `suspects` are the replica whose attestation is the last invalid one, and its successor. One of them is the cause.
    #[error("the attestation of a replica of stage {stage_index} is malformed")]
    InvalidAttestation { stage_index: usize, suspects: [MemberId; 2] },
    /// The stream does not fit even alone, so it does not wait for other requests.
    #[error("a replica of stage {stage_index} has cache memory for only {max_token_count} tokens of one request")]
    InsufficientCache { stage_index: usize, max_token_count: usize },
}

impl Failure {
    /// Whether a stage can cause it by having too few holders of the stream's version.
    pub(crate) fn indicates_lost_version(self) -> bool {
        matches!(self, Self::MissingVersion { .. } | Self::SingleOperator { .. } | Self::Unreachable { .. })
    }
}
