//! A stage's weights and the sum of their gradients.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use shapeshift_kernels::{Allocator, Buffer};

use crate::passes::PassCache;
use crate::rounding::MatrixValues;
use crate::sampler::mix_bits;
use crate::{BoundaryBases, Layout, ModelConfig, ModelError};

/// The most weights in a stage whose per-step buffers are never freed. In larger stages, products outweigh page faults.
const MAX_SMALL_STAGE_VALUE_COUNT: usize = 4 << 20;

/// The matrices of [`StageWeights`].
pub struct WeightValues {
    stored: MatrixValues<f32>,
    /// The bound of the relative errors that rounded matrices get when they are decoded.
    max_error: Option<f32>,
    /// See [`StageWeights::as_slice`].
    decoded: OnceLock<Vec<f32>>,
}

impl From<MatrixValues<f32>> for Arc<WeightValues> {
    fn from(stored: MatrixValues<f32>) -> Self {
        Self::new(WeightValues { stored, max_error: None, decoded: OnceLock::new() })
    }
}

/// Gives `values`, which start at `offset` in the flat buffer, uniform relative errors of up to `max_error`.
fn perturb_values(values: &mut [f32], offset: usize, max_error: f32) {
    let error_unit = max_error / (1 << 15) as f32;
    for (index, value) in (offset as u64..).zip(values) {
        *value *= 1.0 + f32::from(mix_bits(index) as i16) * error_unit;
    }
}

/// The immutable weights of one stage. Clones share their memory.
#[derive(Clone)]
pub struct StageWeights {
    config: ModelConfig,
    stage_index: usize,
    layout: Layout,
    values: Arc<WeightValues>,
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
        ModelError::check_length("weight buffer", values.len(), Layout::new(config, stage_index).get_value_count())?;
        Ok(Self::from_stored_values(config, stage_index, MatrixValues::Dense(values)))
    }

    /// `values` must have all matrices of the stage's layout.
    pub(crate) fn from_stored_values(config: &ModelConfig, stage_index: usize, values: MatrixValues<f32>) -> Self {
        let (layout, config) = (Layout::new(config, stage_index), config.clone());
        Self { config, stage_index, layout, values: values.into(), pass_cache: Arc::default(), bases: None }
    }

    /// Returns the weights with another flat buffer and the same bases. Panics if `values` has another length.
    pub fn with_values(&self, values: Vec<f32>) -> Self {
        assert_eq!(values.len(), self.layout.get_value_count(), "the length of values differs from the layout's");
        self.with_stored_values(MatrixValues::Dense(values))
    }

    pub(crate) fn with_stored_values(&self, values: MatrixValues<f32>) -> Self {
        Self { values: values.into(), pass_cache: Arc::default(), ..self.clone() }
    }

    /// Returns weights for passes, with relative errors of up to `max_error`. Rounded ones share these matrices.
    pub(crate) fn with_errors(&self, max_error: f32) -> Self {
        let mut stored = self.values.stored.clone();
        if let MatrixValues::Dense(values) = &mut stored {
            perturb_values(values, 0, max_error);
        }
        let values =
            WeightValues { stored, max_error: self.is_rounded().then_some(max_error), decoded: OnceLock::new() };
        Self { values: Arc::new(values), pass_cache: Arc::default(), ..self.clone() }
    }

    pub(crate) fn with_sequence_length(&self, sequence_length: usize) -> Self {
        let config = ModelConfig { sequence_length, ..self.config.clone() };
        Self { config, pass_cache: Arc::default(), ..self.clone() }
    }

    /// `None` keeps the present value.
    pub(crate) fn with_rope_theta(self, rope_theta: Option<f32>) -> Self {
        let Some(rope_theta) = rope_theta.filter(|value| *value != self.config.rope_theta) else { return self };
        Self { config: ModelConfig { rope_theta, ..self.config }, pass_cache: Arc::default(), ..self }
    }

    pub(crate) fn with_bases(&self, bases: Option<Arc<BoundaryBases>>) -> Self {
        Self { bases, ..self.clone() }
    }

    /// Returns the matrices that the passes apply between the flat buffer's bases and the boundaries.
    pub fn get_bases(&self) -> Option<&Arc<BoundaryBases>> {
        self.bases.as_ref()
    }

    /// Identifies the matrices, which the versions before and after a boundary fold share.
    pub fn downgrade_values(&self) -> Weak<WeightValues> {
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
        self.layout.get_value_count() <= MAX_SMALL_STAGE_VALUE_COUNT
    }

    /// Returns the allocator for buffers that last up to a step and recur in the next one.
    pub(crate) fn get_step_allocator(&self) -> Allocator {
        if self.retains_step_memory() { Buffer::allocate_retained } else { Buffer::allocate }
    }

    pub(crate) fn get_stored_values(&self) -> &MatrixValues<f32> {
        &self.values.stored
    }

    /// Returns whether the matrices are held entropy-coded, as [`crate::CodecConfig::rounds_state`] selects.
    pub fn is_rounded(&self) -> bool {
        matches!(self.values.stored, MatrixValues::Rounded(_))
    }

    /// Returns the matrix at `index` in the layout. Rounded weights decode it, without Rayon.
    pub fn read_matrix(&self, index: usize) -> Cow<'_, [f32]> {
        let matrix = &self.layout.get_matrices()[index];
        let mut values = self.values.stored.read_matrix(index, matrix).expect("weights have every matrix");
        self.values.max_error.inspect(|max_error| perturb_values(values.to_mut(), matrix.offset, *max_error));
        values
    }

    /// Returns a copy of the flat buffer.
    pub fn to_vec(&self) -> Vec<f32> {
        let mut values = self.values.stored.to_vec(self.layout.get_matrices());
        self.values.max_error.inspect(|max_error| perturb_values(&mut values, 0, *max_error));
        values
    }

    /// Returns the flat buffer. Rounded weights keep it from then on, so a node's jobs use [`Self::read_matrix`] instead.
    pub fn as_slice(&self) -> &[f32] {
        match (&self.values.stored, self.values.decoded.get()) {
            (MatrixValues::Dense(values), _) | (_, Some(values)) => values,
            (MatrixValues::Rounded(_), None) => {
                // Decoding may run other Rayon tasks on this thread, so it must precede the initialization.
                let values = self.to_vec();
                self.values.decoded.get_or_init(|| values)
            }
        }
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
    /// The index of the first value in the flat buffer. It is 0 unless this is a copy of some matrices of a device's sum.
    offset: usize,
    values: Buffer,
}

