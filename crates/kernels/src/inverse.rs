//! The inverse of a symmetric positive definite matrix, in as many operations as one symmetric product.
//!
//! It is a blocked Gauss-Jordan elimination on the lower triangle. Each block of rows is divided by the Cholesky factor
//! of its diagonal block, which turns the elimination of all other rows into one symmetric product. The working matrix
//! starts as the negated input, so that the product is added and the result needs no change of sign.

use crate::gemm::{mirror_lower_triangle, multiply_add_lower_triangle, transpose_matrix};
use crate::{Buffer, MatrixView, MatrixViewMut, multiply_add_matrices, run_vectorized};

/// The rows that one product eliminates are this fraction of the matrix, within the two bounds below. Changing any of
/// the four constants changes the result's bits.
const BLOCK_COUNT: usize = 8;
const MIN_BLOCK_SIZE: usize = 16;
const MAX_BLOCK_SIZE: usize = 128;
/// The rows of a block that are eliminated from each other without a product.
const GROUP_SIZE: usize = 8;

/// Returns the number of rows that [`invert_shifted`] eliminates with one product.
pub fn get_elimination_block_size(size: usize) -> usize {
    (size / BLOCK_COUNT).next_multiple_of(MIN_BLOCK_SIZE).clamp(MIN_BLOCK_SIZE, MAX_BLOCK_SIZE)
}

/// Returns the inverse of `matrix + shift * I`, where the symmetric `size x size` `matrix` has no negative eigenvalue.
/// Returns `None` if a pivot is below `shift / 2`, which means that `matrix` has one or that rounding errors dominate.
pub fn invert_shifted(matrix: &[f32], size: usize, shift: f32) -> Option<Buffer> {
    assert_eq!(matrix.len(), size * size, "matrix must have size x size values");
    let mut values = Buffer::allocate(matrix.len());
    run_vectorized(
        #[inline(always)]
        || {
            for (value, entry) in values.iter_mut().zip(matrix) {
                *value = -entry;
            }
        },
    );
    values.iter_mut().step_by(size + 1).for_each(|diagonal| *diagonal -= shift);
    let block_size = get_elimination_block_size(size);
    // An odd number of cache lines keeps the panel's rows in different cache sets.
    let stride = ((size + block_size).div_ceil(16) | 1) * 16;
    let mut panel = Buffer::allocate_zeroed(block_size * stride);
    for start in (0..size).step_by(block_size) {
        let row_count = block_size.min(size - start);
        let panel = &mut panel[..row_count * stride];
        move_rows_to_panel(&mut values, size, start, panel, stride);
        divide_by_cholesky_factor(panel, stride, size, shift / 2.0)?;
        let rows = MatrixView::with_stride(panel, row_count, size, stride);
        multiply_add_lower_triangle(MatrixViewMut::new(&mut values, size, size), rows.transpose(), rows);
    }
    mirror_lower_triangle(MatrixViewMut::new(&mut values, size, size));
    Some(values)
}

/// Copies the rows from `start` on into `panel` and zeroes them in `values`, of which only the lower triangle is valid.
/// In `panel`, the diagonal block is negated and moves to column `size`, and the identity replaces it.
fn move_rows_to_panel(values: &mut [f32], size: usize, start: usize, panel: &mut [f32], stride: usize) {
    let row_count = panel.len() / stride;
    let end = start + row_count;
    if end < size {
        transpose_matrix(
            MatrixViewMut::with_stride(&mut panel[end..], row_count, size - end, stride),
            MatrixView::with_stride(&values[end * size + start..], size - end, row_count, size),
        );
    }
    for (index, row) in panel.chunks_exact_mut(stride).enumerate() {
        row[..start].copy_from_slice(&values[(start + index) * size..][..start]);
        row[start..end].fill(0.0);
        row[start + index] = 1.0;
        row[size..].fill(0.0);
        for other in index..row_count {
            row[size + other] = -values[(start + other) * size + start + index];
        }
    }
    for (index, row) in values.chunks_exact_mut(size).enumerate().skip(start) {
        row[if index < end { 0 } else { start }..end].fill(0.0);
    }
}

/// Multiplies `panel` by `L⁻¹`, where `L Lᵀ` is the block at column `size`, of which the upper triangle is given.
fn divide_by_cholesky_factor(panel: &mut [f32], stride: usize, size: usize, min_pivot: f32) -> Option<()> {
    let mut factors = [0.0; MAX_BLOCK_SIZE * GROUP_SIZE];
    for start in (0..panel.len() / stride).step_by(GROUP_SIZE) {
        let (finished, rest) = panel.split_at_mut(start * stride);
        let row_count = GROUP_SIZE.min(rest.len() / stride);
        for (row_factors, row) in factors.chunks_exact_mut(GROUP_SIZE).zip(finished.chunks_exact(stride)) {
            row_factors.iter_mut().zip(&row[size + start..][..row_count]).for_each(|(factor, value)| *factor = -value);
        }
        multiply_add_matrices(
            MatrixViewMut::new(rest, row_count, stride),
            MatrixView::with_stride(&factors, start, row_count, GROUP_SIZE).transpose(),
            MatrixView::new(finished, start, stride),
        );
        run_vectorized(
            #[inline(always)]
            || {
                for index in 0..row_count {
                    let (earlier_rows, row) = rest[..(index + 1) * stride].split_at_mut(index * stride);
                    let pivot_column = size + start + index;
                    for earlier_row in earlier_rows.chunks_exact(stride) {
                        let factor = -earlier_row[pivot_column];
                        for (value, earlier) in row.iter_mut().zip(earlier_row) {
                            *value = factor.mul_add(*earlier, *value);
                        }
                    }
                    let scale = 1.0 / Some(row[pivot_column]).filter(|pivot| *pivot >= min_pivot)?.sqrt();
                    for value in row {
                        *value *= scale;
                    }
                }
                Some(())
            },
        )?;
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{multiply_by_transpose, multiply_matrices};

    #[test]
    fn invert_matrices_of_any_size_and_rank() {
        for (size, rank) in [(1, 1), (7, 3), (16, 16), (17, 40), (128, 5), (200, 300), (1100, 600)] {
            let factor = Vec::from_iter((0..size * rank).map(|index| (index as f64).powi(2).sin() as f32));
            let (mut matrix, mut product) = (vec![0.0; size * size], vec![0.0; size * size]);
            multiply_by_transpose(MatrixViewMut::new(&mut matrix, size, size), MatrixView::new(&factor, size, rank));
            let inverse = invert_shifted(&matrix, size, 2.0).unwrap();
            matrix.iter_mut().step_by(size + 1).for_each(|diagonal| *diagonal += 2.0);
            let [left, right] = [&matrix[..], &inverse].map(|values| MatrixView::new(values, size, size));
            multiply_matrices(MatrixViewMut::new(&mut product, size, size), left, right);
            product.iter_mut().step_by(size + 1).for_each(|diagonal| *diagonal -= 1.0);
            assert!(product.iter().all(|error| error.abs() < 1e-3), "size {size}, rank {rank}");
        }
    }

    #[test]
    fn refuse_indefinite_and_non_finite_matrices() {
        assert!(invert_shifted(&[1.0, 2.0, 2.0, 1.0], 2, 0.1).is_none());
        assert!(invert_shifted(&[1.0, f32::NAN, f32::NAN, 1.0], 2, 0.1).is_none());
    }
}
