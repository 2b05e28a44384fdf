//! Muon and row-wise Adam. Both commute with orthogonal changes of basis, so their state can be folded.

mod config;
mod newton_schulz;
mod orthogonalization;

use shapeshift_kernels::{MatrixView, MatrixViewMut, run_vectorized};

use crate::numeric::{Bf16, compute_squared_norm, scale_values};
use crate::{Basis, Layout, MatrixLayout, MatrixRole};
pub use config::OptimizerConfig;
use orthogonalization::add_orthogonalized;

const ADAM_EPSILON: f32 = 1e-10;
/// The Frobenius norm below which a Muon direction counts as zero; its reciprocal must fit in f32.
const MIN_DIRECTION_NORM: f64 = 1e-30;

/// The moments of one stage. Both buffers are empty until the first update.
#[derive(Clone, Default)]
pub(crate) struct OptimizerState {
    pub(crate) update_count: u64,
    /// Muon's momentum or Adam's first moment, in the layout of the trainable matrices.
    pub(crate) momentum: Vec<Bf16>,
    /// Adam's second moment for each row of the embedding, then of the head.
    pub(crate) second_moments: Vec<f32>,
}

/// Returns the number of second moments that `matrix` has: 0 unless Adam trains it.
pub(crate) fn get_second_moment_count(matrix: &MatrixLayout) -> usize {
    if matches!(matrix.role, MatrixRole::Embedding | MatrixRole::Head) { matrix.row_count } else { 0 }
}

impl OptimizerState {
    /// Returns the state from which the next step starts: the same moments and a higher update count.
    pub(crate) fn start_step(&self, layout: &Layout) -> Self {
        let mut state = Self { update_count: self.update_count.saturating_add(1), ..self.clone() };
        state.momentum.resize(layout.get_trainable_value_count(), Bf16::default());
        state.second_moments.resize(layout.get_matrices().iter().map(get_second_moment_count).sum(), 0.0);
        state
    }
}

/// The parameters shared by all matrices in one update.
pub(crate) struct Step<'a> {
    pub(crate) config: &'a OptimizerConfig,
    pub(crate) learning_rate_scale: f32,
    pub(crate) update_count: u64,
}

impl Step<'_> {
    /// Updates one matrix and its moments, using its finite `gradient` as scratch space. No other matrix affects it.
    pub(crate) fn apply_gradient(
        &self,
        matrix: &MatrixLayout,
        weights: &mut [f32],
        gradient: &mut [f32],
        momentum: &mut [Bf16],
        second_moments: &mut [f32],
    ) {
        let (norm, max_norm) = (compute_squared_norm(gradient).sqrt(), f64::from(self.config.max_gradient_norm));
        if norm > max_norm {
            scale_values(gradient, (max_norm / norm) as f32);
        }
        if second_moments.is_empty() {
            self.apply_muon(matrix, weights, gradient, momentum);
        } else {
            self.apply_adam(matrix, weights, gradient, momentum, second_moments);
        }
    }

    fn apply_muon(&self, matrix: &MatrixLayout, weights: &mut [f32], gradient: &mut [f32], momentum: &mut [Bf16]) {
        let decay_rate = self.config.muon_momentum;
        run_vectorized(
            #[inline(always)]
            || {
                for (value, stored) in gradient.iter_mut().zip(momentum) {
                    let updated = decay_rate * stored.to_f32() + *value;
                    *stored = Bf16::from_f32(updated);
                    *value += decay_rate * updated;
                }
            },
        );
        let (row_count, column_count) = (matrix.row_count, matrix.column_count);
        // The root mean square of the update's entries.
        let entry_step_size = if matches!(matrix.role, MatrixRole::Entry | MatrixRole::Exit) {
            self.config.boundary_learning_rate * self.learning_rate_scale / (row_count.max(column_count) as f32).sqrt()
        } else {
            let learning_rate = self.config.muon_learning_rate * self.learning_rate_scale;
            scale_values(weights, 1.0 - learning_rate * self.config.weight_decay);
            learning_rate / (row_count as f32).sqrt()
        };
        let norm = compute_squared_norm(gradient).sqrt();
        if norm < MIN_DIRECTION_NORM {
            return;
        }
        scale_values(gradient, (1.0 / norm) as f32);
        // Only a dimension that is never transformed can be divided without breaking the commutation with folds.
        let split_dimension = |size: usize, basis| {
            let group_size = self.config.muon_group_size.filter(|_| basis == Basis::Fixed).unwrap_or(size);
            let group_count = size.div_ceil(group_size);
            (0..group_count).map(move |index| index * size / group_count..(index + 1) * size / group_count)
        };
        for rows in split_dimension(row_count, matrix.row_basis) {
            for columns in split_dimension(column_count, matrix.column_basis) {
                let offset = rows.start * column_count + columns.start;
                add_orthogonalized(
                    MatrixViewMut::with_stride(&mut weights[offset..], rows.len(), columns.len(), column_count),
                    MatrixView::with_stride(&gradient[offset..], rows.len(), columns.len(), column_count),
                    -entry_step_size * (rows.len().max(columns.len()) as f32).sqrt(),
                    self.config.newton_schulz_iteration_count,
                );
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
        let width = matrix.column_count;
        let peak_rate = match matrix.role {
            MatrixRole::Head => self.config.head_learning_rate / width as f32,
            _ => self.config.embedding_learning_rate,
        };
        let (beta1, beta2) = (self.config.adam_beta1, self.config.adam_beta2);
        let [first_correction, second_correction] =
            [beta1, beta2].map(|beta| (1.0 - libm::pow(f64::from(beta), self.update_count as f64)) as f32);
        let learning_rate = peak_rate * self.learning_rate_scale / first_correction;
        let rows = weights.chunks_exact_mut(width).zip(gradient.chunks_exact(width));
        for ((weights, gradient), (momentum, second_moment)) in
            rows.zip(momentum.chunks_exact_mut(width).zip(second_moments))
        {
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
        }
    }
}
