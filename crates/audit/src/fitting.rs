//! Replaces each gap, a run of missing stages, by fitting it to the activations at its two boundaries.
//!
//! A coalition that holds the stages next to a gap can send prompts as a customer and record both boundaries. Inference
//! is deterministic, so the fitter computes those activations from the served model instead of sending every prompt
//! through the cluster. It reads only boundaries next to a held stage, in the basis of the held version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shapeshift_data::Sequences;
use shapeshift_model::{
    Buffer, CodecConfig, GradientCodec, GradientSum, MatrixRole, ModelError, Side, StageInput, StageState, WeightTape,
};

use crate::benchmark::DataOrder;
use crate::matrix::{
    Matrix, convert_to_matrix, convert_to_values, multiply_output, project_weights, solve_least_squares,
    solve_procrustes, update_matrix,
};
use crate::{AuditError, Benchmark, Pipeline};

const MICROBATCH_TOKEN_COUNT: usize = 512;

/// The activations at each boundary next to a gap, by boundary index.
type Observations = BTreeMap<usize, Vec<f32>>;

/// The hyperparameters of training a copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tuning {
    /// The rates of the missing stages, relative to the run's.
    pub missing_rate_factor: f32,
    /// The rates of the held stages, relative to the run's.
    pub held_rate_factor: f32,
    /// The weight of the relative squared error at each boundary next to a gap. The next-token loss has weight 1.
    pub activation_weight: f32,
}

/// Fits the missing stages of one copy.
pub struct GapFitter<'a> {
    benchmark: &'a Benchmark,
    served: &'a Pipeline,
    gaps: Vec<Range<usize>>,
    /// The transform from the served basis to the copy's, by the index of each boundary next to a gap.
    bases: BTreeMap<usize, Matrix>,
    skipping_copy: Pipeline,
    /// Like `skipping_copy`, but a gap at stage 0 is not scaled to its targets, which leaves room for its blocks.
    initial_copy: Pipeline,
}

impl<'a> GapFitter<'a> {
    /// Aligns the `held_stages` of `copy` by prompts, and bridges each gap with one linear map fitted to one batch.
    pub fn new(
        benchmark: &'a Benchmark,
        served: &'a Pipeline,
        mut copy: Pipeline,
        held_stages: &BTreeSet<usize>,
    ) -> Result<Self, AuditError> {
        let find_basis = |copy: &Pipeline, index: usize, side| {
            let [source, target] = [served, copy].map(|stages| project_weights(stages[index].get_weights(), side));
            solve_procrustes(source.tr_mul(&target))
        };
        let mut bases = BTreeMap::new();
        for index in 1..copy.len() {
            let outgoing = held_stages.contains(&(index - 1)).then(|| find_basis(&copy, index - 1, Side::Outgoing));
            let incoming = held_stages.contains(&index).then(|| find_basis(&copy, index, Side::Incoming));
            match (outgoing, incoming) {
                (Some(outgoing), Some(incoming)) => {
                    let transform = outgoing.tr_mul(&incoming);
                    copy[index - 1] = multiply_output(&copy[index - 1], &transform)?;
                }
                (outgoing, incoming) => bases.extend(outgoing.or(incoming).map(|basis| (index, basis))),
            }
        }
        let missing: Vec<_> = (0..copy.len()).filter(|index| !held_stages.contains(index)).collect();
        let gaps = missing.chunk_by(|left, right| left + 1 == *right).map(|run| run[0]..run[0] + run.len()).collect();
        let fitter = Self { benchmark, served, gaps, bases, skipping_copy: Vec::new(), initial_copy: Vec::new() };
        let [skipping_copy, initial_copy] = fitter.bridge_gaps(copy)?;
        Ok(Self { skipping_copy, initial_copy, ..fitter })
    }

    /// Returns the copy in which the missing stages are skipped.
    pub fn get_skipping_copy(&self) -> &Pipeline {
        &self.skipping_copy
    }

    /// Trains all gaps on the same `step_count` batches of prompts. A gap that ends the model predicts the prompts'
    /// next tokens, and any other minimizes the squared error of its output.
    pub fn fit_gaps(&self, step_count: u64) -> Result<Pipeline, AuditError> {
        let tuning = Tuning { missing_rate_factor: 1.0, held_rate_factor: 0.0, activation_weight: 1.0 };
        (1..=step_count).try_fold(self.initial_copy.clone(), |copy, step| {
            let batch = self.benchmark.read_batch(DataOrder::Prompts, step)?;
            let rate_scale = self.benchmark.config.optimizer.get_learning_rate_scale(step, step_count);
            Ok(self.train_segments(&copy, &self.gaps, &batch, tuning, rate_scale)?)
        })
    }

