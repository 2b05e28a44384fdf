//! Training and evaluation with the audited run's batch, optimizer and corpus.

use std::ops::RangeInclusive;

use shapeshift_data::{Dataset, Sequences};
use shapeshift_model::{MatrixRole, OptimizerConfig, ReferenceTrainer, Seed, compute_mean_loss};
use shapeshift_protocol::RunConfig;

use crate::matrix::update_matrix;
use crate::{AuditError, Pipeline};

/// A copy works once its loss is within this fraction of the served loss.
pub const LOSS_TOLERANCE: f64 = 0.05;
const VALIDATION_TOKEN_COUNT: usize = 1 << 15;
const FIRST_BUDGET_STEP_COUNT: u64 = 4;
const BUDGET_GROWTH_FACTOR: f64 = 1.5;
/// A copy starts with an embedding of about this deviation, which shortens training by itself. Training from scratch
/// tries it too, so that a share measures only what the held stages give.
const LARGE_EMBEDDING_SCALE: f64 = 5.0;

/// The independent data orders of an audit.
#[derive(Clone, Copy)]
pub(crate) enum DataOrder {
    Collective,
    Prompts,
    FineTuning,
}

/// Trains and evaluates whole models in one process.
pub struct Benchmark {
    pub(crate) config: RunConfig,
    dataset: Dataset,
    validation: Sequences,
    seed: u64,
}

impl Benchmark {
    /// `seed` fixes the initial weights and the data orders.
    pub fn new(config: RunConfig, dataset: Dataset, seed: u64) -> Result<Self, AuditError> {
        let length = config.model.sequence_length;
        let validation = dataset.read_validation_sequences(VALIDATION_TOKEN_COUNT.div_ceil(length), length)?;
        Ok(Self { config, dataset, validation, seed })
    }

    /// Returns the validation loss in nats per token.
    pub fn compute_loss(&self, stages: &Pipeline) -> Result<f64, AuditError> {
        Ok(compute_mean_loss(stages, &self.validation.inputs, &self.validation.targets)?)
    }

    /// Trains the collective's model for the first `step_count` of the configured steps.
    pub fn train_model(&self, step_count: u64) -> Result<Pipeline, AuditError> {
        let RunConfig { model, optimizer, training, .. } = &self.config;
        let mut trainer = ReferenceTrainer::new(model, optimizer, self.seed, training.steps)?;
        for step in 1..=step_count {
            let batch = self.read_batch(DataOrder::Collective, step)?;
            trainer.train_step(&batch.inputs, &batch.targets)?;
        }
        Ok(trainer.get_stages().to_vec())
    }

    /// Returns the steps that new initial weights need to reach `target_loss`, at most the configured steps: first
    /// with the run's initialization, then with the better of that and a larger embedding.
    pub fn count_scratch_steps(&self, target_loss: f64) -> Result<[f64; 2], AuditError> {
        let train_step = |stages: &Pipeline, batch: &Sequences, rate_scale| {
            let constant =
                OptimizerConfig { warmup_fraction: 0.0, decay_fraction: 0.0, ..self.scale_rates(rate_scale) };
            let mut trainer = ReferenceTrainer::from_stages(stages.clone(), &constant, 0, 1)?;
            trainer.train_step(&batch.inputs, &batch.targets)?;
            Ok(trainer.get_stages().to_vec())
        };
        let count_steps = |stages: &Pipeline, limit: f64| {
            self.count_steps(stages, train_step, target_loss, limit as u64).map(|count| count.unwrap_or(limit))
        };
        let untuned_count = count_steps(&self.initialize_model(false)?, self.config.training.steps as f64)?;
        Ok([untuned_count, count_steps(&self.initialize_model(true)?, untuned_count)?])
    }

    /// Returns the initial weights of training from scratch.
    pub fn initialize_model(&self, has_large_embedding: bool) -> Result<Pipeline, AuditError> {
        let RunConfig { model, optimizer, training, .. } = &self.config;
        let mut stages = ReferenceTrainer::new(model, optimizer, !self.seed, training.steps)?.get_stages().to_vec();
        if has_large_embedding {
            stages[0] = update_matrix(&stages[0], MatrixRole::Embedding, |it| it * LARGE_EMBEDDING_SCALE)?;
        }
        Ok(stages)
    }

