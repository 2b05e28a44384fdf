//! Muon and row-wise Adam. Both commute with orthogonal changes of basis, so their state can be folded.

mod config;
mod kernels;
mod newton_schulz;
mod orthogonalization;

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rayon::prelude::*;
use shapeshift_kernels::run_vectorized;

use crate::codec::whitened::Subspace;
use crate::numeric::{Bf16, compute_squared_norm, get_min_task_length};
use crate::rounding::MatrixValues;
use crate::{Basis, Layout, MatrixLayout, MatrixRole};
pub use config::OptimizerConfig;
use kernels::HostKernels;
pub use kernels::{MatrixRegion, MuonKernels};
use orthogonalization::add_orthogonalized;

const ADAM_EPSILON: f32 = 1e-10;
/// Over the learning rate. Pure noise gives 0.23 with `adam_beta1` 0.9, and the rows of rare tokens less.
const ADAM_UPDATE_RMS: f32 = 0.125;
/// The Frobenius norm below which a Muon direction counts as zero; its reciprocal must fit in f32.
const MIN_DIRECTION_NORM: f64 = 1e-30;

/// The moments of one stage. All buffers are empty until the first update.
#[derive(Clone, Default)]
pub(crate) struct OptimizerState {
    pub(crate) update_count: u64,
    /// Muon's momentum or Adam's first moment, in the layout of the trainable matrices.
    pub(crate) momentum: MatrixValues<Bf16>,
    /// Adam's second moment for each row of the embedding, then of the head.
    pub(crate) second_moments: Vec<f32>,
    /// One for each trainable matrix, after the first update with the whitened codec.
    pub(crate) subspaces: Vec<Subspace>,
    /// The last [`OptimizerConfig::rope_theta`] that an update had. It replaces the value of the genesis.
    pub(crate) rope_theta: Option<f32>,
}

/// Returns the number of second moments that `matrix` has: 0 unless Adam trains it.
pub(crate) fn get_second_moment_count(matrix: &MatrixLayout) -> usize {
    if matches!(matrix.role, MatrixRole::Embedding | MatrixRole::Head) { matrix.row_count } else { 0 }
}

impl OptimizerState {
    /// Returns the state from which the next step starts: a higher update count, and the same moments apart from the momentum.
    pub(crate) fn start_step(&self, layout: &Layout) -> Self {
        let mut state = Self {
            update_count: self.update_count.saturating_add(1),
            momentum: MatrixValues::default(),
            second_moments: self.second_moments.clone(),
            subspaces: self.subspaces.clone(),
            rope_theta: self.rope_theta,
        };
        state.second_moments.resize(layout.get_matrices().iter().map(get_second_moment_count).sum(), 0.0);
        state
    }
}

/// The parameters shared by all matrices in one update.
pub(crate) struct Step<'a> {
    pub(crate) config: &'a OptimizerConfig,
    pub(crate) learning_rate_scale: f32,
    /// Receives the norm of each matrix's gradient before clipping, by the matrix's offset.
    pub(crate) gradient_norms: &'a Mutex<BTreeMap<usize, f64>>,
    pub(crate) update_count: u64,
}

/// One matrix's part of an update. No other matrix affects it.
pub struct MatrixUpdate<'a> {
    pub(crate) step: &'a Step<'a>,
    pub matrix: &'a MatrixLayout,
    pub weights: &'a mut [f32],
    /// Finite. The update uses it as scratch space.
    pub gradient: &'a mut [f32],
    /// In bf16.
    pub momentum: &'a mut [u16],
    pub(crate) second_moments: &'a mut [f32],
}

impl MatrixUpdate<'_> {
    pub fn is_muon(&self) -> bool {
        self.second_moments.is_empty()
    }

    /// Returns the root mean square of the entries of a Muon update whose singular values are 1.
    pub fn get_muon_step_size(&self) -> f32 {
        self.step.config.get_muon_step_size(self.matrix, self.step.learning_rate_scale)
    }

    /// Updates the weights and moments in place.
    pub fn apply_on_host(self) {
        let is_muon = self.is_muon();
        let Self { step, matrix, weights, gradient, momentum, second_moments } = self;
        let momentum = bytemuck::cast_slice_mut(momentum);
        if is_muon {
            step.apply_muon(&HostKernels, matrix, weights, gradient, momentum);
        } else {
            step.clip_gradient(&HostKernels, matrix, gradient);
            step.apply_adam(matrix, weights, gradient, momentum, second_moments);
        }
    }

    /// Updates a device's copies of the fields with the same names.
    pub fn apply_muon<K: MuonKernels>(
        &self,
        kernels: &K,
        weights: &mut K::Values,
        gradient: &mut K::Values,
        momentum: &mut K::Momentum,
    ) {
        self.step.apply_muon(kernels, self.matrix, weights, gradient, momentum);
    }
}

impl OptimizerConfig {
    /// Returns the root mean square of the entries of a Muon update whose singular values are 1.
    fn get_muon_step_size(&self, matrix: &MatrixLayout, learning_rate_scale: f32) -> f32 {
        let MatrixLayout { row_count, column_count, full_column_count, .. } = *matrix;
        if matches!(matrix.role, MatrixRole::Entry | MatrixRole::Exit) {
            return self.boundary_learning_rate * learning_rate_scale / (row_count.max(column_count) as f32).sqrt();
        }
        let learning_rate = self.muon_learning_rate * learning_rate_scale;
        // Every stage writes to the same few channels of a narrow boundary (`journal/narrow-boundary.md`).
        learning_rate / (row_count as f32).sqrt() * (column_count as f32 / full_column_count as f32)
    }

