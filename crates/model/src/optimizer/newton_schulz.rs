//! Newton-Schulz orthogonalization, iterated on the Gram matrix.
//!
//! Each iteration maps `X` to `Z X`, where `Z = a I + b R + c R²` and `R = X Xᵀ`. All `Z` and `R` are polynomials in the
//! first `R`, so they commute and their products are symmetric. The iteration therefore updates only `R -> Z R Z` and
//! the product of the `Z`, at half the cost of general products, and touches the rectangular `X` just twice.

use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, multiply_add_matrices, multiply_by_transpose, multiply_symmetric, run_vectorized,
};

use crate::numeric::{compute_squared_norm, scale_values};

/// More iterations would amplify the Gram matrix's f32 rounding errors until they diverge.
pub(super) const MAX_ITERATION_COUNT: usize = 5;

/// Below this norm, underflow makes the Gram matrix inaccurate.
const MIN_GRAM_NORM: f64 = 1e-24;

const COEFFICIENTS: [[f32; 3]; MAX_ITERATION_COUNT] = [[3.4445, -4.775, 2.0315]; MAX_ITERATION_COUNT];

/// Adds `scale` times the orthogonalized `matrix` to `output`: a matrix with the same singular vectors and singular
/// values near 1. The Frobenius norm of `matrix` must not exceed 1, and a negligible `matrix` adds nothing.
pub(super) fn add_orthogonalized(
    output: MatrixViewMut<f32>,
    matrix: MatrixView<f32>,
    scale: f32,
    iteration_count: usize,
) {
    let is_wide = matrix.get_row_count() <= matrix.get_column_count();
    let wide_matrix = if is_wide { matrix } else { matrix.transpose() };
    if let Some(values) = compute_preconditioner(wide_matrix, scale, iteration_count) {
        let preconditioner = MatrixView::new(&values, wide_matrix.get_row_count(), wide_matrix.get_row_count());
        let (left, right) = if is_wide { (preconditioner, matrix) } else { (matrix, preconditioner) };
        multiply_add_matrices(output, left, right);
    }
}

/// Returns the symmetric `P` for which `P matrix` is `scale` times the orthogonalized `matrix`.
fn compute_preconditioner(matrix: MatrixView<f32>, scale: f32, iteration_count: usize) -> Option<Buffer> {
    let size = matrix.get_row_count();
    let multiply = |output: &mut [f32], left: &[f32], right: &[f32]| {
        let [left, right] = [left, right].map(|values| MatrixView::new(values, size, size));
        multiply_symmetric(MatrixViewMut::new(output, size, size), left, right);
    };
    let [mut gram, mut factor, mut product, mut scratch] = std::array::from_fn(|_| Buffer::allocate(size * size));
    multiply_by_transpose(MatrixViewMut::new(&mut gram, size, size), matrix);
    // The Gram matrix's Frobenius norm bounds its largest eigenvalue more tightly than its trace does.
    let gram_norm = compute_squared_norm(&gram).sqrt();
    if gram_norm < MIN_GRAM_NORM {
        return None;
    }
    scale_values(&mut gram, (1.0 / gram_norm) as f32);
    for (index, &[a, b, c]) in COEFFICIENTS[..iteration_count].iter().enumerate() {
        multiply(&mut factor, &gram, &gram);
        run_vectorized(
            #[inline(always)]
            || {
                for (square, value) in factor.iter_mut().zip(gram.iter()) {
                    *square = b * value + c * *square;
                }
            },
        );
        factor.iter_mut().step_by(size + 1).for_each(|diagonal| *diagonal += a);
        if index == 0 {
            product.copy_from_slice(&factor);
        } else {
            multiply(&mut scratch, &factor, &product);
            std::mem::swap(&mut product, &mut scratch);
        }
        if index + 1 < iteration_count {
            multiply(&mut scratch, &factor, &gram);
            multiply(&mut gram, &scratch, &factor);
        }
    }
    scale_values(&mut product, scale / gram_norm.sqrt() as f32);
    Some(product)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seed;
    use crate::transform::Transform;

    /// Orthogonalizes `U diag(singular_values) V` and returns the diagonal of the result in the bases `U` and `V`.
    fn orthogonalize_spectrum(row_count: usize, column_count: usize, singular_values: &[f32]) -> Vec<f32> {
        let create_rotated = |diagonal: &[f32]| {
            let mut values = vec![0.0; row_count * column_count];
            values.iter_mut().step_by(column_count + 1).zip(diagonal).for_each(|(value, entry)| *value = *entry);
            Transform::new(&Seed::from_bytes([1; 32]), row_count, 0).multiply_left_transposed(&mut values);
            Transform::new(&Seed::from_bytes([2; 32]), column_count, 0).multiply_right(&mut values);
            values
        };
        let (matrix, mut output) = (create_rotated(singular_values), vec![0.0; row_count * column_count]);
        let output_view = MatrixViewMut::new(&mut output, row_count, column_count);
        add_orthogonalized(output_view, MatrixView::new(&matrix, row_count, column_count), 1.0, MAX_ITERATION_COUNT);
        let project_output = |index: usize| {
            let component = create_rotated(&Vec::from_iter((0..=index).map(|other| f32::from(other == index))));
            shapeshift_kernels::compute_dot_product(&component, &output)
        };
        (0..row_count.min(column_count)).map(project_output).collect()
    }

    #[test]
    fn equalize_singular_values_and_keep_null_space() {
        let singular_values = Vec::from_iter((0..20).map(|index| 0.5 * 0.77f32.powi(index)));
        for (row_count, column_count) in [(40, 100), (100, 40), (64, 64)] {
            for rank in [0, 1, 20] {
                let result = orthogonalize_spectrum(row_count, column_count, &singular_values[..rank]);
                assert!(result[..rank].iter().all(|value| (0.6..1.25).contains(value)), "rank {rank}: {result:?}");
                assert!(result[rank..].iter().all(|value| value.abs() < 1e-2), "rank {rank}: {result:?}");
            }
        }
    }
}
