//! Training and evaluation with the audited run's batch, optimizer and corpus.

use std::ops::RangeInclusive;

use shapeshift_data::{Dataset, Sequences};
use shapeshift_model::{OptimizerConfig, ReferenceTrainer, Seed, compute_mean_loss};
use shapeshift_protocol::RunConfig;

use crate::{AuditError, Pipeline};

/// A copy works once its loss is within this fraction of the served loss.
pub const LOSS_TOLERANCE: f64 = 0.05;
const VALIDATION_TOKEN_COUNT: usize = 1 << 15;
const FIRST_BUDGET_STEP_COUNT: u64 = 4;
const BUDGET_GROWTH_FACTOR: f64 = 1.5;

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

    /// Trains the collective's model for all configured steps.
    pub fn train_model(&self) -> Result<Pipeline, AuditError> {
        let RunConfig { model, optimizer, training, .. } = &self.config;
        let mut trainer = ReferenceTrainer::new(model, optimizer, self.seed, training.steps)?;
        self.train_steps(&mut trainer, DataOrder::Collective, 1..=training.steps)?;
        Ok(trainer.get_stages().to_vec())
    }

    /// Returns the steps that new initial weights need to reach `target_loss`, at most the configured steps.
    pub fn count_scratch_steps(&self, target_loss: f64) -> Result<f64, AuditError> {
        let RunConfig { model, optimizer, training, .. } = &self.config;
        let stages = ReferenceTrainer::new(model, optimizer, !self.seed, training.steps)?.get_stages().to_vec();
        Ok(self.count_steps(&stages, 1.0, target_loss, training.steps)?.unwrap_or(training.steps as f64))
    }

    /// Returns enough prompts to determine a boundary's basis, each of a different length.
    pub fn create_prompts(&self) -> Result<Vec<Vec<u32>>, AuditError> {
        let (width, length) = (self.config.model.get_boundary_width(), self.config.model.sequence_length);
        let count = (4 * width).div_ceil(length).min(length / 2);
        let sequences = self.dataset.read_training_sequences(&[0; 32], 0..count as u64, length)?;
        let prompts = sequences.inputs.chunks(length).zip(1..);
        Ok(prompts.map(|(tokens, omitted_count)| tokens[omitted_count..].to_vec()).collect())
    }

    /// Returns the batch of the 1-based `step`.
    pub(crate) fn read_batch(&self, order: DataOrder, step: u64) -> Result<Sequences, AuditError> {
        let (count, length) = (self.config.get_sequences_per_step() as u64, self.config.model.sequence_length);
        let seed = Seed::derive_stage_seed(self.seed, 0).derive_child("audit data order", order as u64);
        Ok(self.dataset.read_training_sequences(seed.as_bytes(), (step - 1) * count..step * count, length)?)
    }

    fn train_steps(
        &self,
        trainer: &mut ReferenceTrainer,
        order: DataOrder,
        steps: RangeInclusive<u64>,
    ) -> Result<(), AuditError> {
        for step in steps {
            let batch = self.read_batch(order, step)?;
            trainer.train_step(&batch.inputs, &batch.targets)?;
        }
        Ok(())
    }

    /// Returns the steps after which `stages` reach `target_loss`, or `None` if `max_step_count` is not enough.
    ///
    /// One run trains at `rate_factor` times the peak rates. For each of a geometric sequence of budgets, a branch of it
    /// decays the rates to 0. The result is interpolated between the last two budgets.
    pub(crate) fn count_steps(
        &self,
        stages: &Pipeline,
        rate_factor: f32,
        target_loss: f64,
        max_step_count: u64,
    ) -> Result<Option<f64>, AuditError> {
        let mut previous = (0, self.compute_loss(stages)?);
        if previous.1 <= target_loss {
            return Ok(Some(0.0));
        }
        let peak = &self.config.optimizer;
        let constant = OptimizerConfig {
            muon_learning_rate: rate_factor * peak.muon_learning_rate,
            boundary_learning_rate: rate_factor * peak.boundary_learning_rate,
            embedding_learning_rate: rate_factor * peak.embedding_learning_rate,
            head_learning_rate: rate_factor * peak.head_learning_rate,
            decay_fraction: 0.0,
            ..peak.clone()
        };
        let decaying = OptimizerConfig { decay_fraction: peak.decay_fraction, ..constant.clone() };
        let mut trunk = ReferenceTrainer::from_stages(stages.clone(), &constant, 0, self.config.training.steps)?;
        let mut trunk_step = 0;
        while previous.0 < max_step_count {
            let budget = ((previous.0 as f64 * BUDGET_GROWTH_FACTOR) as u64).max(FIRST_BUDGET_STEP_COUNT);
            let budget = budget.min(max_step_count);
            let branch_step = ((budget as f32 * (1.0 - peak.decay_fraction)) as u64).max(trunk_step);
            self.train_steps(&mut trunk, DataOrder::FineTuning, trunk_step + 1..=branch_step)?;
            trunk_step = branch_step;
            let mut branch = ReferenceTrainer::from_stages(trunk.get_stages().to_vec(), &decaying, trunk_step, budget)?;
            self.train_steps(&mut branch, DataOrder::FineTuning, trunk_step + 1..=budget)?;
            let loss = self.compute_loss(&branch.get_stages().to_vec())?;
            if loss <= target_loss {
                let fraction = (previous.1 - target_loss) / (previous.1 - loss);
                let [lower, upper] = [previous.0.max(1), budget].map(|step_count| step_count as f64);
                return Ok(Some(lower * (upper / lower).powf(fraction)));
            }
            previous = (budget, loss);
        }
        Ok(None)
    }
}