    fn get_adam_peak_rate(&self, matrix: &MatrixLayout) -> f32 {
        match matrix.role {
            MatrixRole::Head => self.head_learning_rate / matrix.column_count as f32,
            _ => self.embedding_learning_rate,
        }
    }

    /// Returns about the root mean square of an update of `matrix` at the peak rate.
    pub(crate) fn estimate_update_rms(&self, matrix: &MatrixLayout) -> f32 {
        match get_second_moment_count(matrix) {
            0 => self.get_muon_step_size(matrix, 1.0),
            _ => ADAM_UPDATE_RMS * self.get_adam_peak_rate(matrix),
        }
    }
}

impl Step<'_> {
    fn clip_gradient<K: MuonKernels>(&self, kernels: &K, matrix: &MatrixLayout, gradient: &mut K::Values) {
        let (norm, max_norm) =
            (kernels.compute_squared_norm(gradient).sqrt(), f64::from(self.config.max_gradient_norm));
        self.gradient_norms.lock().insert(matrix.offset, norm);
        if norm > max_norm {
            kernels.scale_values(gradient, (max_norm / norm) as f32);
        }
    }

    fn apply_muon<K: MuonKernels>(
        &self,
        kernels: &K,
        matrix: &MatrixLayout,
        weights: &mut K::Values,
        gradient: &mut K::Values,
        momentum: &mut K::Momentum,
    ) {
        self.clip_gradient(kernels, matrix, gradient);
        let stale_gradient = (self.config.is_stale && self.config.stale_gradient_weight != 1.0).then(|| {
            let mut copy = kernels.create_zeros_like(gradient);
            kernels.add_scaled(&mut copy, 1.0, gradient);
            copy
        });
        kernels.advance_momentum(gradient, momentum, self.config.muon_momentum);
        if let Some(stale_gradient) = stale_gradient {
            kernels.add_scaled(gradient, self.config.stale_gradient_weight - 1.0, &stale_gradient);
        }
        let (row_count, column_count) = (matrix.row_count, matrix.column_count);
        let entry_step_size = self.config.get_muon_step_size(matrix, self.learning_rate_scale);
        if !matches!(matrix.role, MatrixRole::Entry | MatrixRole::Exit) {
            let learning_rate = self.config.muon_learning_rate * self.learning_rate_scale;
            kernels.scale_values(weights, 1.0 - learning_rate * self.config.weight_decay);
        }
        let norm = kernels.compute_squared_norm(gradient).sqrt();
        if norm < MIN_DIRECTION_NORM {
            return;
        }
        kernels.scale_values(gradient, (1.0 / norm) as f32);
        // Only a dimension that is never transformed can be divided without breaking the commutation with folds.
        let split_dimension = |size: usize, basis| {
            let group_size = self.config.muon_group_size.filter(|_| basis == Basis::Fixed).unwrap_or(size);
            let group_count = size.div_ceil(group_size);
            (0..group_count).map(move |index| index * size / group_count..(index + 1) * size / group_count)
        };
        for rows in split_dimension(row_count, matrix.row_basis) {
            for columns in split_dimension(column_count, matrix.column_basis) {
                let scale = -entry_step_size * (rows.len().max(columns.len()) as f32).sqrt();
                let region = MatrixRegion { rows: rows.clone(), columns, stride: column_count };
                let iteration_count = self.config.newton_schulz_iteration_count;
                add_orthogonalized(kernels, weights, gradient, &region, scale, iteration_count);
            }
        }
    }

    fn apply_adam(
        &self,
        matrix: &MatrixLayout,
        weights: &mut [f32],
        gradient: &[f32],
        momentum: &mut [Bf16],
        second_moments: &mut [f32],
    ) {
        let (width, peak_rate) = (matrix.column_count, self.config.get_adam_peak_rate(matrix));
        let (beta1, beta2) = (self.config.adam_beta1, self.config.adam_beta2);
        let [first_correction, second_correction] =
            [beta1, beta2].map(|beta| (1.0 - libm::pow(f64::from(beta), self.update_count as f64)) as f32);
        let learning_rate = peak_rate * self.learning_rate_scale / first_correction;
        let (weights, gradient) = (weights.par_chunks_exact_mut(width), gradient.par_chunks_exact(width));
        let rows = (weights, gradient, momentum.par_chunks_exact_mut(width), second_moments).into_par_iter();
        rows.with_min_len(get_min_task_length(width)).for_each(|(weights, gradient, momentum, second_moment)| {
            let mean_square = (compute_squared_norm(gradient) / width as f64) as f32;
            *second_moment = beta2 * *second_moment + (1.0 - beta2) * mean_square;
            let step_size = learning_rate / ((*second_moment / second_correction).sqrt() + ADAM_EPSILON);
            run_vectorized(
                #[inline(always)]
                || {
                    for ((weight, value), stored) in weights.iter_mut().zip(gradient).zip(momentum) {
                        let updated = beta1 * stored.to_f32() + (1.0 - beta1) * value;
                        *stored = Bf16::from_f32(updated);
                        *weight -= step_size * updated;
                    }
                },
            );
        });
    }
}
