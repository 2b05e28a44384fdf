//! A stage's weights and the sum of their gradients.

use shapeshift_kernels::{Allocator, Buffer};

use crate::passes::PassCache;
use crate::{Layout, ModelConfig, ModelError};

/// The most weights in a stage whose per-step buffers are never freed. In larger stages, products outweigh page faults.
const MAX_SMALL_STAGE_VALUE_COUNT: usize = 4 << 20;

/// The immutable weights of one stage.
pub struct StageWeights {
    config: ModelConfig,
    stage_index: usize,
    layout: Layout,
    values: Vec<f32>,
    pub(crate) pass_cache: PassCache,
}

impl StageWeights {
    /// Wraps a flat buffer in the order of [`Layout::new`].
    pub fn new(config: &ModelConfig, stage_index: usize, values: Vec<f32>) -> Result<Self, ModelError> {
        ModelError::check_config(
            stage_index < config.stage_count,
            "stage_index",
            stage_index,
            format!("must be below stage_count {}", config.stage_count),
        )?;
        let layout = Layout::new(config, stage_index);
        ModelError::check_length("weight buffer", values.len(), layout.get_value_count())?;
        Ok(Self { config: config.clone(), stage_index, layout, values, pass_cache: PassCache::default() })
    }

    /// Returns the model's configuration.
    pub fn get_config(&self) -> &ModelConfig {
        &self.config
    }

    /// Returns the stage's index in the pipeline.
    pub fn get_stage_index(&self) -> usize {
        self.stage_index
    }

    /// Returns whether the stage ends in the head.
    pub fn is_last_stage(&self) -> bool {
        self.stage_index + 1 == self.config.stage_count
    }

    /// Returns the layout of the flat buffer.
    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns whether the process keeps the memory of this stage's tapes and gradient sums for later steps.
    pub fn retains_step_memory(&self) -> bool {
        self.values.len() <= MAX_SMALL_STAGE_VALUE_COUNT
    }

    /// Returns the allocator for buffers that last up to a step and recur in the next one.
    pub(crate) fn get_step_allocator(&self) -> Allocator {
        if self.retains_step_memory() { Buffer::allocate_retained } else { Buffer::allocate }
    }

    /// Returns the flat buffer.
    pub fn as_slice(&self) -> &[f32] {
        &self.values
    }

    /// Returns the layout and the flat buffer of weights that no pass has used yet.
    pub(crate) fn split_mut(&mut self) -> (&Layout, &mut [f32]) {
        (&self.layout, &mut self.values)
    }
}

/// Omits the values, which are secret.
impl std::fmt::Debug for StageWeights {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("StageWeights").field("stage_index", &self.stage_index).finish_non_exhaustive()
    }
}

/// The sum of microbatch gradients, in the layout of the stage's trainable matrices.
#[derive(Clone, Debug, PartialEq)]
pub struct GradientSum {
    values: Buffer,
}

impl GradientSum {
    /// Returns a zero gradient for `weights`.
    pub fn new(weights: &StageWeights) -> Self {
        let mut values = weights.get_step_allocator()(weights.layout.get_trainable_value_count());
        values.fill(0.0);
        Self { values }
    }

    /// Returns the flat buffer.
    pub fn as_slice(&self) -> &[f32] {
        &self.values
    }

    /// Returns the flat buffer for modification.
    pub fn as_mut_slice(&mut self) -> &mut [f32] {
        &mut self.values
    }
}
