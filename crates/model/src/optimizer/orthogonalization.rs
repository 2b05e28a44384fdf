//! Muon's orthogonalization: `X` becomes `P X`, where `P` approximates the inverse square root of `R = X Xᵀ`.

use rayon::prelude::*;
use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, add_values, invert_shifted, multiply_add_matrices, multiply_by_transpose,
};

use super::newton_schulz::iterate_newton_schulz;
use crate::numeric::{compute_squared_norm, get_min_task_length, scale_values};

/// Below this norm, underflow makes the Gram matrix inaccurate.
const MIN_GRAM_NORM: f64 = 1e-24;

/// `P` is this multiple of the identity, plus `weight * (R + shift * I)⁻¹` for each of the [`PARTIAL_FRACTIONS`].
/// It takes a dominant singular value to 0.45; taking that to 1.1 raises the loss by 6% (`journal/optimizer.md`).
const IDENTITY_WEIGHT: f32 = 0.3;
/// Each `(weight, shift)` takes the singular values around `sqrt(shift)` to about 1. Together they cover the range of
/// five Newton-Schulz iterations.
const PARTIAL_FRACTIONS: [(f32, f32); 2] = [(0.007, 1.4e-5), (0.14, 0.006)];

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
    sum.iter_mut().step_by(size + 1).for_each(|diagonal| *diagonal += IDENTITY_WEIGHT);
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

    /// Returns what the rational function makes of `singular_values`, in exact arithmetic.
    fn map_singular_values(singular_values: &[f32]) -> Vec<f32> {
        let norm = singular_values.iter().map(|value| value.powi(4)).sum::<f32>().powf(0.25);
        let get_gain = |value: f32| PARTIAL_FRACTIONS.map(|(weight, shift)| weight / (value * value + shift));
        let values = singular_values.iter().map(|value| value / norm);
        values.map(|value| value * (IDENTITY_WEIGHT + get_gain(value).iter().sum::<f32>())).collect()
    }

    #[test]
    fn equalize_singular_values_and_keep_null_space() {
        let singular_values = Vec::from_iter((0..20).map(|index| 0.5 * 0.77f32.powi(index)));
        for (row_count, column_count) in [(40, 100), (100, 40), (64, 64), (300, 700)] {
            for rank in [0, 1, 20] {
                let [rational, iterated] = [None, Some(5)]
                    .map(|count| orthogonalize_spectrum(row_count, column_count, &singular_values[..rank], count));
                assert!(iterated[..rank].iter().all(|value| (0.6..1.25).contains(value)), "rank {rank}: {iterated:?}");
                for (actual, expected) in rational.iter().zip(map_singular_values(&singular_values[..rank])) {
                    assert!((actual - expected).abs() < 0.02 && (0.4..1.05).contains(actual), "{rational:?}");
                }
                assert!(
                    rational[rank..].iter().chain(&iterated[rank..]).all(|value| value.abs() < 1e-2),
                    "rank {rank}"
                );
            }
        }
    }

    #[test]
    fn raise_shift_above_negative_eigenvalue() {
        let term = compute_partial_fraction(&[1.0, 0.0, 0.0, -2e-5], 2, 0.007, 1.4e-5);
        assert!((term[3] / (0.028 / 2.04e-4) - 1.0).abs() < 1e-3, "{:?}", &term[..]);
    }
}
