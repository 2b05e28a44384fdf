//! The rounded state of a large stage (`journal/compact-stage.md`).
//!
//! Each update rounds the weights and the momentum to integers, stochastically but alike on every replica. Versions hold
//! the entropy-coded matrices, which are also their snapshots, and a job decodes one matrix at a time.

mod block;
mod matrix;
mod spacing;

use std::borrow::Cow;
use std::marker::PhantomData;

use shapeshift_kernels::Buffer;

pub(crate) use self::matrix::RoundedMatrix;
pub(crate) use self::spacing::StateRounding;
use crate::digest::hash_values;
use crate::numeric::{Element, copy_in_parallel, split_buffer};
use crate::{MatrixLayout, OptimizerConfig, StageState};

/// The unrounded values of one matrix. Unlike a `Vec`, it is not zeroed on one thread before all threads overwrite it.
pub(crate) struct MatrixCopy<T> {
    buffer: Buffer<f64>,
    length: usize,
    element_type: PhantomData<T>,
}

impl<T: Element> MatrixCopy<T> {
    fn allocate(length: usize) -> Self {
        let buffer = Buffer::allocate((length * size_of::<T>()).div_ceil(size_of::<f64>()));
        Self { buffer, length, element_type: PhantomData }
    }

    pub fn get_values_mut(&mut self) -> &mut [T] {
        &mut bytemuck::cast_slice_mut(&mut self.buffer)[..self.length]
    }
}

/// The values of consecutive matrices of a [`crate::Layout`].
#[derive(Clone)]
pub(crate) enum MatrixValues<T> {
    /// A flat buffer.
    Dense(Vec<T>),
    /// By layout index.
    Rounded(Vec<RoundedMatrix>),
}

impl<T> Default for MatrixValues<T> {
    fn default() -> Self {
        Self::Dense(Vec::new())
    }
}

impl<T: Element> MatrixValues<T> {
    /// Returns `matrix`, which has `index` in the layout, or `None` if the values end before it.
    pub fn read_matrix(&self, index: usize, matrix: &MatrixLayout) -> Option<Cow<'_, [T]>> {
        match self {
            Self::Dense(values) => values.get(matrix.get_range()).map(Cow::Borrowed),
            Self::Rounded(matrices) => matrices.get(index).map(|rounded| rounded.decode_values().into()),
        }
    }

    /// Returns a copy of `matrix`, which has `index` in the layout, or zeros if the values end before it. It uses Rayon.
    pub fn copy_matrix(&self, index: usize, matrix: &MatrixLayout) -> MatrixCopy<T> {
        let mut copy = MatrixCopy::allocate(matrix.get_range().len());
        let values = copy.get_values_mut();
        match self {
            Self::Rounded(matrices) if index < matrices.len() => matrices[index].decode_in_parallel(values),
            _ => match self.read_matrix(index, matrix) {
                Some(stored_values) => values.copy_from_slice(&stored_values),
                None => bytemuck::fill_zeroes(values),
            },
        }
        copy
    }

    /// Returns the flat buffer of `matrices`, which must be all that it holds.
    pub fn to_vec(&self, matrices: &[MatrixLayout]) -> Vec<T> {
        match self {
            Self::Dense(values) => copy_in_parallel(values),
            Self::Rounded(rounded) => {
                let lengths = matrices.iter().map(|matrix| matrix.get_range().len());
                let mut values = bytemuck::zeroed_vec(lengths.clone().sum());
                let slices = split_buffer(&mut values, lengths);
                rounded.iter().zip(slices).for_each(|(matrix, values)| matrix.decode_in_parallel(values));
                values
            }
        }
    }

    /// Returns the hash of `matrix`, which has `index` in the layout.
    pub fn hash_matrix(&self, index: usize, matrix: &MatrixLayout) -> [u8; 32] {
        match self {
            Self::Rounded(matrices) if index < matrices.len() => matrices[index].get_digest(),
            _ => hash_values(&self.read_matrix(index, matrix).unwrap_or_default()),
        }
    }
}

impl StageState {
    /// Returns this initial state with its weights rounded as an update at a low rate would round them.
    pub(crate) fn round_initial_weights(&self, config: &OptimizerConfig) -> Self {
        let weights = self.get_weights();
        let rounding =
            StateRounding { config, learning_rate_scale: 0.0, update_count: 0, stage_index: weights.get_stage_index() };
        let matrices = weights.get_layout().get_matrices().iter().enumerate();
        let matrices = matrices.map(|(index, matrix)| rounding.round_weights(matrix, &weights.read_matrix(index)));
        let weights = weights.with_stored_values(MatrixValues::Rounded(matrices.collect()));
        Self::from_parts(weights, None, Default::default(), self.get_data_seed())
    }
}
