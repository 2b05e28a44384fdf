//! Builds the tree of draft tokens that one traversal of the pipeline verifies.
//!
//! Without a draft model, the drafter mixes corpus n-grams with repetitions inside the request's own tokens. Its
//! predictions affect only speed: a draft token is accepted only if the model samples the same token.

use crate::inference::{Candidates, NgramModel, SampledToken, Sampling};

/// The longest repetition that is compared, in tokens.
const MAX_MATCH_LENGTH: usize = 24;
/// Repetitions are searched in this many most recent tokens.
const MATCH_WINDOW_LENGTH: usize = 2048;
/// Exponent that converts a noisy draft probability into the odds that the model chooses the token.
const SHARPNESS: f32 = 1.3;
/// Estimated probability that the model chooses any of the candidates.
const CANDIDATE_COVERAGE: f32 = 0.95;
/// A token that is less likely to be accepted is not worth its row of activations.
const MIN_ACCEPTANCE_PROBABILITY: f32 = 0.002;

/// Draft tokens that continue a sequence. Node 0 is the last token of the sequence, and parents precede children.
#[derive(Clone, Debug, PartialEq)]
pub struct DraftTree {
    /// The token of each node.
    pub tokens: Vec<u32>,
    /// The parent of node `index + 1`.
    pub parents: Vec<u16>,
    /// The estimated probability that the model accepts each node.
    pub probabilities: Vec<f32>,
}

/// Tokens, each with the estimated probability that the model chooses it.
pub(super) type Predictions = Vec<(u32, f32)>;
/// Returns the predictions after a path of draft tokens.
pub(super) type Predictor<'a> = dyn Fn(&[u32]) -> Predictions + 'a;

/// Bounds on one draft tree.
#[derive(Clone, Copy, Debug)]
pub struct DraftLimits {
    /// The largest number of draft tokens.
    pub token_count: usize,
    /// The largest number of draft tokens on one path.
    pub depth: usize,
}

/// Restricts the tokens of a tree.
pub(super) trait DraftFilter {
    /// Changes the candidates for the children of `node`, and their probabilities.
    fn adjust_predictions(&self, _node: usize, _predictions: &mut Predictions) {}

    /// Returns whether `token` becomes the next node.
    fn add_node(&mut self, _parent: usize, _token: u32) -> bool {
        true
    }
}

impl DraftFilter for () {}

struct Frontier {
    probability: f32,
    parent: usize,
    token: u32,
}

impl DraftTree {
    /// Returns the continuations of the non-empty `sequence` that the model is most likely to accept.
    pub fn build(sequence: &[u32], sampling: &Sampling, ngrams: &NgramModel, limits: DraftLimits) -> Self {
        let predict_tokens = create_ngram_predictor(sequence, sampling, ngrams);
        Self::build_filtered(sequence[sequence.len() - 1], limits, &predict_tokens, &mut ())
    }

    pub(super) fn build_filtered(
        last_token: u32,
        limits: DraftLimits,
        predict_tokens: &Predictor,
        filter: &mut impl DraftFilter,
    ) -> Self {
        let mut tree = Self { tokens: vec![last_token], parents: Vec::new(), probabilities: vec![1.0] };
        let mut frontier: Vec<Frontier> = Vec::new();
        while tree.parents.len() < limits.token_count {
            let parent = tree.parents.len();
            let path = tree.get_path_tokens(parent);
            if path.len() < limits.depth {
                let mut predictions = predict_tokens(&path);
                filter.adjust_predictions(parent, &mut predictions);
                let children = predictions.into_iter().map(|(token, probability)| Frontier {
                    probability: probability * tree.probabilities[parent],
                    parent,
                    token,
                });
                frontier.extend(children.filter(|child| child.probability >= MIN_ACCEPTANCE_PROBABILITY));
            }
            let take_best = || {
                let best =
                    (0..frontier.len()).max_by(|&a, &b| frontier[a].probability.total_cmp(&frontier[b].probability));
                best.map(|index| frontier.swap_remove(index))
            };
            let Some(node) = std::iter::from_fn(take_best).find(|node| filter.add_node(node.parent, node.token)) else {
                break;
            };
            tree.tokens.push(node.token);
            tree.parents.push(node.parent as u16);
            tree.probabilities.push(node.probability);
        }
        tree
    }

    /// Returns the nodes on the path that the model confirmed, given its sample after every node.
    ///
    /// The samples of the returned nodes are exactly the tokens that plain decoding produces.
    pub fn find_accepted_path(&self, samples: &[SampledToken]) -> Vec<usize> {
        let mut path = vec![0];
        for (index, &parent) in self.parents.iter().enumerate() {
            let parent = usize::from(parent);
            if path.last() == Some(&parent) && samples[parent].token == self.tokens[index + 1] {
                path.push(index + 1);
            }
        }
        path
    }

