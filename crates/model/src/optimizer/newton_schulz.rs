//! Newton-Schulz orthogonalization, iterated on the Gram matrix.
//!
//! Each iteration maps `X` to `Z X`, where `Z = a I + b R + c R²` and `R = X Xᵀ`. All `Z` and `R` are polynomials in the
//! first `R`, so they commute and their products are symmetric. The iteration therefore updates only `R -> Z R Z` and
//! the product of the `Z`, at half the cost of general products, and touches the rectangular `X` just twice.

use shapeshift_kernels::{Buffer, MatrixView, MatrixViewMut, multiply_symmetric, run_vectorized};

/// More iterations would amplify the Gram matrix's f32 rounding errors until they diverge.
pub(super) const MAX_ITERATION_COUNT: usize = 5;

const COEFFICIENTS: [f32; 3] = [3.4445, -4.775, 2.0315];

/// Returns the product of the `Z` for a `gram` of norm 1.
pub(super) fn iterate_newton_schulz(mut gram: Buffer, size: usize, iteration_count: usize) -> Buffer {
    let multiply = |output: &mut [f32], left: &[f32], right: &[f32]| {
        let [left, right] = [left, right].map(|values| MatrixView::new(values, size, size));
        multiply_symmetric(MatrixViewMut::new(output, size, size), left, right);
    };
    let [mut factor, mut product, mut scratch] = std::array::from_fn(|_| Buffer::allocate(size * size));
    let [a, b, c] = COEFFICIENTS;
    for index in 0..iteration_count {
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
    product
}
