//! Forward and backward passes through consecutive stages.

use std::sync::Arc;

use shapeshift_model::{Buffer, ModelError, StageInput, StageState, WeightTape};

use crate::answers::Answers;

/// Weight tapes with their stage indices. The gradients of one stage's tapes are summed.
pub(crate) type IndexedTapes = Vec<(usize, WeightTape)>;

/// Whole sequences and their targets.
#[derive(Clone, Copy)]
pub(crate) struct Microbatch<'a> {
    pub tokens: &'a [u32],
    pub next_tokens: &'a [u32],
}

/// The scalar that a backward pass differentiates.
pub(crate) struct Objective<'a, BoundaryGradient> {
    /// The weight of each token's loss at the model's last stage.
    pub token_weight: f32,
    pub answers: Option<&'a Answers>,
    /// Maps a boundary's index and activations to the gradient of that boundary's term, if it has one.
    pub get_boundary_gradient: BoundaryGradient,
}

/// The result of a backward pass.
pub(crate) struct Gradients {
    /// One for each stage of the pass, in order.
    pub input_gradients: Vec<Vec<f32>>,
    pub tapes: IndexedTapes,
}

impl Microbatch<'_> {
    /// Differentiates `objective` through the consecutive `stages`, the first of which reads the channels `input`.
    pub fn backpropagate(
        self,
        stages: &[Arc<StageState>],
        input: &[f32],
        objective: &Objective<impl Fn(usize, &[f32]) -> Option<Vec<f32>>>,
    ) -> Result<Gradients, ModelError> {
        let Self { tokens, next_tokens } = self;
        let (mut values, mut forward_tapes) = (input.to_vec(), Vec::new());
        let (mut input_gradients, mut tapes) = (Vec::new(), Vec::new());
        for stage in stages {
            let (weights, activations) = (stage.get_weights(), create_activations(stage, tokens, &values));
            let input = activations.as_deref().map_or(StageInput::Tokens(tokens), StageInput::Activations);
            if weights.is_last_stage() {
                let (_, input_gradient, tape) = match objective.answers {
                    None => weights.compute_loss(input, next_tokens, objective.token_weight)?,
                    Some(answers) => weights.compute_custom_loss(input, next_tokens, |rows, logits| {
                        answers.differentiate_loss(rows, logits, objective.token_weight)
                    })?,
                };
                input_gradients.push(input_gradient.to_vec());
                tapes.push((weights.get_stage_index(), tape));
            } else {
                let (output, tape) = weights.forward(input)?;
                values = weights.get_config().remove_token_column(&output);
                let boundary_gradient = (objective.get_boundary_gradient)(weights.get_stage_index() + 1, &values);
                forward_tapes.push((weights, tape, boundary_gradient));
            }
        }
        for (weights, tape, boundary_gradient) in forward_tapes.into_iter().rev() {
            let mut gradient = input_gradients.last().cloned().unwrap_or_else(|| vec![0.0; values.len()]);
            gradient.iter_mut().zip(boundary_gradient.unwrap_or_default()).for_each(|(sum, value)| *sum += value);
            let (input_gradient, tape) = weights.backward(tape, &gradient)?;
            input_gradients.push(input_gradient.to_vec());
            tapes.push((weights.get_stage_index(), tape));
        }
        input_gradients.reverse();
        Ok(Gradients { input_gradients, tapes })
    }
}

/// Returns the input of a stage after stage 0, from the `channels` of its incoming boundary.
fn create_activations(stage: &StageState, tokens: &[u32], channels: &[f32]) -> Option<Buffer> {
    let weights = stage.get_weights();
    (weights.get_stage_index() > 0)
        .then(|| weights.get_config().append_token_column(Buffer::copy_from(channels), tokens))
}

/// Maps the `channels` of a stage's incoming boundary to those of its outgoing one, or to the last stage's logits.
pub(crate) fn evaluate_channels(stage: &StageState, tokens: &[u32], channels: &[f32]) -> Result<Vec<f32>, ModelError> {
    let (weights, activations) = (stage.get_weights(), create_activations(stage, tokens, channels));
    let output =
        weights.evaluate(activations.as_deref().map_or(StageInput::Tokens(tokens), StageInput::Activations))?;
    Ok(if weights.is_last_stage() { output } else { weights.get_config().remove_token_column(&output) })
}
