//! Answers under a grammar (`journal/tools-and-json.md`).
//!
//! Only stage 0 has the tokenizer, and only the last stage samples. A job of the gateway therefore builds each draft
//! tree together with one mask for each node, and the masks go directly to the last stage.

use std::sync::Arc;

use bytes::Bytes;
use shapeshift_data::{Grammar, GrammarError, TokenMask};
use shapeshift_model::answer_options::is_allowed_token;

use super::drafter::{DraftFilter, DraftLimits, DraftTree};
use crate::context::Context;
use crate::inference::GenerationRequest;
use crate::io::{JobLane, JobPriority, RoleOutput};

/// A mask has a bit for each token of the vocabulary, and takes up to milliseconds to compute.
pub(super) const MAX_MASKED_DRAFT_COUNT: usize = 11;
/// The estimated probability that the model spells fixed text with its longest token.
const LIKELY_TOKEN_PROBABILITY: f32 = 0.7;

/// The grammar of an answer after its generated tokens.
pub(super) struct Constraint {
    pub grammar: Grammar,
    pub draft: DraftState,
}

pub(super) enum DraftState {
    Missing,
    Computing,
    /// It stays valid through failovers, until the answer has further tokens.
    Ready(MaskedTree),
}

pub(super) struct MaskedTree {
    pub tree: DraftTree,
    pub masks: Vec<Bytes>,
}

pub(crate) struct DraftOutput {
    pub(super) request_id: u64,
    pub(super) result: Result<MaskedTree, GrammarError>,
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

impl Constraint {
    /// Starts to compute the tree that continues `sequence`, unless it is ready or being computed.
    pub fn prepare_draft(
        &mut self,
        context: &mut Context,
        (request_id, request): (u64, &GenerationRequest),
        sequence: &[u32],
        limits: DraftLimits,
    ) {
        if !matches!(self.draft, DraftState::Missing) {
            return;
        }
        self.draft = DraftState::Computing;
        let limits = DraftLimits { token_count: limits.token_count.min(MAX_MASKED_DRAFT_COUNT), ..limits };
        let (grammar, sequence, sampling, ngrams) =
            (self.grammar.clone(), sequence.to_vec(), request.sampling, Arc::clone(&request.ngrams));
        context.submit_task(JobLane::Inference, JobPriority::CriticalPath, move || {
            let result = grammar.compute_mask().map(|mask| {
                // A draft that exceeds the grammar's limits must not fail the answer.
                let mut nodes = NodeGrammars(vec![(grammar.isolate_errors(), mask)]);
                let tree = DraftTree::build_filtered(&sequence, &sampling, &ngrams, limits, &mut nodes);
                MaskedTree { tree, masks: nodes.0.into_iter().map(|(_, mask)| Bytes::from(mask.bytes)).collect() }
            });
            Box::new(DraftOutput { request_id, result })
        });
    }

    pub fn get_tree(&self) -> Option<&MaskedTree> {
        if let DraftState::Ready(tree) = &self.draft { Some(tree) } else { None }
    }

    /// Follows a generated `token` that is no stop token, and returns whether it completes the grammar.
    pub fn accept_token(&mut self, token: u32) -> Result<bool, GrammarError> {
        (self.grammar, self.draft) = (self.grammar.advance(token)?, DraftState::Missing);
        Ok(self.grammar.is_complete())
    }
}
