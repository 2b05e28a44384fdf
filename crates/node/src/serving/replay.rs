//! The recent complete answers of this gateway, from which a retry gets the same answer after training has advanced.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use shapeshift_gateway::GeneratedToken;
use shapeshift_protocol::metering::Idempotency;

const MAX_ANSWER_COUNT: usize = 16_384;
/// At most 56 MiB.
const MAX_TOKEN_COUNT: usize = 1 << 19;

#[derive(Clone)]
pub(super) struct StoredAnswer {
    pub tokens: Arc<[Arc<GeneratedToken>]>,
    /// The limit of the attempt that started the answer. A chat's default changes with the context length.
    pub max_token_count: usize,
}

#[derive(Default)]
pub(super) struct ReplayCache {
    answers: HashMap<Idempotency, StoredAnswer>,
    insertion_order: VecDeque<Idempotency>,
    token_count: usize,
}

/// Includes prompt scores and alternatives.
fn count_tokens(answer: &StoredAnswer) -> usize {
    answer.tokens.iter().map(|token| (1 + token.prompt_scores.len()) * (1 + token.alternatives.len())).sum()
}

impl ReplayCache {
    pub fn get_answer(&self, idempotency: &Idempotency) -> Option<&StoredAnswer> {
        self.answers.get(idempotency)
    }

    /// Stores the first answer for `idempotency`, and evicts the oldest answers that exceed the bounds.
    pub fn insert_answer(&mut self, idempotency: Idempotency, answer: StoredAnswer) {
        self.answers.entry(idempotency).or_insert_with(|| {
            self.insertion_order.push_back(idempotency);
            self.token_count += count_tokens(&answer);
            answer
        });
        while (self.answers.len() > MAX_ANSWER_COUNT || self.token_count > MAX_TOKEN_COUNT)
            && let Some(oldest) = self.insertion_order.pop_front().and_then(|key| self.answers.remove(&key))
        {
            self.token_count -= count_tokens(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_first_answer_and_evict_oldest() {
        let tokens = Vec::from_iter(std::iter::repeat_n(Arc::default(), MAX_TOKEN_COUNT / 2));
        let create_answer = |tokens: &[_]| StoredAnswer { tokens: tokens.into(), max_token_count: tokens.len() };
        let keys = [1, 2, 3].map(|byte| Idempotency::new(&[byte; 32], b"body"));
        let mut cache = ReplayCache::default();
        keys.iter().for_each(|key| cache.insert_answer(*key, create_answer(&tokens)));
        cache.insert_answer(keys[2], create_answer(&tokens[..1]));
        let lengths = keys.map(|key| cache.get_answer(&key).map(|answer| answer.tokens.len()));
        assert_eq!(lengths, [None, Some(tokens.len()), Some(tokens.len())]);
    }
}