impl GradientSum {
    /// Returns a zero gradient for `weights`.
    pub fn new(weights: &StageWeights) -> Self {
        let value_count = weights.layout.get_trainable_value_count();
        if !weights.retains_step_memory() {
            return Self::create_window(0..value_count);
        }
        let mut values = Buffer::allocate_retained(value_count);
        values.fill(0.0);
        Self { offset: 0, values }
    }

    /// Returns zeros for only the `value_indices` of a gradient.
    pub fn create_window(value_indices: Range<usize>) -> Self {
        Self { offset: value_indices.start, values: Buffer::allocate_zeroed_in_parallel(value_indices.len()) }
    }

    pub fn contains_values(&self, value_indices: &Range<usize>) -> bool {
        value_indices.is_empty()
            || (self.offset <= value_indices.start && value_indices.end <= self.offset + self.values.len())
    }

    fn convert_indices(&self, value_indices: Range<usize>) -> Range<usize> {
        if value_indices.is_empty() { 0..0 } else { value_indices.start - self.offset..value_indices.end - self.offset }
    }

    /// Panics unless [`Self::contains_values`].
    pub fn get_values(&self, value_indices: Range<usize>) -> &[f32] {
        &self.values[self.convert_indices(value_indices)]
    }

    /// Panics unless [`Self::contains_values`].
    pub fn get_values_mut(&mut self, value_indices: Range<usize>) -> &mut [f32] {
        let indices = self.convert_indices(value_indices);
        &mut self.values[indices]
    }

    /// Returns the flat buffer, or the window of it.
    pub fn as_slice(&self) -> &[f32] {
        &self.values
    }

    /// Returns the flat buffer for modification.
    pub fn as_mut_slice(&mut self) -> &mut [f32] {
        &mut self.values
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OptimizerConfig, Seed, StageState};

    #[test]
    fn rounded_and_dense_weights_get_the_same_errors() {
        let state = StageState::initialize(&ModelConfig::default(), 0, &Seed::from_bytes([1; 32]));
        let rounded = state.round_initial_weights(&OptimizerConfig::default()).get_weights().clone();
        let [actual, expected] = [&rounded, &rounded.with_values(rounded.to_vec())].map(|it| it.with_errors(0.01));
        assert!(actual.is_rounded() && actual.to_vec() == expected.to_vec() && actual.to_vec() != rounded.to_vec());
        assert!(actual.read_matrix(2) == expected.read_matrix(2));
    }
}
