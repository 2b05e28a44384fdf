//! An interpolated n-gram language model of the corpus, which the drafter uses in the absence of model weights.

use std::collections::HashMap;

use shapeshift_model::sampler::mix_bits;

/// The longest context in tokens.
const MAX_CONTEXT_LENGTH: usize = 6;
/// Rarer contexts are not stored.
const MIN_CONTEXT_COUNT: usize = 4;
/// Only the most frequent successors of a context are stored.
const MAX_SUCCESSOR_COUNT: usize = 24;
/// Pseudo-count that each distinct successor gives to the shorter context (Witten-Bell smoothing).
const BACKOFF_PSEUDO_COUNT: f32 = 8.0;

/// Successor statistics of the frequent contexts of a corpus sample.
#[derive(Debug, Default)]
pub struct NgramModel {
    contexts: HashMap<u64, ContextEntry>,
    successors: Vec<(u32, f32)>,
}

#[derive(Debug)]
struct ContextEntry {
    successor_range: std::ops::Range<u32>,
    backoff_weight: f32,
}

impl NgramModel {
    /// The number of corpus tokens that [`NgramModel::build`] uses at most.
    pub const MAX_TOKEN_COUNT: usize = 1 << 21;

    /// Counts the n-grams of `tokens`.
    pub fn build(tokens: &[u32]) -> Self {
        let tokens = &tokens[..tokens.len().min(Self::MAX_TOKEN_COUNT)];
        let mut model = Self::default();
        let mut hashes = vec![0; tokens.len()];
        for length in 0..=MAX_CONTEXT_LENGTH {
            let mut pairs: Vec<(u64, u32)> =
                (length..tokens.len()).map(|index| (hashes[index], tokens[index])).collect();
            pairs.sort_unstable();
            for group in pairs.chunk_by(|a, b| a.0 == b.0).filter(|group| group.len() >= MIN_CONTEXT_COUNT) {
                model.insert_context(group);
            }
            for (hash, &token) in hashes.iter_mut().skip(length + 1).zip(tokens) {
                *hash = extend_hash(*hash, token);
            }
        }
        model
    }

    /// Adds `weight` times the probability of each likely successor of `context` to `candidates`.
    pub(crate) fn add_predictions(&self, context: &[u32], mut weight: f32, candidates: &mut Candidates) {
        let mut hashes = vec![0];
        for (index, &token) in context.iter().rev().take(MAX_CONTEXT_LENGTH).enumerate() {
            hashes.push(extend_hash(hashes[index], token));
        }
        for entry in hashes.iter().rev().filter_map(|hash| self.contexts.get(hash)) {
            let range = entry.successor_range.start as usize..entry.successor_range.end as usize;
            for &(token, probability) in &self.successors[range] {
                candidates.add_probability(token, weight * probability);
            }
            weight *= entry.backoff_weight;
            if weight < 1e-3 {
                break;
            }
        }
    }

    /// Stores one context, given its sorted (context hash, successor) occurrences.
    fn insert_context(&mut self, occurrences: &[(u64, u32)]) {
        let mut counts: Vec<(u32, usize)> =
            occurrences.chunk_by(|a, b| a == b).map(|run| (run[0].1, run.len())).collect();
        let pseudo_count = BACKOFF_PSEUDO_COUNT * counts.len() as f32;
        let total = occurrences.len() as f32 + pseudo_count;
        counts.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        counts.truncate(MAX_SUCCESSOR_COUNT);
        let start = self.successors.len() as u32;
        self.successors.extend(counts.into_iter().map(|(token, count)| (token, count as f32 / total)));
        let successor_range = start..self.successors.len() as u32;
        self.contexts.insert(occurrences[0].0, ContextEntry { successor_range, backoff_weight: pseudo_count / total });
    }
}

/// A sparse probability distribution over next tokens.
#[derive(Debug, Default)]
pub(crate) struct Candidates(pub Vec<(u32, f32)>);

impl Candidates {
    /// Adds `probability` to that of `token`.
    pub fn add_probability(&mut self, token: u32, probability: f32) {
        match self.0.iter_mut().find(|(existing, _)| *existing == token) {
            Some((_, total)) => *total += probability,
            None => self.0.push((token, probability)),
        }
    }
}

/// Returns the hash of a context that has one more token at its start.
fn extend_hash(hash: u64, token: u32) -> u64 {
    mix_bits(hash ^ u64::from(token))
}
