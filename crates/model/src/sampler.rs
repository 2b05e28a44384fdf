//! Token selection from logits.
//!
//! Sampling uses the Gumbel-max method with noise that depends only on the seed, the position and the token. The
//! chosen token is therefore a pure function of one row of logits, whichever draft tree or batch produced that row.
//! The drafter evaluates the same noise, which lets it predict sampled tokens almost as well as greedy ones.

use serde::{Deserialize, Serialize};

/// Sampling parameters of one request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampling {
    /// Divisor of the logits. Zero selects greedy decoding.
    pub temperature: f32,
    /// Only the most probable tokens whose cumulative probability reaches this value can be chosen.
    pub top_p: f32,
    /// Seed of the sampling noise.
    pub seed: u64,
}

/// A chosen token and its log-probability at temperature 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledToken {
    /// The token identifier.
    pub token: u32,
    /// Natural logarithm of the model's probability for `token`.
    pub log_probability: f32,
}

impl Sampling {
    /// Greedy decoding.
    pub const GREEDY: Self = Self { temperature: 0.0, top_p: 1.0, seed: 0 };

    /// Returns whether `temperature` is finite and non-negative and `top_p` is in `0..=1`.
    pub fn is_valid(&self) -> bool {
        self.temperature.is_finite() && self.temperature >= 0.0 && (0.0..=1.0).contains(&self.top_p)
    }

    /// Chooses the token at `position` of the sequence from the `logits` of the preceding position.
    pub fn sample_token(&self, logits: &[f32], position: usize) -> SampledToken {
        let best_index = find_maximum_index(logits);
        let index = if self.temperature > 0.0 { self.sample_nucleus(logits, best_index, position) } else { best_index };
        SampledToken { token: index as u32, log_probability: compute_log_probability(logits, index) }
    }

    /// Returns the amount that sampling adds to the logit of `token` at `position`.
    pub fn get_logit_noise(&self, position: usize, token: u32) -> f32 {
        if self.temperature == 0.0 {
            return 0.0;
        }
        -self.temperature * libm::log(convert_to_exponential(self.get_uniform(position, token))) as f32
    }

    /// Returns the token of the nucleus with the largest ratio of weight to exponential noise.
    ///
    /// Rejecting a winner also rejects every token that is no more probable, so no sort is needed and the expected
    /// number of passes is small.
    fn sample_nucleus(&self, logits: &[f32], best_index: usize, position: usize) -> usize {
        let compute_weight = |logit: &f32| f64::from(libm::expf((logit - logits[best_index]) / self.temperature));
        let weights: Vec<f64> = logits.iter().map(compute_weight).collect();
        let nucleus_weight = f64::from(self.top_p) * weights.iter().sum::<f64>();
        let mut rejected_weight = 0.0;
        loop {
            let (mut winner, mut winning_ratio) = (best_index, 0.0);
            for (index, &weight) in weights.iter().enumerate().filter(|(_, weight)| **weight > rejected_weight) {
                let uniform = self.get_uniform(position, index as u32);
                // The exponential variate is at least `uniform`, so most tokens lose without a logarithm.
                if weight > winning_ratio * uniform {
                    let ratio = weight / convert_to_exponential(uniform);
                    if ratio > winning_ratio {
                        (winner, winning_ratio) = (index, ratio);
                    }
                }
            }
            let preceding_weight: f64 = weights.iter().filter(|weight| **weight > weights[winner]).sum();
            if preceding_weight == 0.0 || preceding_weight < nucleus_weight {
                return winner;
            }
            rejected_weight = weights[winner];
        }
    }

    /// Returns a variate in the open interval (0, 1).
    fn get_uniform(&self, position: usize, token: u32) -> f64 {
        let bits = mix_bits(mix_bits(self.seed) ^ ((position as u64) << 32 | u64::from(token)));
        ((bits >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }
}

/// Returns the log-softmax of `logits` at `index`, with the same bits on every CPU.
pub fn compute_log_probability(logits: &[f32], index: usize) -> f32 {
    create_log_softmax(logits)(index)
}

/// Returns a function from an index to its log-probability.
pub(crate) fn create_log_softmax(logits: &[f32]) -> impl Fn(usize) -> f32 {
    let maximum = logits[find_maximum_index(logits)];
    let total: f64 = logits.iter().map(|logit| f64::from(libm::expf(logit - maximum))).sum();
    move |index| (f64::from(logits[index] - maximum) - libm::log(total)) as f32
}

/// The SplitMix64 step: a bijection in which every output bit depends on every input bit.
pub fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn convert_to_exponential(uniform: f64) -> f64 {
    -libm::log1p(-uniform)
}

/// Returns the first index of the largest value.
fn find_maximum_index(values: &[f32]) -> usize {
    (1..values.len()).fold(0, |best, index| if values[index] > values[best] { index } else { best })
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROBABILITIES: [f32; 4] = [0.1, 0.5, 0.15, 0.25];

    fn assert_frequencies(temperature: f32, top_p: f32, expected: [f32; 4]) {
        let logits = PROBABILITIES.map(|probability| probability.ln() + 3.0);
        let sample_count = 40_000;
        let mut counts = [0.0; 4];
        for index in 0..sample_count {
            let sampled =
                Sampling { temperature, top_p, seed: index / 100 }.sample_token(&logits, index as usize % 100);
            assert!((sampled.log_probability - PROBABILITIES[sampled.token as usize].ln()).abs() < 1e-5);
            counts[sampled.token as usize] += 1.0;
        }
        let total: f32 = expected.iter().sum();
        for (count, weight) in counts.into_iter().zip(expected) {
            assert_eq!(count == 0.0, weight == 0.0, "counts={counts:?}, expected={expected:?}");
            assert!((count / sample_count as f32 - weight / total).abs() < 0.01, "counts={counts:?}");
        }
    }

    #[test]
    fn sample_from_tempered_distribution() {
        assert_frequencies(1.0, 1.0, PROBABILITIES);
        assert_frequencies(0.5, 1.0, PROBABILITIES.map(|probability| probability * probability));
    }

    #[test]
    fn restrict_samples_to_nucleus() {
        assert_frequencies(1.0, 0.7, [0.0, 0.5, 0.0, 0.25]);
        assert_frequencies(1.0, 0.8, [0.0, 0.5, 0.15, 0.25]);
        assert_frequencies(1.0, 0.0, [0.0, 1.0, 0.0, 0.0]);
    }

    #[test]
    fn choose_maximum_at_zero_or_tiny_temperature() {
        assert_frequencies(0.0, 1.0, [0.0, 1.0, 0.0, 0.0]);
        assert_frequencies(1e-38, 1.0, [0.0, 1.0, 0.0, 0.0]);
    }

    #[test]
    fn predict_sample_from_logit_noise() {
        let logits = PROBABILITIES.map(f32::ln);
        let sampling = Sampling { temperature: 0.8, top_p: 1.0, seed: 7 };
        for position in 0..200 {
            let scores = [0, 1, 2, 3].map(|token| logits[token as usize] + sampling.get_logit_noise(position, token));
            assert_eq!(sampling.sample_token(&logits, position).token as usize, find_maximum_index(&scores));
        }
    }
}