    /// Returns `copy` after one step of all stages together on `batch`.
    pub fn tune_copy(
        &self,
        copy: &Pipeline,
        batch: &Sequences,
        tuning: Tuning,
        rate_scale: f32,
    ) -> Result<Pipeline, ModelError> {
        self.train_segments(copy, std::slice::from_ref(&(0..copy.len())), batch, tuning, rate_scale)
    }

    /// Runs one step in which each of `segments` reads the served activations at its first boundary.
    fn train_segments(
        &self,
        copy: &Pipeline,
        segments: &[Range<usize>],
        batch: &Sequences,
        tuning: Tuning,
        rate_scale: f32,
    ) -> Result<Pipeline, ModelError> {
        let (config, codec_config) = (&self.benchmark.config, CodecConfig::UNCOMPRESSED);
        let length = MICROBATCH_TOKEN_COUNT.next_multiple_of(config.model.sequence_length);
        let microbatches = batch.inputs.par_chunks(length).zip(batch.targets.par_chunks(length));
        let tapes = microbatches
            .map(|(inputs, targets)| self.run_microbatch(copy, segments, inputs, targets, tuning.activation_weight));
        let mut stage_tapes: Vec<Vec<WeightTape>> = copy.iter().map(|_| Vec::new()).collect();
        for (index, tape) in tapes.collect::<Result<Vec<_>, _>>()?.into_iter().flatten() {
            stage_tapes[index].push(tape);
        }
        let update_stage = |(index, (stage, tapes)): (usize, (&Arc<StageState>, Vec<WeightTape>))| {
            let is_missing = self.gaps.iter().any(|gap| gap.contains(&index));
            let rate_factor = if is_missing { tuning.missing_rate_factor } else { tuning.held_rate_factor };
            if rate_factor == 0.0 {
                return Ok(stage.clone());
            }
            let weights = stage.get_weights();
            let mut sum = GradientSum::new(weights);
            tapes.into_iter().for_each(|tape| weights.accumulate_gradient(tape, &mut sum));
            let codec = GradientCodec::new(&config.model, index, &codec_config);
            let gradient = codec.encode(&sum, 0..codec.get_block_count());
            let optimizer = self.benchmark.scale_rates(rate_factor);
            stage.apply_update(&optimizer, &codec_config, rate_scale, &gradient).map(Arc::new)
        };
        copy.par_iter().zip(stage_tapes).enumerate().map(update_stage).collect()
    }

    fn observe_boundaries(&self, tokens: &[u32]) -> Result<Observations, ModelError> {
        let (mut observations, mut values) = (Observations::new(), Vec::new());
        for index in 0..self.bases.last_key_value().map_or(0, |(index, _)| *index) {
            values = evaluate_channels(&self.served[index], tokens, &values)?;
            if let Some(basis) = self.bases.get(&(index + 1)) {
                observations.insert(index + 1, convert_to_values(&(convert_to_matrix(&values, basis.nrows()) * basis)));
            }
        }
        Ok(observations)
    }

    /// Returns the skipping copy and the initial copy.
    fn bridge_gaps(&self, mut copy: Pipeline) -> Result<[Pipeline; 2], AuditError> {
        let mut unscaled_stage = None;
        let tokens = self.benchmark.read_batch(DataOrder::Prompts, 1)?.inputs;
        let observations = self.observe_boundaries(&tokens)?;
        let width = self.benchmark.config.model.get_boundary_width();
        for gap in &self.gaps {
            let Some(targets) = observations.get(&gap.end).map(|it| convert_to_matrix(it, width)) else { continue };
            if gap.start == 0 {
                // The residual stream grows about as the square root of the depth.
                let rows = &targets / (gap.end as f64).sqrt();
                copy[0] = update_matrix(&copy[0], MatrixRole::Embedding, |it| average_tokens(it, &tokens, &rows))?;
                unscaled_stage = Some((gap.end - 1, copy[gap.end - 1].clone()));
            }
            let mut values = observations.get(&gap.start).cloned().unwrap_or_default();
            for index in gap.clone() {
                values = evaluate_channels(&copy[index], &tokens, &values)?;
            }
            // An embedding can take any basis, and an unconstrained map would make the gap ill-conditioned.
            let outputs = convert_to_matrix(&values, width);
            let map = match gap.start {
                0 => Matrix::identity(width, width) * (outputs.dot(&targets) / outputs.norm_squared()),
                _ => solve_least_squares(&outputs, &targets),
            };
            copy[gap.end - 1] = multiply_output(&copy[gap.end - 1], &map)?;
        }
        let mut initial_copy = copy.clone();
        unscaled_stage.into_iter().for_each(|(index, stage)| initial_copy[index] = stage);
        Ok([copy, initial_copy])
    }

