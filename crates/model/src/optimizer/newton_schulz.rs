//! Newton-Schulz orthogonalization, iterated on the Gram matrix.
//!
//! Each iteration maps `X` to `Z X`, where `Z = a I + b R + c R²` and `R = X Xᵀ`. All `Z` and `R` are polynomials in the
//! first `R`, so they commute and their products are symmetric. The iteration therefore updates only `R -> Z R Z` and
//! the product of the `Z`, at half the cost of general products, and touches the rectangular `X` just twice.

use shapeshift_kernels::{MatrixView, MatrixViewMut, multiply_by_transpose, multiply_symmetric, run_vectorized};

use crate::numeric::{compute_squared_norm, scale_values};

/// More iterations would amplify the Gram matrix's f32 rounding errors until they diverge.
pub(super) const MAX_ITERATION_COUNT: usize = 5;

const COEFFICIENTS: [[f32; 3]; MAX_ITERATION_COUNT] = [[3.4445, -4.775, 2.0315]; MAX_ITERATION_COUNT];

/// Returns the symmetric `P` for which `P matrix` has the singular vectors of `matrix` and singular values near 1.
/// `matrix` must have no more rows than columns and a Frobenius norm of 1.
pub(super) fn compute_preconditioner(matrix: MatrixView<f32>, iteration_count: usize) -> Vec<f32> {
    let size = matrix.get_row_count();
    let multiply = |output: &mut [f32], left: &[f32], right: &[f32]| {
        let [left, right] = [left, right].map(|values| MatrixView::new(values, size, size));
        multiply_symmetric(MatrixViewMut::new(output, size, size), left, right);
    };
    let [mut gram, mut factor, mut product, mut scratch] = std::array::from_fn(|_| vec![0.0; size * size]);
    multiply_by_transpose(MatrixViewMut::new(&mut gram, size, size), matrix);
    // The Gram matrix's Frobenius norm bounds its largest eigenvalue more tightly than its trace does.
    let gram_scale = 1.0 / compute_squared_norm(&gram).sqrt();
    scale_values(&mut gram, gram_scale as f32);
    for (index, &[a, b, c]) in COEFFICIENTS[..iteration_count].iter().enumerate() {
        multiply(&mut factor, &gram, &gram);
        run_vectorized(
            #[inline(always)]
            || {
                for (square, value) in factor.iter_mut().zip(&gram) {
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
    scale_values(&mut product, gram_scale.sqrt() as f32);
    product
}
