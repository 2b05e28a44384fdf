//! Recomputes another replica's work, and decides whether rounding explains the difference.
//! `journal/verified-work.md` has the calibration of the limits.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;

use super::Executor;
use super::passes::TensorCodec;
use super::reduction::{decompress_shard, reduce_contributions};
use crate::compute::{
    Backend, Check, CheckJob, ClaimedWork, Device, Finding, JobError, MicrobatchInputs, PassInput, ReduceJob,
    ShardFormat, ShardProjection, SketchJob, StageConfig, TensorKind,
};
use crate::numeric::are_all_finite;
use crate::{
    Buffer, Layout, ModelConfig, ModelError, ReductionCodec, Sketch, StageInput, StageState, TrainingPrecision,
    compute_distance, compute_squared_norm,
};

/// The tolerated multiple of the change that rounding the weights to the training precision causes.
const SENSITIVITY_FACTOR: f64 = 8.0;
/// A part of a weight gradient can cancel to zero in f32 and to noise in bf16, as that of a saturated attention head
/// does. Its values may therefore also differ by this many tolerances of a typical value in the stage's gradient.
const GRADIENT_NOISE_FACTOR: f64 = 2.5;
/// Codecs flush smaller values to zero.
const MIN_TOLERANCE: f64 = 1e-25;
/// A term is the difference of two partial sums in f32, so its error is relative to those.
const CANCELLATION_TOLERANCE: f64 = 1e-5;
/// The rounding errors of a whitened sum, as a fraction of its norm times `codec.whitening_step`. Uniform errors give 0.29.
const SUM_FEEDBACK_FACTOR: f64 = 0.4;
/// The relative error of a block of 64 values with one outlier, times the largest code.
const BLOCK_ERROR_FACTOR: f64 = 2.3;

/// The relative errors that a run's least precise devices have.
struct RoundingErrors {
    /// The distance that any two devices may have without further evidence.
    tolerance: f64,
    /// The bound of a uniform error with about the variance of a weight's rounding error.
    max_weight_error: f32,
}

fn get_rounding_errors(model: &ModelConfig) -> RoundingErrors {
    match model.training_precision {
        TrainingPrecision::F32 | TrainingPrecision::Bf16 => {
            RoundingErrors { tolerance: 0.02, max_weight_error: 1.0 / 256.0 }
        }
        TrainingPrecision::Int8 => RoundingErrors { tolerance: 0.05, max_weight_error: 1.0 / 64.0 },
    }
}

/// A result that this replica has computed.
struct Recomputation {
    values: Vec<f32>,
    /// The distance that the producer's encoding or cancellation may add.
    noise: f64,
}

/// Returns the finding and the error ratio. An error of up to `tolerance` is correct.
fn classify_error(error: f64, tolerance: f64, sensitivity: f64) -> (Finding, f64) {
    let error_ratio = error / (2.0 * (tolerance + MIN_TOLERANCE) + SENSITIVITY_FACTOR * sensitivity);
    match error_ratio {
        _ if error <= tolerance => (Finding::Correct, error_ratio),
        ..=1.0 => (Finding::Plausible, error_ratio),
        _ => (Finding::Wrong, error_ratio),
    }
}

fn decode_shard(config: StageConfig, parent: &StageState, shard: Bytes, blocks: &Range<usize>) -> Option<Vec<f32>> {
    let codec = config.create_gradient_codec();
    codec.decode_values(parent, &decompress_shard(&codec, shard, blocks).ok()?, blocks.clone()).ok()
}

/// Receivers refuse an undecodable result by themselves, and an honest replica of a diverging run can produce one.
fn create_invalid_output_error() -> JobError {
    ModelError::NonFinite { name: "checked result".into() }.into()
}

/// Compares results that every device computes with the same bits.
fn compare_exactly(claimed: &[f32], expected: &[f32]) -> Check {
    let (finding, error_ratio) = classify_error(compute_distance(claimed, expected), 0.0, 0.0);
    Check { finding, error_ratio, sketch: Sketch::from_values(expected, 0) }
}

