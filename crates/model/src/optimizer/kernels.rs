//! The arithmetic of a Muon update. Every device must give it the bits of [`HostKernels`].

use std::ops::{DerefMut, Range};

use rayon::prelude::*;
use shapeshift_kernels::{Buffer, MatrixView, MatrixViewMut, run_vectorized};

use crate::numeric::{self, Bf16};

/// A part of a row-major matrix that is orthogonalized by itself.
pub struct MatrixRegion {
    pub rows: Range<usize>,
    pub columns: Range<usize>,
    /// The column count of the whole matrix.
    pub stride: usize,
}

impl MatrixRegion {
    /// Returns whether the Gram matrix is that of the rows rather than the columns.
    pub fn is_wide(&self) -> bool {
        self.rows.len() <= self.columns.len()
    }

    pub fn get_gram_size(&self) -> usize {
        self.rows.len().min(self.columns.len())
    }

    fn get_offset(&self) -> usize {
        self.rows.start * self.stride + self.columns.start
    }

    fn get_view<'a>(&self, values: &'a [f32]) -> MatrixView<'a, f32> {
        MatrixView::with_stride(&values[self.get_offset()..], self.rows.len(), self.columns.len(), self.stride)
    }
}

/// Each operation rounds once, except that products are chains of fused multiply-adds. `size` is the side of a square.
pub trait MuonKernels {
    /// A row-major f32 matrix.
    type Values: ?Sized + Sync;
    type Buffer: DerefMut<Target = Self::Values>;
    /// A row-major bf16 matrix.
    type Momentum: ?Sized;

    fn create_zero_matrix(&self, size: usize) -> Self::Buffer;

    fn create_zeros_like(&self, values: &Self::Values) -> Self::Buffer;

    /// See [`crate::compute_squared_norm`].
    fn compute_squared_norm(&self, values: &Self::Values) -> f64;

    fn scale_values(&self, values: &mut Self::Values, factor: f32);

    /// Computes `sums += factor * addends`.
    fn add_scaled(&self, sums: &mut Self::Values, factor: f32, addends: &Self::Values);

    fn add_to_diagonal(&self, matrix: &mut Self::Values, size: usize, addend: f32);

    /// Adds `gradient` to the decayed `momentum`, and replaces it with the Nesterov direction.
    fn advance_momentum(&self, gradient: &mut Self::Values, momentum: &mut Self::Momentum, decay_rate: f32);

    fn compute_gram_matrix(&self, matrix: &Self::Values, region: &MatrixRegion) -> Self::Buffer;

    /// See [`shapeshift_kernels::multiply_symmetric`].
    fn multiply_symmetric(&self, left: &Self::Values, right: &Self::Values, size: usize) -> Self::Buffer;

    /// See [`shapeshift_kernels::invert_shifted`].
    fn invert_shifted(&self, matrix: &Self::Values, size: usize, shift: f32) -> Option<Self::Buffer>;

    /// Continues the chains in `region` of `output` with the product of `preconditioner` and that region of `matrix`.
    fn add_preconditioned(
        &self,
        output: &mut Self::Values,
        matrix: &Self::Values,
        region: &MatrixRegion,
        preconditioner: &Self::Values,
    );

    /// Returns `compute_term` of each index below `term_count`. The terms are independent squares of side `size`.
    fn compute_terms(
        &self,
        term_count: usize,
        _size: usize,
        compute_term: impl Fn(&Self, usize) -> Self::Buffer + Sync,
    ) -> Vec<Self::Buffer> {
        (0..term_count).map(|index| compute_term(self, index)).collect()
    }
}

pub(crate) struct HostKernels;

impl MuonKernels for HostKernels {
    type Values = [f32];
    type Buffer = Buffer;
    type Momentum = [Bf16];

    fn create_zero_matrix(&self, size: usize) -> Buffer {
        Buffer::allocate_zeroed(size * size)
    }

    fn create_zeros_like(&self, values: &[f32]) -> Buffer {
        Buffer::allocate_zeroed(values.len())
    }

    fn compute_squared_norm(&self, values: &[f32]) -> f64 {
        numeric::compute_squared_norm(values)
    }

    fn scale_values(&self, values: &mut [f32], factor: f32) {
        numeric::scale_values(values, factor);
    }

    fn add_scaled(&self, sums: &mut [f32], factor: f32, addends: &[f32]) {
        run_vectorized(
            #[inline(always)]
            || {
                for (sum, addend) in sums.iter_mut().zip(addends) {
                    *sum += factor * addend;
                }
            },
        );
    }

    fn add_to_diagonal(&self, matrix: &mut [f32], size: usize, addend: f32) {
        matrix.iter_mut().step_by(size + 1).for_each(|diagonal| *diagonal += addend);
    }

    fn advance_momentum(&self, gradient: &mut [f32], momentum: &mut [Bf16], decay_rate: f32) {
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
    }

    fn compute_gram_matrix(&self, matrix: &[f32], region: &MatrixRegion) -> Buffer {
        let (matrix, size) = (region.get_view(matrix), region.get_gram_size());
        let mut gram = Buffer::allocate(size * size);
        let wide_matrix = if region.is_wide() { matrix } else { matrix.transpose() };
        shapeshift_kernels::multiply_by_transpose(MatrixViewMut::new(&mut gram, size, size), wide_matrix);
        gram
    }

    fn multiply_symmetric(&self, left: &[f32], right: &[f32], size: usize) -> Buffer {
        let mut output = Buffer::allocate(size * size);
        let [left, right] = [left, right].map(|values| MatrixView::new(values, size, size));
        shapeshift_kernels::multiply_symmetric(MatrixViewMut::new(&mut output, size, size), left, right);
        output
    }

    fn invert_shifted(&self, matrix: &[f32], size: usize, shift: f32) -> Option<Buffer> {
        shapeshift_kernels::invert_shifted(matrix, size, shift)
    }

    fn add_preconditioned(&self, output: &mut [f32], matrix: &[f32], region: &MatrixRegion, preconditioner: &[f32]) {
        let (matrix, size) = (region.get_view(matrix), region.get_gram_size());
        let preconditioner = MatrixView::new(preconditioner, size, size);
        let (left, right) = if region.is_wide() { (preconditioner, matrix) } else { (matrix, preconditioner) };
        let output = &mut output[region.get_offset()..];
        let output = MatrixViewMut::with_stride(output, region.rows.len(), region.columns.len(), region.stride);
        shapeshift_kernels::multiply_add_matrices(output, left, right);
    }

    fn compute_terms(
        &self,
        term_count: usize,
        size: usize,
        compute_term: impl Fn(&Self, usize) -> Buffer + Sync,
    ) -> Vec<Buffer> {
        let indices = (0..term_count).into_par_iter().with_min_len(numeric::get_min_task_length(size * size));
        indices.map(|index| compute_term(self, index)).collect()
    }
}
