//! Options that restrict sampling, or that report more of the logits than the sampled token.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::sampler::{SampledToken, create_log_softmax};

/// The most top log-probabilities of one token.
pub const MAX_TOP_COUNT: u8 = 20;

/// The default is plain sampling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AnswerOptions {
    /// Only this many most probable tokens can be sampled. Zero is no limit.
    pub top_k: u32,
    /// Subtracted from a token's logit for each of its occurrences in the answer.
    pub frequency_penalty: f32,
    /// Subtracted once from the logit of each token in the answer.
    pub presence_penalty: f32,
    /// The number of most probable tokens that are reported at each index.
    pub top_count: u8,
    /// Whether the log-probabilities of the prompt's tokens are reported.
    pub scores_prompt: bool,
    /// Whether the gateway sends the tokens that may be sampled after each node of a draft tree.
    pub has_masks: bool,
}

/// `mask` has one bit for each token, starting with the least significant bit of the first byte.
pub fn is_allowed_token(mask: &[u8], token: u32) -> bool {
    mask.get(token as usize / 8).is_some_and(|byte| byte >> (token % 8) & 1 == 1)
}

/// Returns the indices of the `count` largest `logits`, largest first. Of equal values, the lower index goes first.
fn find_largest_indices(logits: &[f32], count: usize) -> Vec<usize> {
    let compare = |left: &usize, right: &usize| logits[*right].total_cmp(&logits[*left]).then(left.cmp(right));
    let mut indices = Vec::from_iter(0..if count == 0 { 0 } else { logits.len() });
    if count < indices.len() {
        indices.select_nth_unstable_by(count, compare);
        indices.truncate(count);
    }
    indices.sort_unstable_by(compare);
    indices
}

impl AnswerOptions {
    pub fn is_valid(&self, vocabulary_size: usize) -> bool {
        [self.frequency_penalty, self.presence_penalty].iter().all(|penalty| (-2.0..=2.0).contains(penalty))
            && usize::from(self.top_count) <= vocabulary_size.min(MAX_TOP_COUNT.into())
    }

    pub fn has_penalties(&self) -> bool {
        self.frequency_penalty != 0.0 || self.presence_penalty != 0.0
    }

    /// Returns the logits from which the token after `earlier_samples` is sampled. `mask` has a bit for each
    /// token that may be.
    pub(crate) fn adjust_logits(
        &self,
        logits: &[f32],
        earlier_samples: impl Iterator<Item = u32>,
        mask: Option<&[u8]>,
    ) -> Vec<f32> {
        let (mut logits, mut present_tokens) = (logits.to_vec(), BTreeSet::new());
        if let Some(mask) = mask {
            let masked = logits.iter_mut().zip(0..).filter(|(_, token)| !is_allowed_token(mask, *token));
            masked.for_each(|(logit, _)| *logit = f32::NEG_INFINITY);
        }
        for token in earlier_samples {
            if let Some(logit) = logits.get_mut(token as usize) {
                *logit -=
                    self.frequency_penalty + if present_tokens.insert(token) { self.presence_penalty } else { 0.0 };
            }
        }
        if self.top_k == 0 {
            return logits;
        }
        let mut restricted_logits = vec![f32::NEG_INFINITY; logits.len()];
        for index in find_largest_indices(&logits, self.top_k as usize) {
            restricted_logits[index] = logits[index];
        }
        restricted_logits
    }

    /// Returns `token` and then the `top_count` most probable tokens, with their log-probabilities under `logits`.
    pub fn describe_token(&self, logits: &[f32], token: u32) -> Vec<SampledToken> {
        let get_log_probability = create_log_softmax(logits);
        let indices = [token as usize].into_iter().chain(find_largest_indices(logits, self.top_count.into()));
        indices.map(|index| SampledToken { token: index as u32, log_probability: get_log_probability(index) }).collect()
    }
}
