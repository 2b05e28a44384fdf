//! Replaces each gap, a run of missing stages, by fitting it to the activations at its two boundaries.
//!
//! A coalition that holds the stages next to a gap can send prompts as a customer and record both boundaries. Inference
//! is deterministic, so the fitter computes those activations from the served model instead of sending every prompt
//! through the cluster. It reads only boundaries next to a held stage, in the basis of the held version. Gradients
//! and answers are computed in the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shapeshift_data::Sequences;
use shapeshift_model::{CodecConfig, GradientCodec, GradientSum, MatrixRole, ModelError, Side, StageState, WeightTape};

use crate::answers::Answers;
use crate::benchmark::DataOrder;
use crate::gradients::GapRecording;
use crate::matrix::{
    Matrix, convert_to_matrix, convert_to_values, multiply_output, project_weights, solve_least_squares,
    solve_procrustes, update_matrix,
};
use crate::passes::{IndexedTapes, Microbatch, Objective, evaluate_channels};
use crate::{AuditError, Benchmark, Pipeline};

const MICROBATCH_TOKEN_COUNT: usize = 512;

/// The activations or their gradients at each boundary next to a gap, by boundary index.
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
    /// The weight of the relative squared error of each gap's input gradient.
    pub gradient_weight: f32,
    /// If set, the copy also learns from paid answers with this many top log-probabilities.
    pub top_logprob_count: Option<u8>,
}

impl Tuning {
    /// The next-token loss alone, with lower rates for the held stages.
    pub const NEXT_TOKEN: Self = Self {
        missing_rate_factor: 1.0,
        held_rate_factor: 0.2,
        activation_weight: 0.0,
        gradient_weight: 0.0,
        top_logprob_count: None,
    };
}

/// Fits the missing stages of one copy.
pub struct GapFitter<'a> {
    pub(crate) benchmark: &'a Benchmark,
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
        let tuning = Tuning { held_rate_factor: 0.0, activation_weight: 1.0, ..Tuning::NEXT_TOKEN };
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
        let tapes = microbatches.map(|(tokens, next_tokens)| {
            self.run_microbatch(copy, segments, Microbatch { tokens, next_tokens }, tuning)
        });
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
            observations.extend(self.observe_rows(index + 1, &values));
        }
        Ok(observations)
    }

    /// Returns the gradients of the summed next-token loss that the held stages would send and receive in training.
    fn observe_gradients(&self, microbatch: Microbatch) -> Result<Observations, ModelError> {
        let objective = Objective { token_weight: 1.0, answers: None, get_boundary_gradient: |_, _: &[f32]| None };
        let gradients = microbatch.backpropagate(self.served, &[], &objective)?.input_gradients;
        Ok(gradients.iter().enumerate().filter_map(|(index, rows)| self.observe_rows(index, rows)).collect())
    }

    /// Returns the entry of [`Observations`] for the served `rows` at `boundary_index`, if that is next to a gap.
    fn observe_rows(&self, boundary_index: usize, rows: &[f32]) -> Option<(usize, Vec<f32>)> {
        let basis = self.bases.get(&boundary_index)?;
        Some((boundary_index, convert_to_values(&(convert_to_matrix(rows, basis.nrows()) * basis))))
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

    /// Returns the tapes of all loss terms for the stages of `segments`.
    fn run_microbatch(
        &self,
        copy: &Pipeline,
        segments: &[Range<usize>],
        microbatch: Microbatch,
        tuning: Tuning,
    ) -> Result<IndexedTapes, ModelError> {
        let Tuning { activation_weight, gradient_weight, top_logprob_count, .. } = tuning;
        let needs_observations = activation_weight > 0.0 || gradient_weight > 0.0;
        let observations =
            if needs_observations { self.observe_boundaries(microbatch.tokens)? } else { Observations::new() };
        let answers = top_logprob_count.map(|count| Answers::request(self.served, microbatch, count)).transpose()?;
        let token_weight = 1.0 / self.benchmark.config.training.batch_tokens as f32;
        let batch_fraction = token_weight * microbatch.tokens.len() as f32;
        let get_boundary_gradient = |boundary_index, values: &[f32]| {
            let targets = observations.get(&boundary_index)?;
            Some(compute_error_gradient(values, targets, activation_weight * batch_fraction))
        };
        let objective = Objective { token_weight, answers: answers.as_ref(), get_boundary_gradient };
        let mut tapes = Vec::new();
        for segment in segments {
            let input = observations.get(&segment.start).map_or(&[][..], Vec::as_slice);
            tapes.extend(microbatch.backpropagate(&copy[segment.clone()], input, &objective)?.tapes);
        }
        if gradient_weight > 0.0 {
            let gradients = self.observe_gradients(microbatch)?;
            for gap in self.gaps.iter().filter(|gap| gap.start > 0) {
                let recording = GapRecording {
                    input: &observations[&gap.start],
                    input_gradient: &gradients[&gap.start],
                    output_gradient: gradients.get(&gap.end).map(Vec::as_slice),
                };
                tapes.extend(recording.match_gradient(
                    &copy[gap.clone()],
                    microbatch,
                    gradient_weight * batch_fraction,
                )?);
            }
        }
        Ok(tapes)
    }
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
