//! A stage's weights and the sum of their gradients.

use std::sync::{Arc, Weak};

use shapeshift_kernels::{Allocator, Buffer};

use crate::passes::PassCache;
use crate::{BoundaryBases, Layout, ModelConfig, ModelError};

/// The most weights in a stage whose per-step buffers are never freed. In larger stages, products outweigh page faults.
const MAX_SMALL_STAGE_VALUE_COUNT: usize = 4 << 20;

/// The immutable weights of one stage. Clones share their memory.
#[derive(Clone)]
pub struct StageWeights {
    config: ModelConfig,
    stage_index: usize,
    layout: Layout,
    values: Arc<Vec<f32>>,
    pub(crate) pass_cache: Arc<PassCache>,
    /// `None` if the matrices are in the bases of the boundaries, as before the first rotation.
    bases: Option<Arc<BoundaryBases>>,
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
        let (config, values) = (config.clone(), Arc::new(values));
        Ok(Self { config, stage_index, layout, values, pass_cache: Arc::default(), bases: None })
    }

    /// Returns the weights with another flat buffer and the same bases. Panics if `values` has another length.
    pub fn with_values(&self, values: Vec<f32>) -> Self {
        assert_eq!(values.len(), self.values.len(), "the length of values differs from the layout's");
        Self { values: Arc::new(values), pass_cache: Arc::default(), ..self.clone() }
    }

    pub(crate) fn with_sequence_length(&self, sequence_length: usize) -> Self {
        let config = ModelConfig { sequence_length, ..self.config.clone() };
        Self { config, pass_cache: Arc::default(), ..self.clone() }
    }

    pub(crate) fn with_bases(&self, bases: Option<Arc<BoundaryBases>>) -> Self {
        Self { bases, ..self.clone() }
    }

    /// Returns the matrices that the passes apply between the flat buffer's bases and the boundaries.
    pub fn get_bases(&self) -> Option<&Arc<BoundaryBases>> {
        self.bases.as_ref()
    }

    /// Identifies the flat buffer, which the versions before and after a boundary fold share.
    pub fn downgrade_values(&self) -> Weak<Vec<f32>> {
        Arc::downgrade(&self.values)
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
        (&self.layout, Arc::make_mut(&mut self.values).as_mut_slice())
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
        let value_count = weights.layout.get_trainable_value_count();
        if !weights.retains_step_memory() {
            return Self { values: Buffer::allocate_zeroed_in_parallel(value_count) };
        }
        let mut values = Buffer::allocate_retained(value_count);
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