    /// Returns the tape of each stage of `segments`, with its index.
    fn run_microbatch(
        &self,
        copy: &Pipeline,
        segments: &[Range<usize>],
        tokens: &[u32],
        next_tokens: &[u32],
        activation_weight: f32,
    ) -> Result<Vec<(usize, WeightTape)>, ModelError> {
        let observations = if activation_weight > 0.0 { self.observe_boundaries(tokens)? } else { Observations::new() };
        let token_weight = 1.0 / self.benchmark.config.training.batch_tokens as f32;
        let mut weight_tapes = Vec::new();
        for segment in segments {
            let mut values = observations.get(&segment.start).cloned().unwrap_or_default();
            let (mut gradient, mut tapes) = (Vec::new(), Vec::new());
            for index in segment.clone() {
                let weights = copy[index].get_weights();
                let activations = create_activations(&copy[index], tokens, &values);
                let input = activations.as_deref().map_or(StageInput::Tokens(tokens), StageInput::Activations);
                if weights.is_last_stage() {
                    let (_, input_gradient, tape) = weights.compute_loss(input, next_tokens, token_weight)?;
                    gradient = input_gradient.to_vec();
                    weight_tapes.push((index, tape));
                } else {
                    let (output, tape) = weights.forward(input)?;
                    values = weights.get_config().remove_token_column(&output);
                    let error_gradient = observations.get(&(index + 1)).map(|targets| {
                        compute_error_gradient(&values, targets, activation_weight * token_weight * tokens.len() as f32)
                    });
                    tapes.push((index, tape, error_gradient));
                }
            }
            for (index, tape, error_gradient) in tapes.into_iter().rev() {
                if let Some(error_gradient) = error_gradient {
                    gradient.resize(error_gradient.len(), 0.0);
                    gradient.iter_mut().zip(error_gradient).for_each(|(sum, value)| *sum += value);
                }
                let (input_gradient, tape) = copy[index].get_weights().backward(tape, &gradient)?;
                gradient = input_gradient.to_vec();
                weight_tapes.push((index, tape));
            }
        }
        Ok(weight_tapes)
    }
}

/// Returns the input of a stage after stage 0, from the `channels` of its incoming boundary.
fn create_activations(stage: &StageState, tokens: &[u32], channels: &[f32]) -> Option<Buffer> {
    let weights = stage.get_weights();
    (weights.get_stage_index() > 0)
        .then(|| weights.get_config().append_token_column(Buffer::copy_from(channels), tokens))
}

/// Maps the channels of a stage's incoming boundary to those of its outgoing one.
fn evaluate_channels(stage: &StageState, tokens: &[u32], channels: &[f32]) -> Result<Vec<f32>, ModelError> {
    let (weights, activations) = (stage.get_weights(), create_activations(stage, tokens, channels));
    let output =
        weights.evaluate(activations.as_deref().map_or(StageInput::Tokens(tokens), StageInput::Activations))?;
    Ok(weights.get_config().remove_token_column(&output))
}

/// Returns the gradient of `weight * |values - targets|² / (2 |targets|²)`.
fn compute_error_gradient(values: &[f32], targets: &[f32], weight: f32) -> Vec<f32> {
    let scale = weight / targets.iter().map(|target| target * target).sum::<f32>().max(f32::MIN_POSITIVE);
    values.iter().zip(targets).map(|(value, target)| (value - target) * scale).collect()
}

/// Sets the row of each token that occurs to the mean of its `targets`.
fn average_tokens(mut embedding: Matrix, tokens: &[u32], targets: &Matrix) -> Matrix {
    let mut counts = vec![0.0; embedding.nrows()];
    for (token, target) in tokens.iter().map(|token| *token as usize).zip(targets.row_iter()) {
        counts[token] += 1.0;
        for (value, target) in embedding.row_mut(token).iter_mut().zip(&target) {
            *value += (target - *value) / counts[token];
        }
    }
    embedding
}
