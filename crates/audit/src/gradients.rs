//! Fits a gap to the activation gradients that its neighbors record in training.
//!
//! The gradient of `|g - recorded|² / 2` with respect to the weights is a second derivative, because the gap's input
//! gradient `g` is a first one. It equals the derivative of the weight gradient along the input direction
//! `g - recorded`, which a finite difference of two ordinary backward passes gives.

use std::sync::Arc;

use shapeshift_model::{ModelError, StageState, compute_squared_norm};

use crate::passes::{IndexedTapes, Microbatch, Objective};

/// The finite difference's step relative to the input's norm. It has to exceed the rounding of bf16 passes.
const RELATIVE_STEP_SIZE: f32 = 0.02;
/// The factor by which the actual step may be shorter.
const MAX_STEP_SIZE_RATIO: f32 = 8.0;

/// What the neighbors of one gap see of one microbatch. Gradients are those of the summed next-token loss.
pub(crate) struct GapRecording<'a> {
    pub input: &'a [f32],
    pub input_gradient: &'a [f32],
    /// `None` if the gap ends the model.
    pub output_gradient: Option<&'a [f32]>,
}

impl GapRecording<'_> {
    /// Returns the tapes of `weight * |g - input_gradient|² / (2 |input_gradient|²)`, where `g` is the input gradient
    /// of `stages`.
    pub fn match_gradient(
        &self,
        stages: &[Arc<StageState>],
        microbatch: Microbatch,
        weight: f32,
    ) -> Result<IndexedTapes, ModelError> {
        let [input_norm, gradient_norm] =
            [self.input, self.input_gradient].map(|values| compute_squared_norm(values).sqrt() as f32);
        if !(input_norm * gradient_norm).is_normal() {
            return Ok(Vec::new());
        }
        let end_index = stages[0].get_weights().get_stage_index() + stages.len();
        let run_pass = |input: &[f32], token_weight: f32| {
            let get_boundary_gradient = |boundary_index, _: &[f32]| {
                let gradient = self.output_gradient.filter(|_| boundary_index == end_index)?;
                Some(gradient.iter().map(|value| value * token_weight).collect())
            };
            microbatch.backpropagate(stages, input, &Objective { token_weight, answers: None, get_boundary_gradient })
        };
        // The first pass needs the step size before it gives the error, so it is repeated if that is much smaller.
        let mut step_size = RELATIVE_STEP_SIZE * input_norm / gradient_norm;
        for _ in 0..2 {
            let scale = weight / (gradient_norm * gradient_norm * step_size);
            let mut subtrahend = run_pass(self.input, -scale)?;
            let gradients = subtrahend.input_gradients[0].iter().zip(self.input_gradient);
            let errors = Vec::from_iter(gradients.map(|(scaled, recorded)| scaled / -scale - recorded));
            let target_step_size = RELATIVE_STEP_SIZE * input_norm / compute_squared_norm(&errors).sqrt() as f32;
            if !target_step_size.is_normal() {
                break;
            }
            if target_step_size <= MAX_STEP_SIZE_RATIO * step_size {
                let shifted = self.input.iter().zip(errors).map(|(value, error)| value + step_size * error);
                subtrahend.tapes.extend(run_pass(&Vec::from_iter(shifted), scale)?.tapes);
                return Ok(subtrahend.tapes);
            }
            step_size = target_step_size;
        }
        Ok(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_model::{GradientSum, ModelConfig, Seed};

    use super::*;
    use crate::matrix::create_stage;

    fn create_values(count: usize, frequency: f32) -> Vec<f32> {
        (0..count).map(|index| (frequency * (index * index % 1009) as f32).sin()).collect()
    }

    #[test]
    fn tapes_give_the_derivative_of_the_gradient_error_in_a_middle_and_a_last_gap() {
        let (stage_count, width, ffn_width, head_count, sequence_length) = (3, 16, 32, 2, 16);
        let config = ModelConfig { stage_count, width, ffn_width, head_count, sequence_length, ..Default::default() };
        let tokens = Vec::from_iter(0..33);
        let microbatch = Microbatch { tokens: &tokens[..32], next_tokens: &tokens[1..] };
        let [input, output_gradient] = [1.0, 2.0].map(|frequency| create_values(32 * width, frequency));
        let compute_input_gradient = |stage: Arc<StageState>| {
            let get_boundary_gradient = |_, _: &[f32]| Some(output_gradient.clone());
            let objective = Objective { token_weight: 1.0, answers: None, get_boundary_gradient };
            microbatch.backpropagate(&[stage], &input, &objective).unwrap().input_gradients.remove(0)
        };
        for stage_index in [1, 2] {
            let [served, copy] = [1, 2]
                .map(|byte| Arc::new(StageState::initialize(&config, stage_index, &Seed::from_bytes([byte; 32]))));
            let (input_gradient, weights) = (compute_input_gradient(served), copy.get_weights());
            let output_gradient = (stage_index == 1).then_some(&output_gradient[..]);
            let recording = GapRecording { input: &input, input_gradient: &input_gradient, output_gradient };
            let mut sum = GradientSum::new(weights);
            let tapes = recording.match_gradient(std::slice::from_ref(&copy), microbatch, 2.0).unwrap();
            tapes.into_iter().for_each(|(_, tape)| weights.accumulate_gradient(tape, &mut sum));
            let norm = compute_squared_norm(sum.as_slice()).sqrt();
            let compute_error = |distance: f64| {
                let mut values = weights.as_slice().to_vec();
                values
                    .iter_mut()
                    .zip(sum.as_slice())
                    .for_each(|(value, slope)| *value += slope * (distance / norm) as f32);
                let gradient = compute_input_gradient(create_stage(weights.with_values(values)));
                let errors = Vec::from_iter(gradient.iter().zip(&input_gradient).map(|(left, right)| left - right));
                compute_squared_norm(&errors) / compute_squared_norm(&input_gradient)
            };
            let expected = (compute_error(0.05) - compute_error(-0.05)) / 0.1;
            assert!((norm / expected - 1.0).abs() < 0.1, "stage {stage_index}: {norm}, expected {expected}");
        }
    }
}
