//! Replaces each gap, a run of missing stages, by fitting it to the activations at its two boundaries.
//!
//! A coalition that holds the stages next to a gap can send prompts as a customer and record both boundaries. Inference
//! is deterministic, so the fitter computes those activations from the served model instead of sending every prompt
//! through the cluster. It reads only boundaries next to a held stage, in the basis of the held version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use shapeshift_model::{
    CodecConfig, GradientCodec, GradientSum, MatrixRole, ModelError, StageInput, StageState, WeightTape,
};

use crate::benchmark::DataOrder;
use crate::matrix::{
    Matrix, Side, convert_to_matrix, convert_to_values, project_weights, solve_least_squares, solve_procrustes,
    update_matrix,
};
use crate::{AuditError, Benchmark, Pipeline};

const MICROBATCH_TOKEN_COUNT: usize = 512;

/// The activations at each boundary next to a gap, by boundary index.
type Observations = BTreeMap<usize, Vec<f32>>;

/// Fits the missing stages of one copy.
pub struct GapFitter<'a> {
    benchmark: &'a Benchmark,
    served: &'a Pipeline,
    gaps: Vec<Range<usize>>,
    /// The transform from the served basis to the copy's, by the index of each boundary next to a gap.
    bases: BTreeMap<usize, Matrix>,
    skipping_copy: Pipeline,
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
                    copy[index - 1] = update_matrix(&copy[index - 1], MatrixRole::Exit, |exit| exit * transform)?;
                }
                (outgoing, incoming) => bases.extend(outgoing.or(incoming).map(|basis| (index, basis))),
            }
        }
        let missing: Vec<_> = (0..copy.len()).filter(|index| !held_stages.contains(index)).collect();
        let gaps = missing.chunk_by(|left, right| left + 1 == *right).map(|run| run[0]..run[0] + run.len()).collect();
        let fitter = Self { benchmark, served, gaps, bases, skipping_copy: Vec::new() };
        fitter.bridge_gaps(&mut copy)?;
        Ok(Self { skipping_copy: copy, ..fitter })
    }

    /// Returns the copy in which the missing stages are skipped.
    pub fn get_skipping_copy(&self) -> &Pipeline {
        &self.skipping_copy
    }

    /// Trains all gaps on the same `step_count` batches of prompts. A gap that ends the model predicts the prompts'
    /// next tokens, and any other minimizes the squared error of its output.
    pub fn fit_gaps(&self, step_count: u64) -> Result<Pipeline, AuditError> {
        let (config, codec_config) = (&self.benchmark.config, CodecConfig::UNCOMPRESSED);
        let length = MICROBATCH_TOKEN_COUNT.next_multiple_of(config.model.sequence_length);
        let mut copy = self.skipping_copy.clone();
        for step in 1..=step_count {
            let batch = self.benchmark.read_batch(DataOrder::Prompts, step)?;
            let microbatches = batch.inputs.par_chunks(length).zip(batch.targets.par_chunks(length));
            let tapes = microbatches.map(|(inputs, targets)| self.run_microbatch(&copy, inputs, targets));
            let mut stage_tapes: Vec<Vec<WeightTape>> = copy.iter().map(|_| Vec::new()).collect();
            for (index, tape) in tapes.collect::<Result<Vec<_>, _>>()?.into_iter().flatten() {
                stage_tapes[index].push(tape);
            }
            let rate_scale = config.optimizer.get_learning_rate_scale(step, step_count);
            copy.par_iter_mut().zip(stage_tapes).filter(|(_, tapes)| !tapes.is_empty()).try_for_each(
                |(stage, tapes)| {
                    let weights = stage.get_weights();
                    let mut sum = GradientSum::new(weights);
                    tapes.into_iter().for_each(|tape| weights.accumulate_gradient(tape, &mut sum));
                    let codec = GradientCodec::new(&config.model, weights.get_stage_index(), &codec_config);
                    let gradient = codec.encode(&sum, 0..codec.get_block_count());
                    *stage = Arc::new(stage.apply_update(&config.optimizer, &codec_config, rate_scale, &gradient)?);
                    Ok::<_, ModelError>(())
                },
            )?;
        }
        Ok(copy)
    }

    fn observe_boundaries(&self, tokens: &[u32]) -> Result<Observations, ModelError> {
        let (mut observations, mut values) = (Observations::new(), Vec::new());
        for index in 0..self.bases.last_key_value().map_or(0, |(index, _)| *index) {
            let input = if index == 0 { StageInput::Tokens(tokens) } else { StageInput::Activations(&values) };
            values = self.served[index].get_weights().evaluate(input)?;
            if let Some(basis) = self.bases.get(&(index + 1)) {
                observations.insert(index + 1, convert_to_values(&(convert_to_matrix(&values, basis.nrows()) * basis)));
            }
        }
        Ok(observations)
    }

    fn bridge_gaps(&self, copy: &mut Pipeline) -> Result<(), AuditError> {
        let tokens = self.benchmark.read_batch(DataOrder::Prompts, 1)?.inputs;
        let observations = self.observe_boundaries(&tokens)?;
        let width = self.benchmark.config.model.get_boundary_width();
        for gap in &self.gaps {
            let Some(targets) = observations.get(&gap.end).map(|it| convert_to_matrix(it, width)) else { continue };
            if gap.start == 0 {
                copy[0] = update_matrix(&copy[0], MatrixRole::Embedding, |it| average_tokens(it, &tokens, &targets))?;
            }
            let mut values = observations.get(&gap.start).cloned().unwrap_or_default();
            for index in gap.clone() {
                let input = if index == 0 { StageInput::Tokens(&tokens) } else { StageInput::Activations(&values) };
                values = copy[index].get_weights().evaluate(input)?;
            }
            // An embedding can take any basis, and an unconstrained map would make the gap ill-conditioned.
            let outputs = convert_to_matrix(&values, width);
            let map = match gap.start {
                0 => Matrix::identity(width, width) * (outputs.dot(&targets) / outputs.norm_squared()),
                _ => solve_least_squares(&outputs, &targets),
            };
            copy[gap.end - 1] = update_matrix(&copy[gap.end - 1], MatrixRole::Exit, |exit| exit * map)?;
        }
        Ok(())
    }

    /// Returns the tape of each missing stage, with its index.
    fn run_microbatch(
        &self,
        copy: &Pipeline,
        tokens: &[u32],
        next_tokens: &[u32],
    ) -> Result<Vec<(usize, WeightTape)>, ModelError> {
        let observations = self.observe_boundaries(tokens)?;
        let token_weight = 1.0 / self.benchmark.config.training.batch_tokens as f32;
        let mut weight_tapes = Vec::new();
        for gap in &self.gaps {
            // The activations during the forward pass, and their gradient afterward.
            let mut values = observations.get(&gap.start).cloned().unwrap_or_default();
            let mut tapes = Vec::new();
            for (index, weights) in gap.clone().zip(copy[gap.clone()].iter().map(|it| StageState::get_weights(it))) {
                let input = if index == 0 { StageInput::Tokens(tokens) } else { StageInput::Activations(&values) };
                if weights.is_last_stage() {
                    let (_, gradient, tape) = weights.compute_loss(input, next_tokens, token_weight)?;
                    values = gradient;
                    weight_tapes.push((index, tape));
                } else {
                    let (output, tape) = weights.forward(input)?;
                    values = output;
                    tapes.push((index, tape));
                }
            }
            if let Some(targets) = observations.get(&gap.end) {
                let mean_square = targets.iter().map(|target| target * target).sum::<f32>() / tokens.len() as f32;
                let scale = token_weight / mean_square.max(f32::MIN_POSITIVE);
                values.iter_mut().zip(targets).for_each(|(value, target)| *value = (*value - target) * scale);
            }
            for (index, tape) in tapes.into_iter().rev() {
                let (gradient, tape) = copy[index].get_weights().backward(tape, &values)?;
                values = gradient;
                weight_tapes.push((index, tape));
            }
        }
        Ok(weight_tapes)
    }
}

/// Sets the row of each token that occurs to the mean of its `targets`, which are scaled to a mean square of 1.
fn average_tokens(mut embedding: Matrix, tokens: &[u32], targets: &Matrix) -> Matrix {
    let scale = (targets.len() as f64 / targets.norm_squared()).sqrt();
    let mut counts = vec![0.0; embedding.nrows()];
    for (token, target) in tokens.iter().map(|token| *token as usize).zip(targets.row_iter()) {
        counts[token] += 1.0;
        for (value, target) in embedding.row_mut(token).iter_mut().zip(&target) {
            *value += (scale * target - *value) / counts[token];
        }
    }
    embedding
}