/// Compares the sketch of a contribution with the sum of its claimed `terms`. `owned_sum` is the sketch of the shard's sum
/// if the producer owns it.
fn compare_terms(
    config: StageConfig,
    (contribution, owned_sum): (&Sketch, Option<&Sketch>),
    terms: &[Sketch],
    [term_noise, term_sensitivity]: [f64; 2],
) -> (Finding, f64) {
    let mut sum = Sketch::default();
    terms.iter().for_each(|term| sum.add_multiple(1.0, term));
    let (error, norm) = (compute_distance(contribution.as_slice(), sum.as_slice()), sum.compute_norm());
    if let ReductionCodec::Whitened(_) = config.create_gradient_codec() {
        // An owner also feeds back the rounding errors of its previous sum, whose norm is about that of this one. The terms
        // replace the contribution in that norm, so that a wrong one does not raise its own limit.
        let shard_norm = owned_sum.cloned().map_or(0.0, |mut shard| {
            shard.add_multiple(-1.0, contribution);
            shard.add_multiple(1.0, &sum);
            shard.compute_norm()
        });
        let (step, feedback) = (f64::from(config.codec.whitening_step), f64::from(config.codec.whitening_feedback));
        let limit = (0.1 + 0.5 * step) * norm + SUM_FEEDBACK_FACTOR * feedback * step * shard_norm + MIN_TOLERANCE;
        return (if error <= limit { Finding::Correct } else { Finding::Unverifiable }, 0.0);
    }
    // The producer may have changed its device between the contribution and the terms.
    let scale = norm.max(terms.iter().map(|term| compute_squared_norm(term.as_slice())).sum::<f64>().sqrt());
    let max_code = (1u64 << (config.codec.reduction_bits - 1)) as f64 - 1.0;
    let tolerance = BLOCK_ERROR_FACTOR / max_code * norm + get_rounding_errors(config.model).tolerance * scale;
    let [noise, sensitivity] = [term_noise, term_sensitivity].map(|value| value * (terms.len() as f64).sqrt());
    classify_error(error, tolerance + noise, sensitivity)
}

impl StageState {
    /// Returns these weights with errors of the size that the passes' rounding causes. The result is for passes only.
    fn perturb_weights(&self) -> Self {
        let weights = self.get_weights();
        let weights = weights.with_errors(get_rounding_errors(weights.get_config()).max_weight_error);
        Self::from_parts(weights, None, Default::default(), self.get_data_seed())
    }
}

impl<D: Device> Executor<D> {
    /// Returns the input gradient and the weight tape of `microbatch`.
    fn recompute_backward(
        &self,
        config: StageConfig,
        state: &D::State,
        microbatch: &MicrobatchInputs,
    ) -> Result<(Buffer, D::WeightTape), JobError> {
        let MicrobatchInputs { sequences, input, backward_input } = microbatch;
        let codec = TensorCodec::new(config, sequences);
        match input {
            PassInput::Activation(bytes) if config.stage_index + 1 == config.model.stage_count => {
                let (input, targets) =
                    (codec.decode(TensorKind::Activation, bytes)?, codec.decode_targets(backward_input)?);
                let (input, token_weight) = (StageInput::Activations(&input), 1.0 / config.batch_tokens as f32);
                let (_, gradient, weight_tape) = self.device.compute_loss(state, input, &targets, token_weight)?;
                Ok((gradient, weight_tape))
            }
            _ => {
                let output_gradient = codec.decode(TensorKind::Gradient, backward_input)?;
                let tape = self.recreate_tape(&codec, state, input)?;
                self.device.run_backward(state, tape, &output_gradient)
            }
        }
    }

    /// Returns the median over the trainable matrices of the root mean square of their part of `sum`.
    fn compute_typical_value(&self, layout: &Layout, sum: &mut D::GradientSum) -> Result<f64, JobError> {
        let mut mean_squares = Vec::new();
        for indices in layout.get_trainable_matrices().iter().map(|matrix| matrix.get_range()) {
            let values = self.device.complete_values(sum, indices.clone())?.get_values(indices);
            mean_squares.push(compute_squared_norm(values) / values.len() as f64);
        }
        mean_squares.sort_by(f64::total_cmp);
        Ok(mean_squares.get(mean_squares.len() / 2).map_or(0.0, |mean_square| mean_square.sqrt()))
    }

