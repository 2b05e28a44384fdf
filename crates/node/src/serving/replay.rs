//! The recent complete answers of this gateway, from which a retry gets the same answer after training has advanced.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use shapeshift_gateway::{GeneratedToken, ServedModel};
use shapeshift_protocol::metering::Idempotency;

const MAX_ANSWER_COUNT: usize = 16_384;
/// At most 56 MiB.
const MAX_TOKEN_COUNT: usize = 1 << 19;

#[derive(Clone)]
pub(super) struct StoredAnswer {
    pub tokens: Arc<[Arc<GeneratedToken>]>,
    pub model: Arc<ServedModel>,
    /// The limit of the attempt that started the answer. A chat's default changes with the context length.
    pub max_token_count: usize,
}

#[derive(Default)]
pub(super) struct ReplayCache {
    answers: BTreeMap<Idempotency, StoredAnswer>,
    /// By account ID, for the accounts that have an answer.
    accounts: HashMap<String, AccountAnswers>,
    token_count: usize,
}

#[derive(Default)]
struct AccountAnswers {
    insertion_order: VecDeque<Idempotency>,
    token_count: usize,
}

/// Includes prompt scores and alternatives.
fn count_tokens(answer: &StoredAnswer) -> usize {
    answer.tokens.iter().map(|token| (1 + token.prompt_scores.len()) * (1 + token.alternatives.len())).sum()
}

/// Returns a value whose idempotency has `key`, with any fingerprint.
pub(super) fn find_by_key<T>(values: &BTreeMap<Idempotency, T>, key: [u8; 16]) -> Option<&T> {
    let [first, last] = [0, u8::MAX].map(|byte| Idempotency { key, fingerprint: [byte; 8] });
    values.range(first..=last).next().map(|(_, value)| value)
}

impl ReplayCache {
    pub fn find_model(&self, key: [u8; 16]) -> Option<&Arc<ServedModel>> {
        find_by_key(&self.answers, key).map(|answer| &answer.model)
    }

    pub fn get_answer(&self, idempotency: &Idempotency) -> Option<&StoredAnswer> {
        self.answers.get(idempotency)
    }

    /// Stores the first answer for `idempotency`. The caller then calls `evict_answers`.
    pub fn insert_answer(&mut self, account_id: String, idempotency: Idempotency, answer: StoredAnswer) {
        self.answers.entry(idempotency).or_insert_with(|| {
            let (account, token_count) = (self.accounts.entry(account_id).or_default(), count_tokens(&answer));
            account.insertion_order.push_back(idempotency);
            account.token_count += token_count;
            self.token_count += token_count;
            answer
        });
    }

    /// Keeps `memory_fraction` of the bounds. The account with the largest part loses its oldest answers, so that it
    /// cannot displace those of the others.
    pub fn evict_answers(&mut self, memory_fraction: f64) {
        while self.token_count as f64 > MAX_TOKEN_COUNT as f64 * memory_fraction {
            self.evict_answer(|account| account.token_count);
        }
        while self.answers.len() as f64 > MAX_ANSWER_COUNT as f64 * memory_fraction {
            self.evict_answer(|account| account.insertion_order.len());
        }
    }

    fn evict_answer(&mut self, get_size: fn(&AccountAnswers) -> usize) {
        if let Some(account) = self.accounts.values_mut().max_by_key(|account| get_size(account))
            && let Some(oldest) = account.insertion_order.pop_front().and_then(|key| self.answers.remove(&key))
        {
            let token_count = count_tokens(&oldest);
            account.token_count -= token_count;
            self.token_count -= token_count;
        }
        self.accounts.retain(|_, account| !account.insertion_order.is_empty());
    }
}

#[cfg(test)]
pub(super) mod tests {
    use shapeshift_data::Tokenizer;

    use super::*;

    pub fn create_model() -> Arc<ServedModel> {
        let (name, template_digests, tokenizer) = ("model".into(), Vec::new(), Tokenizer::for_bytes().into());
        Arc::new(ServedModel { name, is_published: false, context_length: 64, template_digests, tokenizer })
    }

    #[test]
    fn keep_first_answer_and_evict_oldest() {
        let tokens = Vec::from_iter(std::iter::repeat_n(Arc::default(), MAX_TOKEN_COUNT / 2));
        let create_answer =
            |tokens: &[_]| StoredAnswer { tokens: tokens.into(), model: create_model(), max_token_count: tokens.len() };
        let keys = [1, 2, 3].map(|byte| Idempotency::new(&[byte; 32], b"body"));
        let mut cache = ReplayCache::default();
        keys.iter().for_each(|key| cache.insert_answer("alice".into(), *key, create_answer(&tokens)));
        cache.insert_answer("alice".into(), keys[2], create_answer(&tokens[..1]));
        cache.evict_answers(1.0);
        let lengths = keys.map(|key| cache.get_answer(&key).map(|answer| answer.tokens.len()));
        assert_eq!(lengths, [None, Some(tokens.len()), Some(tokens.len())]);
    }

    #[test]
    fn evict_answers_of_largest_account() {
        for token_count in [1, MAX_TOKEN_COUNT / 4] {
            let mut cache = ReplayCache::default();
            let create_key = |index: usize| Idempotency::new(&[0; 32], &index.to_le_bytes());
            for index in 0..=MAX_ANSWER_COUNT.min(MAX_TOKEN_COUNT / token_count) {
                let (account_id, length) = if index == 0 { ("alice", 1) } else { ("bob", token_count) };
                let answer = StoredAnswer {
                    tokens: vec![Arc::default(); length].into(),
                    model: create_model(),
                    max_token_count: length,
                };
                cache.insert_answer(account_id.into(), create_key(index), answer);
                cache.evict_answers(1.0);
            }
            assert_eq!([0, 1, 2].map(|index| cache.get_answer(&create_key(index)).is_some()), [true, false, true]);
        }
    }
}
