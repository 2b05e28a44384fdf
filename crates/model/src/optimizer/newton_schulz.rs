//! Newton-Schulz orthogonalization, iterated on the Gram matrix.
//!
//! Each iteration maps `X` to `Z X`, where `Z = a I + b R + c R²` and `R = X Xᵀ`. All `Z` and `R` are polynomials in the
//! first `R`, so they commute and their products are symmetric. The iteration therefore updates only `R -> Z R Z` and
//! the product of the `Z`, at half the cost of general products, and touches the rectangular `X` just twice.

use super::MuonKernels;

/// More iterations would amplify the Gram matrix's f32 rounding errors until they diverge.
pub(super) const MAX_ITERATION_COUNT: usize = 5;

const COEFFICIENTS: [f32; 3] = [3.4445, -4.775, 2.0315];

/// Returns the product of the `Z` for a `gram` of norm 1.
pub(super) fn iterate_newton_schulz<K: MuonKernels>(
    kernels: &K,
    mut gram: K::Buffer,
    size: usize,
    iteration_count: usize,
) -> K::Buffer {
    let [a, b, c] = COEFFICIENTS;
    let mut product: Option<K::Buffer> = None;
    for index in 0..iteration_count {
        let mut factor = kernels.multiply_symmetric(&gram, &gram, size);
        kernels.scale_values(&mut factor, c);
        kernels.add_scaled(&mut factor, b, &gram);
        kernels.add_to_diagonal(&mut factor, size, a);
        if index + 1 < iteration_count {
            gram = kernels.multiply_symmetric(&kernels.multiply_symmetric(&factor, &gram, size), &factor, size);
        }
        product = Some(product.map(|product| kernels.multiply_symmetric(&factor, &product, size)).unwrap_or(factor));
    }
    product.expect("iteration_count is positive")
}