    /// Returns the draft tokens from the root, exclusive, to `node`, inclusive.
    pub fn get_path_tokens(&self, mut node: usize) -> Vec<u32> {
        let mut path = Vec::new();
        while node > 0 {
            path.push(self.tokens[node]);
            node = usize::from(self.parents[node - 1]);
        }
        path.reverse();
        path
    }
}

pub(super) fn create_ngram_predictor(
    sequence: &[u32],
    sampling: &Sampling,
    ngrams: &NgramModel,
) -> impl Fn(&[u32]) -> Predictions {
    move |path| {
        let context = [&sequence[sequence.len().saturating_sub(MATCH_WINDOW_LENGTH)..], path].concat();
        let mut candidates = Candidates::default();
        let repetition_weight = add_repetitions(&context, &mut candidates);
        ngrams.add_predictions(&context, 1.0 - repetition_weight, &mut candidates);
        candidates.0.iter_mut().for_each(|(_, probability)| *probability = libm::logf(*probability));
        estimate_choices(candidates.0, sequence.len() + path.len(), sampling)
    }
}

/// Converts the drafter's logits in `scores` into the probability that the model chooses each token at `position`.
pub(super) fn estimate_choices(mut scores: Vec<(u32, f32)>, position: usize, sampling: &Sampling) -> Predictions {
    for (token, score) in &mut scores {
        *score = SHARPNESS * (*score + sampling.get_logit_noise(position, *token));
    }
    let maximum = scores.iter().map(|(_, score)| *score).fold(f32::NEG_INFINITY, f32::max);
    scores.iter_mut().for_each(|(_, score)| *score = libm::expf(*score - maximum));
    let total: f32 = scores.iter().map(|(_, odds)| odds).sum();
    scores.iter_mut().for_each(|(_, odds)| *odds *= CANDIDATE_COVERAGE / total);
    scores.retain(|(_, probability)| *probability >= MIN_ACCEPTANCE_PROBABILITY);
    scores
}

/// Adds the tokens that followed earlier occurrences of a suffix of `context`, and returns their total probability.
fn add_repetitions(context: &[u32], candidates: &mut Candidates) -> f32 {
    let mut longest_match = 0;
    for end in 1..context.len() {
        let pairs = context[..end].iter().rev().zip(context.iter().rev()).take(MAX_MATCH_LENGTH);
        let match_length = pairs.take_while(|(a, b)| a == b).count();
        if match_length > 0 {
            candidates.add_probability(context[end], (match_length as f32).powi(3));
            longest_match = longest_match.max(match_length);
        }
    }
    let odds = (longest_match as f32 / 5.0).powi(2);
    let weight = odds / (1.0 + odds);
    let total: f32 = candidates.0.iter().map(|(_, weight)| weight).sum();
    candidates.0.iter_mut().for_each(|(_, probability)| *probability *= weight / total);
    weight
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_text(text: &str) -> Vec<u32> {
        text.bytes().map(u32::from).collect()
    }

    /// Returns how many tokens of `expected` one traversal yields if the model continues `prompt` with them.
    fn count_yielded_tokens(prompt: &str, expected: &str, ngrams: &NgramModel, limits: DraftLimits) -> usize {
        let tree = DraftTree::build(&encode_text(prompt), &Sampling::GREEDY, ngrams, limits);
        assert!(tree.parents.len() <= limits.token_count);
        let expected = encode_text(expected);
        let sample_after =
            |node| SampledToken { token: expected[tree.get_path_tokens(node).len()], log_probability: 0.0 };
        let path = tree.find_accepted_path(&(0..tree.tokens.len()).map(sample_after).collect::<Vec<_>>());
        assert_eq!(tree.get_path_tokens(path[path.len() - 1]), expected[..path.len() - 1]);
        path.len()
    }

    #[test]
    fn draft_both_continuations_in_corpus() {
        let ngrams = NgramModel::build(&encode_text(&"the pipeline. the process. ".repeat(50)));
        let limits = DraftLimits { token_count: 24, depth: 6 };
        assert_eq!(count_yielded_tokens("the p", "ipeline", &ngrams, limits), 7);
        assert_eq!(count_yielded_tokens("the p", "rocess.", &ngrams, limits), 7);
        assert_eq!(count_yielded_tokens("the p", "robable", &ngrams, limits), 3);
    }

    #[test]
    fn draft_repetition_without_corpus() {
        let limits = DraftLimits { token_count: 8, depth: 4 };
        assert_eq!(count_yielded_tokens("abcdefgh abc", "defgh", &NgramModel::default(), limits), 5);
    }

    #[test]
    fn yield_one_token_without_draft_budget() {
        for limits in [DraftLimits { token_count: 0, depth: 4 }, DraftLimits { token_count: 4, depth: 0 }] {
            assert_eq!(count_yielded_tokens("ababab", "ab", &NgramModel::default(), limits), 1);
        }
    }
}