    /// Adds the weight gradient of `microbatch` to `sum`, and returns the sketch of `sum`. Unless `needs_all_values`,
    /// only the projected values of `sum` are complete.
    fn extend_sketched_sum(
        &self,
        config: StageConfig,
        (state, sum): (&D::State, &mut D::GradientSum),
        microbatch: &MicrobatchInputs,
        ShardProjection { blocks, seed }: &ShardProjection,
        needs_all_values: bool,
    ) -> Result<Sketch, JobError> {
        let codec = config.create_gradient_codec();
        let (_, mut tape) = self.recompute_backward(config, state, microbatch)?;
        if !needs_all_values {
            self.device.restrict_weight_tape(state, &mut tape, codec.get_value_indices(blocks.clone()));
        }
        self.device.add_microbatch(sum, tape)?;
        let gradient = self.device.complete_values(sum, codec.get_value_indices(blocks.clone()))?;
        Ok(Sketch::from_values(&codec.read_values(gradient, blocks.clone()), *seed))
    }

    pub(super) fn execute_sketch(&self, config: StageConfig, job: &SketchJob) -> Result<Sketch, JobError> {
        let state = self.get_pass_state(config, &job.state)?;
        let mut sum = self.resources.take_optional(&job.sum)?.map_or_else(|| self.device.create_sum(&state, 0), Ok)?;
        let sketch = self.extend_sketched_sum(config, (&state, &mut sum), &job.microbatch, &job.projection, false)?;
        self.resources.put_transient(&job.sum, sum);
        Ok(self.fault_injector.alter_sketch(sketch))
    }

    /// Compares `claimed` with the result of `recompute_result`. Returns the result's sensitivity to rounding too,
    /// which is measured only if `is_suspected` or if the two differ.
    fn compare_results(
        &self,
        state: &D::State,
        claimed: &[f32],
        is_suspected: bool,
        recompute_result: impl Fn(&D::State) -> Result<Recomputation, JobError>,
    ) -> Result<(Check, f64), JobError> {
        let Recomputation { values, noise } = recompute_result(state)?;
        let (error, norm) = (compute_distance(claimed, &values), compute_squared_norm(&values).sqrt());
        let errors = get_rounding_errors(D::get_host_state(state).get_weights().get_config());
        let (tolerance, mut sensitivity) = (noise + errors.tolerance * norm, 0.0);
        if is_suspected || error > tolerance {
            let perturbed_state = self.device.create_state(D::get_host_state(state).perturb_weights());
            sensitivity = compute_distance(&recompute_result(&perturbed_state)?.values, &values);
        }
        let sketch = Sketch::from_values(&values, 0);
        if !(error + tolerance + sensitivity).is_finite() || !are_all_finite(sketch.as_slice()) {
            return Err(create_invalid_output_error());
        }
        let (finding, error_ratio) = classify_error(error, tolerance, sensitivity);
        Ok((Check { finding, error_ratio, sketch }, sensitivity))
    }

