//! Distillation from what the API reports for a prompt with `echo` and `logprobs`.

use std::collections::BTreeMap;
use std::ops::Range;

use shapeshift_model::ModelError;
use shapeshift_model::answer_options::AnswerOptions;
use shapeshift_model::sampler::SampledToken;

use crate::Pipeline;
use crate::passes::{Microbatch, evaluate_channels};

/// The weight of the served distribution beside the true next token. `journal/audit-sources.md` compares others.
const ANSWER_WEIGHT: f32 = 0.5;

/// For each token of a microbatch, the served log-probabilities of its next token and then of the most probable ones.
pub(crate) struct Answers(Vec<Vec<SampledToken>>);

impl Answers {
    /// Computes the answers of the `served` model to an account with `top_count` top log-probabilities.
    pub fn request(served: &Pipeline, microbatch: Microbatch, top_count: u8) -> Result<Self, ModelError> {
        let Microbatch { tokens, next_tokens } = microbatch;
        let logits = served.iter().try_fold(Vec::new(), |values, stage| evaluate_channels(stage, tokens, &values))?;
        let options = AnswerOptions { top_count, scores_prompt: true, ..AnswerOptions::default() };
        let rows = logits.chunks_exact(logits.len() / tokens.len()).zip(next_tokens);
        Ok(Self(rows.map(|(logits, next_token)| options.describe_token(logits, *next_token)).collect()))
    }

    /// Returns the summed next-token loss of `rows`, and replaces their `logits` by the distillation loss's gradient.
    pub fn differentiate_loss(&self, rows: Range<usize>, logits: &mut [f32], token_weight: f32) -> f64 {
        let rows = logits.chunks_exact_mut(logits.len() / rows.len()).zip(&self.0[rows]);
        rows.map(|(row, reported)| f64::from(differentiate_row(row, reported, token_weight))).sum()
    }
}

/// The target mixes the next token with the served distribution, whose unreported part is divided as in the copy's own.
fn differentiate_row(row: &mut [f32], reported: &[SampledToken], token_weight: f32) -> f32 {
    let (next_token, maximum) = (reported[0].token as usize, row.iter().copied().fold(f32::NEG_INFINITY, f32::max));
    row.iter_mut().for_each(|value| *value = (*value - maximum).exp());
    let total: f32 = row.iter().sum();
    let loss = (total / row[next_token]).ln();
    let served = BTreeMap::from_iter(reported.iter().map(|it| (it.token as usize, it.log_probability.exp())));
    let take_gradient = |(&token, probability): (&usize, &f32)| {
        (token, std::mem::take(&mut row[token]) / total - ANSWER_WEIGHT * probability)
    };
    let reported_gradients: Vec<(usize, f32)> = served.iter().map(take_gradient).collect();
    let unreported_probability = (1.0 - served.values().sum::<f32>()).max(0.0);
    let unreported_total = row.iter().sum::<f32>().max(f32::MIN_POSITIVE);
    let scale = token_weight * (1.0 / total - ANSWER_WEIGHT * unreported_probability / unreported_total);
    row.iter_mut().for_each(|value| *value *= scale);
    reported_gradients.into_iter().for_each(|(token, gradient)| row[token] = token_weight * gradient);
    row[next_token] -= token_weight * (1.0 - ANSWER_WEIGHT);
    loss
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gradient_depends_only_on_the_reported_probabilities() {
        let served_logits = [0.6, 0.2, 0.15, 0.05].map(f32::ln);
        let cases =
            [(0, [0.8 / 3.0, 0.2, 0.8 / 3.0, 0.8 / 3.0]), (2, [0.6, 0.2, 0.1, 0.1]), (4, [0.6, 0.2, 0.15, 0.05])];
        for (top_count, distribution) in cases {
            let reported = AnswerOptions { top_count, ..AnswerOptions::default() }.describe_token(&served_logits, 1);
            let mut row = [3.0; 4];
            assert!((differentiate_row(&mut row, &reported, 2.0) - 4f32.ln()).abs() < 1e-6);
            for (token, (gradient, probability)) in row.into_iter().zip(distribution).enumerate() {
                let target = ANSWER_WEIGHT * probability + (1.0 - ANSWER_WEIGHT) * f32::from(token == 1);
                assert!((gradient - 2.0 * (0.25 - target)).abs() < 1e-6, "top_count {top_count}: {row:?}");
            }
        }
    }
}
