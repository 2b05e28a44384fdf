//! Muon's orthogonalization: `X` becomes `P X`, where `P` approximates the inverse square root of `R = X Xᵀ`.

use super::newton_schulz::iterate_newton_schulz;
use super::{MatrixRegion, MuonKernels};

/// Below this norm, underflow makes the Gram matrix inaccurate.
const MIN_GRAM_NORM: f64 = 1e-24;

/// `P` is this multiple of the identity, plus `weight * (R + shift * I)⁻¹` for each of the [`PARTIAL_FRACTIONS`].
/// It takes a dominant singular value to 0.45; taking that to 1.1 raises the loss by 6% (`journal/optimizer.md`).
const IDENTITY_WEIGHT: f32 = 0.3;
/// Each `(weight, shift)` takes the singular values around `sqrt(shift)` to about 1. Together they cover the range of
/// five Newton-Schulz iterations.
const PARTIAL_FRACTIONS: [(f32, f32); 2] = [(0.007, 1.4e-5), (0.14, 0.006)];

/// Adds `scale` times the orthogonalized `region` of `matrix` to that of `output`: a matrix with the same singular
/// vectors and singular values near 1. Its Frobenius norm must not exceed 1, and a negligible one adds nothing.
pub(super) fn add_orthogonalized<K: MuonKernels>(
    kernels: &K,
    output: &mut K::Values,
    matrix: &K::Values,
    region: &MatrixRegion,
    scale: f32,
    newton_schulz_iteration_count: Option<usize>,
) {
    let (mut gram, size) = (kernels.compute_gram_matrix(matrix, region), region.get_gram_size());
    // The Gram matrix's Frobenius norm bounds its largest eigenvalue more tightly than its trace does.
    let gram_norm = kernels.compute_squared_norm(&gram).sqrt();
    if gram_norm < MIN_GRAM_NORM {
        return;
    }
    kernels.scale_values(&mut gram, (1.0 / gram_norm) as f32);
    let mut preconditioner = match newton_schulz_iteration_count {
        Some(iteration_count) => iterate_newton_schulz(kernels, gram, size, iteration_count),
        None => sum_partial_fractions(kernels, &gram, size),
    };
    kernels.scale_values(&mut preconditioner, scale / gram_norm.sqrt() as f32);
    kernels.add_preconditioned(output, matrix, region, &preconditioner);
}

/// Returns `P` for a `gram` of norm 1.
fn sum_partial_fractions<K: MuonKernels>(kernels: &K, gram: &K::Values, size: usize) -> K::Buffer {
    let mut terms = kernels.compute_terms(PARTIAL_FRACTIONS.len(), size, |kernels, index| {
        compute_partial_fraction(kernels, gram, size, PARTIAL_FRACTIONS[index])
    });
    let mut sum = terms.swap_remove(0);
    terms.iter().for_each(|term| kernels.add_scaled(&mut sum, 1.0, term));
    kernels.add_to_diagonal(&mut sum, size, IDENTITY_WEIGHT);
    sum
}

/// Rounding can give `gram` an eigenvalue near `-shift`, if it sums many equal products. The term then moves to larger
/// singular values, and keeps its maximum.
fn compute_partial_fraction<K: MuonKernels>(
    kernels: &K,
    gram: &K::Values,
    size: usize,
    (mut weight, mut shift): (f32, f32),
) -> K::Buffer {
    while shift < 1.0 {
        if let Some(mut inverse) = kernels.invert_shifted(gram, size, shift) {
            kernels.scale_values(&mut inverse, weight);
            return inverse;
        }
        (weight, shift) = (4.0 * weight, 16.0 * shift);
    }
    kernels.create_zero_matrix(size)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seed;
    use crate::optimizer::kernels::HostKernels;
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
        let region = MatrixRegion { rows: 0..row_count, columns: 0..column_count, stride: column_count };
        add_orthogonalized(&HostKernels, &mut output, &matrix, &region, 1.0, iteration_count);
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
        let term = compute_partial_fraction(&HostKernels, &[1.0, 0.0, 0.0, -2e-5], 2, (0.007, 1.4e-5));
        assert!((term[3] / (0.028 / 2.04e-4) - 1.0).abs() < 1e-3, "{:?}", &term[..]);
    }
}