    fn check_tensor(
        &self,
        config: StageConfig,
        state: &D::State,
        (kind, output): (TensorKind, &[u8]),
        microbatch: &MicrobatchInputs,
    ) -> Result<Check, JobError> {
        let codec = TensorCodec::new(config, &microbatch.sequences);
        let run_forward = |state: &_| self.compute_forward(&codec, state, &microbatch.input);
        let convert_tokens = |tokens: Vec<u32>| Vec::from_iter(tokens.into_iter().map(|token| token as f32));
        if kind == TensorKind::Targets {
            let expected = run_forward(state)?.targets.ok_or_else(create_invalid_output_error)?;
            return Ok(compare_exactly(&convert_tokens(codec.decode_targets(output)?), &convert_tokens(expected)));
        }
        let (claimed, has_tokens) =
            (codec.decode(kind, output)?, kind == TensorKind::Activation && config.model.has_token_column());
        if has_tokens {
            let [claimed, expected] = [&claimed, &run_forward(state)?.output]
                .map(|rows| convert_tokens(config.model.split_token_column(rows).filter_map(|row| row.1).collect()));
            if claimed != expected {
                return Ok(compare_exactly(&claimed, &expected));
            }
        }
        let select_channels =
            |rows: &[f32]| if has_tokens { config.model.remove_token_column(rows) } else { rows.to_vec() };
        let recompute_tensor = |state: &D::State| {
            let rows = match kind {
                TensorKind::Gradient => self.recompute_backward(config, state, microbatch)?.0,
                _ => run_forward(state)?.output,
            };
            let encoding_error = compute_distance(&codec.decode(kind, &codec.encode(kind, &rows))?, &rows);
            Ok(Recomputation { values: select_channels(&rows), noise: 1.25 * encoding_error })
        };
        Ok(self.compare_results(state, &select_channels(&claimed), false, recompute_tensor)?.0)
    }

    pub(super) fn execute_check(&self, config: StageConfig, job: CheckJob) -> Result<Check, JobError> {
        let state = self.get_pass_state(config, &job.state)?;
        let decode_values = |parent, shard, blocks| {
            decode_shard(config, &*self.get_host_state(parent)?, shard, blocks).ok_or_else(create_invalid_output_error)
        };
        match &job.work {
            ClaimedWork::Tensor { kind, microbatch } => {
                self.check_tensor(config, &state, (*kind, &job.output), microbatch)
            }
            ClaimedWork::Contribution { parent, projection, sketches, term_index, microbatch, owned_sum } => {
                let values = decode_values(parent, job.output, &projection.blocks)?;
                let sum_values =
                    owned_sum.clone().map(|sum| decode_values(parent, sum, &projection.blocks)).transpose()?;
                let sum_sketch = sum_values.map(|values| Sketch::from_values(&values, projection.seed));
                let contribution = (&Sketch::from_values(&values, projection.seed), sum_sketch.as_ref());
                let (layout, term_noise) = (D::get_host_state(&state).get_weights().get_layout(), Cell::new(0.0));
                let recompute_term = |state: &D::State| {
                    let sum = &mut self.device.create_sum(state, 0)?;
                    let term = self.extend_sketched_sum(config, (state, sum), microbatch, projection, true)?;
                    let typical_norm = self.compute_typical_value(layout, sum)? * (values.len() as f64).sqrt();
                    term_noise.set(GRADIENT_NOISE_FACTOR * get_rounding_errors(config.model).tolerance * typical_norm);
                    let sum_error = CANCELLATION_TOLERANCE * sketches.iter().map(Sketch::compute_norm).sum::<f64>();
                    Ok(Recomputation { values: term.as_slice().to_vec(), noise: term_noise.get() + sum_error })
                };
                let claimed = sketches.get(*term_index).ok_or_else(create_invalid_output_error)?.as_slice();
                let is_suspected = compare_terms(config, contribution, sketches, [0.0; 2]).0 == Finding::Wrong;
                let (check, sensitivity) = self.compare_results(&state, claimed, is_suspected, recompute_term)?;
                let (finding, error_ratio) =
                    compare_terms(config, contribution, sketches, [term_noise.get(), sensitivity]);
                Ok(Check {
                    finding: check.finding.max(finding),
                    error_ratio: check.error_ratio.max(error_ratio),
                    ..check
                })
            }
            ClaimedWork::Sum { parent, blocks, contributions } => {
                let shard = ShardFormat { blocks: blocks.clone(), is_compressed: false };
                let sum = reduce_contributions(config, ReduceJob { contributions: contributions.clone(), shard })?;
                let (claimed, expected) =
                    (decode_values(parent, job.output, blocks)?, decode_values(parent, sum.bytes, blocks)?);
                Ok(compare_exactly(&claimed, &expected))
            }
        }
    }
}
