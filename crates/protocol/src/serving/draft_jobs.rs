//! Draft trees that take too long for the event loop: those of a draft model, and those under a grammar.
//!
//! Only stage 0 has the tokenizer, and only the last stage samples. Under a grammar, a job therefore computes one mask
//! for each node, and the masks go directly to the last stage (`journal/tools-and-json.md`).

use std::sync::Arc;

use bytes::Bytes;
use shapeshift_data::{Grammar, GrammarError, TokenMask};
use shapeshift_model::answer_options::is_allowed_token;

use super::draft_model::DraftSequence;
use super::drafter::{DraftFilter, DraftLimits, DraftTree, Predictor, create_ngram_predictor};
use crate::context::Context;
use crate::inference::GenerationRequest;
use crate::io::{JobLane, JobPriority, RoleOutput};

/// A mask has a bit for each token of the vocabulary, and takes up to milliseconds to compute.
pub(super) const MAX_MASKED_DRAFT_COUNT: usize = 11;
/// The estimated probability that the model spells fixed text with its longest token.
const LIKELY_TOKEN_PROBABILITY: f32 = 0.7;

/// The draft jobs of one answer. At most one runs at a time.
#[derive(Default)]
pub(super) struct DraftJobs {
    /// The answer's grammar after its generated tokens.
    pub grammar: Option<Grammar>,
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
    result: Result<PreparedTree, GrammarError>,
}

impl RoleOutput for DraftOutput {}

/// The grammar and the mask after each node of a tree.
struct NodeGrammars(Vec<(Grammar, TokenMask)>);

impl DraftFilter for NodeGrammars {
    fn adjust_predictions(&self, node: usize, predictions: &mut Vec<(u32, f32)>) {
        let mask = &self.0[node].1;
        predictions.retain(|(token, _)| is_allowed_token(&mask.bytes, *token) && Some(*token) != mask.likely_token);
        predictions.extend(mask.likely_token.map(|token| (token, LIKELY_TOKEN_PROBABILITY)));
    }

    /// No token is sampled after one that ends the answer, so such a draft would be a wasted row.
    fn add_node(&mut self, parent: usize, token: u32) -> bool {
        let grammar = self.0[parent].0.advance(token).ok().filter(|grammar| !grammar.is_complete());
        let node = grammar.and_then(|grammar| grammar.compute_mask().ok().map(|mask| (grammar, mask)));
        node.map(|node| self.0.push(node)).is_some()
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
        if self.is_running || self.prepared.is_some() || (model.is_none() && self.grammar.is_none()) {
            return;
        }
        self.is_running = true;
        if self.grammar.is_some() {
            limits.token_count = limits.token_count.min(MAX_MASKED_DRAFT_COUNT);
        }
        let vocabulary_size = context.ledger.get_config().model.vocabulary_size;
        let mut draft_sequence = model.map(|model| {
            self.draft_sequence.take().unwrap_or_else(|| DraftSequence::new(Arc::clone(model), vocabulary_size))
        });
        let (grammar, sequence, sampling, ngrams) =
            (self.grammar.clone(), sequence.to_vec(), request.sampling, Arc::clone(&request.ngrams));
        let lane = if model.is_some() { JobLane::Draft } else { JobLane::Inference };
        context.submit_task(lane, JobPriority::CriticalPath, move || {
            let root = grammar.map(|grammar| grammar.compute_mask().map(|mask| (grammar, mask))).transpose();
            let result = root.map(|root| {
                let mut masks = None;
                let mut build_tree = |predict_tokens: &Predictor| {
                    let last_token = sequence[sequence.len() - 1];
                    let Some((grammar, mask)) = &root else {
                        return DraftTree::build_filtered(last_token, limits, predict_tokens, &mut ());
                    };
                    // A draft that exceeds the grammar's limits must not fail the answer.
                    let mut nodes = NodeGrammars(vec![(grammar.isolate_errors(), mask.clone())]);
                    let tree = DraftTree::build_filtered(last_token, limits, predict_tokens, &mut nodes);
                    masks = Some(nodes.0.into_iter().map(|(_, mask)| Bytes::from(mask.bytes)).collect());
                    tree
                };
                let tree = (draft_sequence.as_mut())
                    .and_then(|it| it.search_tree(&sequence, &sampling, limits.depth, &mut build_tree).ok())
                    .unwrap_or_else(|| build_tree(&create_ngram_predictor(&sequence, &sampling, &ngrams)));
                PreparedTree { tree, masks }
            });
            Box::new(DraftOutput { request_id, sequence_length: sequence.len(), draft_sequence, result })
        });
    }

    /// Keeps the tree of `output` if it continues the answer's present `sequence_length` tokens.
    pub fn finish_job(&mut self, output: DraftOutput, sequence_length: usize) -> Result<(), GrammarError> {
        (self.is_running, self.draft_sequence) = (false, output.draft_sequence);
        self.prepared = Some(output.result?).filter(|_| output.sequence_length == sequence_length);
        Ok(())
    }

    /// Whether the next chunk has to wait for a job.
    pub fn delays_chunk(&self, has_generated_tokens: bool) -> bool {
        self.prepared.is_none() && (self.grammar.is_some() || (self.is_running && has_generated_tokens))
    }

    pub fn get_masks(&self) -> Option<&[Bytes]> {
        self.prepared.as_ref()?.masks.as_deref()
    }

    /// Follows a generated `token` that is no stop token, and returns whether it completes the grammar.
    pub fn accept_token(&mut self, token: u32) -> Result<bool, GrammarError> {
        self.grammar = self.grammar.as_ref().map(|grammar| grammar.advance(token)).transpose()?;
        self.prepared = None;
        Ok(self.grammar.as_ref().is_some_and(Grammar::is_complete))
    }
}