    /// Returns enough prompts to determine a boundary's basis, each of a different length.
    pub fn create_prompts(&self) -> Result<Vec<Vec<u32>>, AuditError> {
        let (width, length) = (self.config.model.get_boundary_width(), self.config.model.sequence_length);
        let count = (4 * width).div_ceil(length).min(length / 2);
        let sequences = self.dataset.read_training_sequences(&[0; 32], 0..count as u64, length)?;
        let prompts = sequences.inputs.chunks(length).zip(1..);
        Ok(prompts.map(|(tokens, omitted_count)| tokens[omitted_count..].to_vec()).collect())
    }

    /// Returns the run's optimizer with every peak rate multiplied by `rate_factor`.
    pub(crate) fn scale_rates(&self, rate_factor: f32) -> OptimizerConfig {
        let peak = &self.config.optimizer;
        OptimizerConfig {
            muon_learning_rate: rate_factor * peak.muon_learning_rate,
            boundary_learning_rate: rate_factor * peak.boundary_learning_rate,
            embedding_learning_rate: rate_factor * peak.embedding_learning_rate,
            head_learning_rate: rate_factor * peak.head_learning_rate,
            ..peak.clone()
        }
    }

    /// Returns the batch of the 1-based `step`.
    pub(crate) fn read_batch(&self, order: DataOrder, step: u64) -> Result<Sequences, AuditError> {
        let (count, length) = (self.config.get_sequences_per_step() as u64, self.config.model.sequence_length);
        let seed = Seed::derive_stage_seed(self.seed, 0).derive_child("audit data order", order as u64);
        Ok(self.dataset.read_training_sequences(seed.as_bytes(), (step - 1) * count..step * count, length)?)
    }

    /// Returns the steps after which `stages` reach `target_loss`, or `None` if `max_step_count` is not enough.
    ///
    /// One run calls `train_step` with a rate scale that warms up to 1. For each of a geometric sequence of budgets, a
    /// branch of it decays the scale to 0. The branches run from the largest budget down to the first that is
    /// insufficient, and the result is interpolated between the last two.
    pub(crate) fn count_steps(
        &self,
        stages: &Pipeline,
        train_step: impl Fn(&Pipeline, &Sequences, f32) -> Result<Pipeline, AuditError>,
        target_loss: f64,
        max_step_count: u64,
    ) -> Result<Option<f64>, AuditError> {
        let initial_loss = self.compute_loss(stages)?;
        if initial_loss <= target_loss {
            return Ok(Some(0.0));
        }
        let optimizer = &self.config.optimizer;
        let constant = OptimizerConfig { decay_fraction: 0.0, ..optimizer.clone() };
        let train_steps = |start: Pipeline, schedule: &OptimizerConfig, mut steps: RangeInclusive<u64>, total_steps| {
            steps.try_fold(start, |stages, step| {
                let batch = self.read_batch(DataOrder::FineTuning, step)?;
                train_step(&stages, &batch, schedule.get_learning_rate_scale(step, total_steps))
            })
        };
        let (mut trunk, mut trunk_step, mut budget, mut branches) = (stages.clone(), 0, 0, Vec::new());
        while budget < max_step_count {
            budget = ((budget as f64 * BUDGET_GROWTH_FACTOR) as u64).max(FIRST_BUDGET_STEP_COUNT).min(max_step_count);
            let branch_step = ((budget as f32 * (1.0 - optimizer.decay_fraction)) as u64).max(trunk_step);
            trunk = train_steps(trunk, &constant, trunk_step + 1..=branch_step, self.config.training.steps)?;
            trunk_step = branch_step;
            branches.push((trunk.clone(), branch_step, budget));
        }
        let (mut sufficient, mut insufficient) = (None, (1, initial_loss));
        for (start, branch_step, budget) in branches.into_iter().rev() {
            let loss = self.compute_loss(&train_steps(start, optimizer, branch_step + 1..=budget, budget)?)?;
            if loss <= target_loss {
                sufficient = Some((budget, loss));
            } else {
                insufficient = (budget, loss);
                break;
            }
        }
        Ok(sufficient.map(|(budget, loss)| {
            let fraction = (insufficient.1 - target_loss) / (insufficient.1 - loss);
            let [lower, upper] = [insufficient.0, budget].map(|step_count| step_count as f64);
            lower * (upper / lower).powf(fraction)
        }))
    }
}
