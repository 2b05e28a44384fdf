//! Drafts from a small model that the gateway holds whole (`journal/draft-models.md`).

use std::collections::BTreeMap;
use std::sync::Arc;

use shapeshift_model::{InferenceRequest, KeyValueCache, ModelError, StageInput, StageWeights};

use super::drafter::{DraftTree, Predictions, Predictor, estimate_choices};
use crate::inference::Sampling;

/// While a gateway runs more answers, the draft model would delay them by more than it saves.
pub(super) const MAX_MODEL_ANSWER_COUNT: usize = 4;
/// A cache starts with at most this many tokens, and starts again when it reaches [`MAX_CACHE_LENGTH`].
const INITIAL_CACHE_LENGTH: usize = 512;
const MAX_CACHE_LENGTH: usize = 2048;
/// Attention depends on the first tokens of a sequence, so a shortened one keeps them.
const RETAINED_PREFIX_LENGTH: usize = 4;
const MAX_PASS_COUNT: usize = 10;
/// A pass is worth its time if the nodes that it expands are accepted with at least this total probability.
const MIN_EXPANDED_PROBABILITY: f32 = 0.2;
/// A token whose logit is this far below the maximum gets no sampling noise computed, and is no candidate.
const MAX_LOGIT_DISTANCE: f32 = 10.0;

/// One answer's tokens in a draft model. It is never shared, so its speed reveals nothing about another answer.
pub(super) struct DraftSequence {
    model: Arc<StageWeights>,
    /// That of the served model, which may be smaller than the draft model's.
    vocabulary_size: usize,
    cache: KeyValueCache,
    /// The length of the answer's sequence at the latest search.
    read_token_count: usize,
}

impl DraftSequence {
    pub fn new(model: Arc<StageWeights>, vocabulary_size: usize) -> Self {
        Self { cache: KeyValueCache::new(&model), model, vocabulary_size, read_token_count: 0 }
    }

    fn compute_logits(
        &mut self,
        tokens: &[u32],
        parents: Option<&[Option<u32>]>,
        first_output_row: usize,
    ) -> Result<Vec<f32>, ModelError> {
        let request =
            InferenceRequest { cache: &mut self.cache, input: StageInput::Tokens(tokens), parents, first_output_row };
        Ok(self.model.infer(&mut [request])?.concat())
    }

    /// Appends the new tokens of `sequence` to the cache, and returns the logits after the last.
    fn read_sequence(&mut self, sequence: &[u32]) -> Result<Vec<f32>, ModelError> {
        let mut tokens = sequence[self.read_token_count..].to_vec();
        if tokens.len() > INITIAL_CACHE_LENGTH || self.cache.get_position_count() + tokens.len() > MAX_CACHE_LENGTH {
            let suffix_start = sequence.len() + RETAINED_PREFIX_LENGTH - INITIAL_CACHE_LENGTH;
            tokens = [&sequence[..RETAINED_PREFIX_LENGTH], &sequence[suffix_start..]].concat();
            self.cache = KeyValueCache::new(&self.model);
        }
        self.read_token_count = sequence.len();
        self.compute_logits(&tokens, None, tokens.len().saturating_sub(1))
    }

    fn convert_logits(&self, logits: &[f32], position: usize, sampling: &Sampling) -> Predictions {
        let logits = &logits[..logits.len().min(self.vocabulary_size)];
        let threshold = logits.iter().copied().fold(f32::NEG_INFINITY, f32::max) - MAX_LOGIT_DISTANCE;
        let candidates = (0..).zip(logits.iter().copied()).filter(|(_, logit)| *logit > threshold);
        estimate_choices(candidates.collect(), position, sampling)
    }

    /// Returns the last result of `build_tree`. Each pass runs the model on the best tree so far, which adds
    /// predictions after its leaves. `sequence` must extend that of the previous search.
    pub fn search_tree(
        &mut self,
        sequence: &[u32],
        sampling: &Sampling,
        max_depth: usize,
        build_tree: &mut impl FnMut(&Predictor) -> DraftTree,
    ) -> Result<DraftTree, ModelError> {
        let logits = self.read_sequence(sequence)?;
        let mut predictions = BTreeMap::from([(Vec::new(), self.convert_logits(&logits, sequence.len(), sampling))]);
        let mut pass_count = 1;
        loop {
            let tree = build_tree(&|path| predictions.get(path).cloned().unwrap_or_default());
            let paths = (1..tree.tokens.len()).map(|node| (node, tree.get_path_tokens(node)));
            let leaves =
                Vec::from_iter(paths.filter(|(_, path)| path.len() < max_depth && !predictions.contains_key(path)));
            let probability: f32 = leaves.iter().map(|(node, _)| tree.probabilities[*node]).sum();
            if pass_count == MAX_PASS_COUNT || probability < MIN_EXPANDED_PROBABILITY {
                return Ok(tree);
            }
            // The root is in the cache, so node `n` is row `n - 1`.
            let (first_node, last_node) = (leaves[0].0, leaves[leaves.len() - 1].0);
            let parents = Vec::from_iter(tree.parents[..last_node].iter().map(|node| u32::from(*node).checked_sub(1)));
            let rows = self.compute_logits(&tree.tokens[1..=last_node], Some(&parents), first_node - 1)?;
            self.cache.retain_path(&[])?;
            for (node, path) in leaves {
                let row = &rows[(node - first_node) * logits.len()..][..logits.len()];
                let position = sequence.len() + path.len();
                predictions.insert(path, self.convert_logits(row, position, sampling));
            }
            pass_count += 1;
        }
    }
}
