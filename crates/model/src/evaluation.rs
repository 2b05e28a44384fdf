//! Evaluation of a whole model in one process.

use std::sync::Arc;

use rayon::prelude::*;

use crate::{IGNORED_TARGET, ModelError, StageInput, StageState};

/// Returns the natural logarithm of each counted target's probability. `stages` is the whole pipeline, and `inputs` and
/// `targets` are whole sequences of the model's `sequence_length`.
pub fn compute_log_probabilities(
    stages: &[Arc<StageState>],
    inputs: &[u32],
    targets: &[u32],
) -> Result<Vec<f32>, ModelError> {
    ModelError::check_config(!stages.is_empty(), "stage_count", 0, "must be positive")?;
    let first_stage = stages[0].get_weights();
    let config = first_stage.get_config();
    ModelError::check_length("stages", stages.len(), config.stage_count)?;
    ModelError::check_length("targets", targets.len(), inputs.len())?;
    let sequences = inputs.par_chunks(config.sequence_length).zip(targets.par_chunks(config.sequence_length));
    let results = sequences.map(|(inputs, targets)| {
        let mut values = first_stage.evaluate(StageInput::Tokens(inputs))?;
        for stage in &stages[1..] {
            values = stage.get_weights().evaluate(StageInput::Activations(&values))?;
        }
        let rows =
            values.chunks_exact(config.vocabulary_size).zip(targets).filter(|(_, target)| **target != IGNORED_TARGET);
        rows.map(|(logits, &target)| compute_log_probability(logits, target)).collect()
    });
    Ok(results.collect::<Result<Vec<Vec<f32>>, _>>()?.concat())
}

/// Returns the mean loss in nats per token, with the arguments of [`compute_log_probabilities`].
pub fn compute_mean_loss(stages: &[Arc<StageState>], inputs: &[u32], targets: &[u32]) -> Result<f64, ModelError> {
    let log_probabilities = compute_log_probabilities(stages, inputs, targets)?;
    let target_count = log_probabilities.len();
    ModelError::check_config(target_count > 0, "target_count", 0, "must be positive")?;
    Ok(-log_probabilities.into_iter().map(f64::from).sum::<f64>() / target_count as f64)
}

fn compute_log_probability(logits: &[f32], token: u32) -> Result<f32, ModelError> {
    let logit =
        logits.get(token as usize).ok_or(ModelError::TokenOutOfRange { token, vocabulary_size: logits.len() })?;
    let maximum = logits.iter().copied().fold(f32::NEG_INFINITY, f32::max);
    let sum: f64 = logits.iter().map(|logit| f64::from(libm::expf(logit - maximum))).sum();
    Ok((f64::from(logit - maximum) - libm::log(sum)) as f32)
}
