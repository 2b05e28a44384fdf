//! Draft trees that take too long for the event loop: those of a draft model, and those under a grammar.
//!
//! Only stage 0 has the tokenizer, and only the last stage samples. Under a grammar, a job therefore computes one mask
//! for each node, and the masks go directly to the last stage (`journal/tools-and-json.md`). Each call of a grammar can
//! take seconds, so the event loop makes none. A first job computes the root's mask, or finds that the answer is complete.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use shapeshift_data::{Grammar, GrammarError, TokenMask};
use shapeshift_model::answer_options::is_allowed_token;

use super::draft_model::DraftSequence;
use super::drafter::{DraftFilter, DraftLimits, DraftTree, Predictor, create_ngram_predictor};
use crate::context::Context;
use crate::inference::{GenerationRequest, ServingResponse};
use crate::io::{JobLane, JobPriority, RoleOutput};

/// A mask has a bit for each token of the vocabulary, and takes up to milliseconds to compute.
pub(super) const MAX_MASKED_DRAFT_COUNT: usize = 11;
/// The estimated probability that the model spells fixed text with its longest token.
const LIKELY_TOKEN_PROBABILITY: f32 = 0.7;

/// The draft jobs of one answer. At most one runs at a time.
#[derive(Default)]
pub(super) struct DraftJobs {
    pub grammar: Option<Grammar>,
    /// The tokens that may follow the generated ones.
    root_mask: Option<TokenMask>,
    has_stop_token: bool,
    /// The latest tokens, until it is known whether they complete the grammar.
    pub withheld_response: Option<ServingResponse>,
    /// Dropping it cancels a queued job, and ends a job's wait for a grammar worker.
    job_owner: Arc<()>,
    is_running: bool,
    /// It stays valid through failovers, until the answer has further tokens.
    pub prepared: Option<PreparedTree>,
    /// The running job holds it.
    draft_sequence: Option<DraftSequence>,
}

pub(super) struct PreparedTree {
    pub tree: DraftTree,
    /// One for each node under a grammar.
    masks: Option<Vec<Bytes>>,
}

pub(crate) struct DraftOutput {
    pub(super) request_id: u64,
    sequence_length: usize,
    draft_sequence: Option<DraftSequence>,
    result: DraftResult,
}

enum DraftResult {
    RootMask(Result<Option<TokenMask>, GrammarError>),
    Tree(PreparedTree),
}

impl RoleOutput for DraftOutput {}

/// A grammar after the generated tokens of one answer.
struct AnswerGrammar {
    grammar: Grammar,
    request_id: u64,
    tokens: Vec<u32>,
    stop_tokens: Vec<u32>,
    job_owner: Weak<()>,
}

impl AnswerGrammar {
    fn compute_mask(&self, draft_tokens: &[u32]) -> Result<Option<TokenMask>, GrammarError> {
        self.grammar.compute_mask(self.request_id, &self.tokens, draft_tokens, &|| self.job_owner.strong_count() == 0)
    }
}

/// The draft tokens up to each node of a tree, and the mask after them.
struct NodeMasks<'a> {
    grammar: &'a AnswerGrammar,
    nodes: Vec<(Vec<u32>, TokenMask)>,
    /// A draft that exceeds the grammar's limits ends the tree, and does not fail the answer.
    has_failed: bool,
}

impl DraftFilter for NodeMasks<'_> {
    fn adjust_predictions(&self, node: usize, predictions: &mut Vec<(u32, f32)>) {
        let mask = &self.nodes[node].1;
        predictions.retain(|(token, _)| is_allowed_token(&mask.bytes, *token) && Some(*token) != mask.likely_token);
        predictions.extend(mask.likely_token.map(|token| (token, LIKELY_TOKEN_PROBABILITY)));
    }

    /// No token is sampled after one that ends the answer, so such a draft would be a wasted row.
    fn add_node(&mut self, parent: usize, token: u32) -> bool {
        if self.has_failed || self.grammar.stop_tokens.contains(&token) {
            return false;
        }
        let path = [&self.nodes[parent].0[..], &[token]].concat();
        let mask = self.grammar.compute_mask(&path).inspect_err(|_| self.has_failed = true);
        mask.ok().flatten().map(|mask| self.nodes.push((path, mask))).is_some()
    }
}

impl DraftJobs {
    pub fn new(grammar: Option<Grammar>) -> Self {
        Self { grammar, ..Self::default() }
    }

