//! Muon's orthogonalization: `X` becomes `P X`, where `P` approximates the inverse square root of `R = X Xᵀ`.

use rayon::prelude::*;
use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, add_values, invert_shifted, multiply_add_matrices, multiply_by_transpose,
};

use super::newton_schulz::iterate_newton_schulz;
use crate::numeric::{compute_squared_norm, get_min_task_length, scale_values};

/// Below this norm, underflow makes the Gram matrix inaccurate.
const MIN_GRAM_NORM: f64 = 1e-24;

/// `P` is the identity plus `weight * (R + shift * I)⁻¹` for each `(weight, shift)`. That is a least-squares fit, over
/// the logarithm of the singular value, to five Newton-Schulz iterations (`journal/optimizer.md`).
const PARTIAL_FRACTIONS: [(f32, f32); 2] = [(0.0075, 1.4e-5), (0.13, 0.006)];

/// Adds `scale` times the orthogonalized `matrix` to `output`: a matrix with the same singular vectors and singular
/// values near 1. The Frobenius norm of `matrix` must not exceed 1, and a negligible `matrix` adds nothing.
pub(super) fn add_orthogonalized(
    output: MatrixViewMut<f32>,
    matrix: MatrixView<f32>,
    scale: f32,
    newton_schulz_iteration_count: Option<usize>,
) {
    let is_wide = matrix.get_row_count() <= matrix.get_column_count();
    let wide_matrix = if is_wide { matrix } else { matrix.transpose() };
    let size = wide_matrix.get_row_count();
    let mut gram = Buffer::allocate(size * size);
    multiply_by_transpose(MatrixViewMut::new(&mut gram, size, size), wide_matrix);
    // The Gram matrix's Frobenius norm bounds its largest eigenvalue more tightly than its trace does.
    let gram_norm = compute_squared_norm(&gram).sqrt();
    if gram_norm < MIN_GRAM_NORM {
        return;
    }
    scale_values(&mut gram, (1.0 / gram_norm) as f32);
    let mut values = match newton_schulz_iteration_count {
        Some(iteration_count) => iterate_newton_schulz(gram, size, iteration_count),
        None => sum_partial_fractions(&gram, size),
    };
    scale_values(&mut values, scale / gram_norm.sqrt() as f32);
    let preconditioner = MatrixView::new(&values, size, size);
    let (left, right) = if is_wide { (preconditioner, matrix) } else { (matrix, preconditioner) };
    multiply_add_matrices(output, left, right);
}

/// Returns `P` for a `gram` of norm 1.
fn sum_partial_fractions(gram: &[f32], size: usize) -> Buffer {
    let terms = PARTIAL_FRACTIONS.into_par_iter().with_min_len(get_min_task_length(gram.len()));
    let mut terms: Vec<_> = terms.map(|(weight, shift)| compute_partial_fraction(gram, size, weight, shift)).collect();
    let mut sum = terms.swap_remove(0);
    terms.iter().for_each(|term| add_values(&mut sum, term));
    sum.iter_mut().step_by(size + 1).for_each(|diagonal| *diagonal += 1.0);
    sum
}

/// Rounding can give `gram` an eigenvalue near `-shift`, if it sums many equal products. The term then moves to larger
/// singular values, and keeps its maximum.
fn compute_partial_fraction(gram: &[f32], size: usize, mut weight: f32, mut shift: f32) -> Buffer {
    while shift < 1.0 {
        if let Some(mut inverse) = invert_shifted(gram, size, shift) {
            scale_values(&mut inverse, weight);
            return inverse;
        }
        (weight, shift) = (4.0 * weight, 16.0 * shift);
    }
    Buffer::allocate_zeroed(gram.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seed;
    use crate::transform::Transform;

    /// Orthogonalizes `U diag(singular_values) V` and returns the diagonal of the result in the bases `U` and `V`.
    fn orthogonalize_spectrum(
        row_count: usize,
        column_count: usize,
        singular_values: &[f32],
        iteration_count: Option<usize>,
    ) -> Vec<f32> {
        let create_rotated = |diagonal: &[f32]| {
            let mut values = vec![0.0; row_count * column_count];
            values.iter_mut().step_by(column_count + 1).zip(diagonal).for_each(|(value, entry)| *value = *entry);
            Transform::new(&Seed::from_bytes([1; 32]), row_count, 0).multiply_left_transposed(&mut values);
            Transform::new(&Seed::from_bytes([2; 32]), column_count, 0).multiply_right(&mut values);
            values
        };
        let (matrix, mut output) = (create_rotated(singular_values), vec![0.0; row_count * column_count]);
        let output_view = MatrixViewMut::new(&mut output, row_count, column_count);
        add_orthogonalized(output_view, MatrixView::new(&matrix, row_count, column_count), 1.0, iteration_count);
        let project_output = |index: usize| {
            let component = create_rotated(&Vec::from_iter((0..=index).map(|other| f32::from(other == index))));
            shapeshift_kernels::compute_dot_product(&component, &output)
        };
        (0..row_count.min(column_count)).map(project_output).collect()
    }

    #[test]
    fn equalize_singular_values_and_keep_null_space() {
        let singular_values = Vec::from_iter((0..20).map(|index| 0.5 * 0.77f32.powi(index)));
        for (row_count, column_count) in [(40, 100), (100, 40), (64, 64), (300, 700)] {
            for (rank, iteration_count) in [0, 1, 20].into_iter().flat_map(|rank| [(rank, None), (rank, Some(5))]) {
                let result = orthogonalize_spectrum(row_count, column_count, &singular_values[..rank], iteration_count);
                assert!(result[..rank].iter().all(|value| (0.6..1.25).contains(value)), "rank {rank}: {result:?}");
                assert!(result[rank..].iter().all(|value| value.abs() < 1e-2), "rank {rank}: {result:?}");
            }
        }
    }
}