    /// Starts to compute the tree that continues `sequence`, unless it is prepared, a job runs, or it needs none.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        (request_id, request): (u64, &GenerationRequest),
        sequence: &[u32],
        mut limits: DraftLimits,
        may_use_model: bool,
    ) {
        // The first token does not wait for the draft model to read the prompt.
        let delays_first_token = self.grammar.is_some() && sequence.len() == request.prompt.len();
        let model =
            request.draft_model.as_ref().filter(|_| may_use_model && !delays_first_token && limits.token_count > 0);
        self.draft_sequence.take_if(|_| model.is_none());
        let needs_job = self.grammar.is_some() || (model.is_some() && limits.depth > 0);
        if self.is_running || self.prepared.is_some() || !needs_job {
            return;
        }
        self.is_running = true;
        let grammar = self.grammar.clone().map(|grammar| AnswerGrammar {
            grammar,
            request_id,
            tokens: sequence[request.prompt.len()..].to_vec(),
            stop_tokens: request.stop_tokens.clone(),
            job_owner: Arc::downgrade(&self.job_owner),
        });
        let root = match (grammar, self.root_mask.clone()) {
            (Some(grammar), None) => {
                let (sequence_length, draft_sequence) = (sequence.len(), self.draft_sequence.take());
                return context.submit_owned_task(
                    Some(&self.job_owner),
                    JobLane::Grammar,
                    JobPriority::CriticalPath,
                    move || {
                        let result = DraftResult::RootMask(grammar.compute_mask(&[]));
                        Box::new(DraftOutput { request_id, sequence_length, draft_sequence, result })
                    },
                );
            }
            (grammar, mask) => grammar.zip(mask),
        };
        if root.is_some() {
            limits.token_count = limits.token_count.min(MAX_MASKED_DRAFT_COUNT);
        }
        let vocabulary_size = context.ledger.get_config().model.vocabulary_size;
        let mut draft_sequence = model.map(|model| {
            self.draft_sequence.take().unwrap_or_else(|| DraftSequence::new(Arc::clone(model), vocabulary_size))
        });
        let (sequence, sampling, ngrams) = (sequence.to_vec(), request.sampling, Arc::clone(&request.ngrams));
        let lane = if model.is_some() { JobLane::Draft } else { JobLane::Grammar };
        context.submit_owned_task(Some(&self.job_owner), lane, JobPriority::CriticalPath, move || {
            let mut masks = None;
            let mut build_tree = |predict_tokens: &Predictor| {
                let last_token = sequence[sequence.len() - 1];
                let Some((grammar, mask)) = &root else {
                    return DraftTree::build_filtered(last_token, limits, predict_tokens, &mut ());
                };
                let mut filter = NodeMasks { grammar, nodes: vec![(Vec::new(), mask.clone())], has_failed: false };
                let tree = DraftTree::build_filtered(last_token, limits, predict_tokens, &mut filter);
                masks = Some(filter.nodes.into_iter().map(|(_, mask)| Bytes::from(mask.bytes)).collect());
                tree
            };
            let tree = (draft_sequence.as_mut())
                .and_then(|it| it.search_tree(&sequence, &sampling, limits.depth, &mut build_tree).ok())
                .unwrap_or_else(|| build_tree(&create_ngram_predictor(&sequence, &sampling, &ngrams)));
            let result = DraftResult::Tree(PreparedTree { tree, masks });
            Box::new(DraftOutput { request_id, sequence_length: sequence.len(), draft_sequence, result })
        });
    }

    /// Cancels the job of an answer that has ended.
    pub fn cancel_job(&mut self) {
        self.job_owner = Arc::default();
    }

    /// Keeps the result of `output` if it continues the answer's present `sequence_length` tokens. Returns whether
    /// those complete the grammar.
    pub fn finish_job(&mut self, output: DraftOutput, sequence_length: usize) -> Result<bool, GrammarError> {
        (self.is_running, self.draft_sequence) = (false, output.draft_sequence);
        match output.result {
            _ if output.sequence_length != sequence_length => {}
            DraftResult::Tree(tree) => self.prepared = Some(tree),
            DraftResult::RootMask(mask) => {
                self.root_mask = mask?;
                return Ok(self.root_mask.is_none());
            }
        }
        Ok(false)
    }

    /// Whether the generated tokens may have completed the grammar.
    pub fn awaits_root_mask(&self) -> bool {
        self.grammar.is_some() && self.root_mask.is_none() && !self.has_stop_token
    }

    /// Whether the next chunk has to wait for a job.
    pub fn delays_chunk(&self, has_generated_tokens: bool) -> bool {
        self.prepared.is_none() && (self.grammar.is_some() || (self.is_running && has_generated_tokens))
    }

    pub fn get_masks(&self) -> Option<&[Bytes]> {
        self.prepared.as_ref()?.masks.as_deref()
    }

    /// Discards the tree and the mask that a generated token has outdated.
    pub fn accept_token(&mut self, is_stop_token: bool) {
        (self.prepared, self.root_mask, self.has_stop_token) = (None, None, is_stop_token);
    }
}
