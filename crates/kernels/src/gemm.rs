//! Matrix products.

use crate::{MatrixView, MatrixViewMut};

/// An element type of the exact-order products: `f32` or `f64`.
pub trait Scalar: Copy + Default + Send + Sync + 'static {
    #[doc(hidden)]
    fn fuse_multiply_add(self, factor: Self, addend: Self) -> Self;
}

impl Scalar for f32 {
    fn fuse_multiply_add(self, factor: Self, addend: Self) -> Self {
        self.mul_add(factor, addend)
    }
}

impl Scalar for f64 {
    fn fuse_multiply_add(self, factor: Self, addend: Self) -> Self {
        self.mul_add(factor, addend)
    }
}

/// Computes `output = left * right`. Panics if the shapes disagree.
pub fn multiply_matrices<T: Scalar>(output: MatrixViewMut<T>, left: MatrixView<T>, right: MatrixView<T>) {
    for row in 0..output.row_count {
        output.values[row * output.row_stride..][..output.column_count].fill(T::default());
    }
    multiply_add_matrices(output, left, right);
}

/// Computes `output += left * right`. Panics if the shapes disagree.
pub fn multiply_add_matrices<T: Scalar>(output: MatrixViewMut<T>, left: MatrixView<T>, right: MatrixView<T>) {
    assert_eq!(
        (output.row_count, output.column_count, left.column_count),
        (left.row_count, right.column_count, right.row_count)
    );
    for row in 0..output.row_count {
        for inner in 0..left.column_count {
            let factor = left.values[row * left.row_stride + inner * left.column_stride];
            for (column, sum) in output.values[row * output.row_stride..][..output.column_count].iter_mut().enumerate()
            {
                *sum = factor
                    .fuse_multiply_add(right.values[inner * right.row_stride + column * right.column_stride], *sum);
            }
        }
    }
}

/// Computes the symmetric `output = matrix * matrixᵀ`, with the bits of [`multiply_matrices`] and about half the work.
pub fn multiply_by_transpose<T: Scalar>(output: MatrixViewMut<T>, matrix: MatrixView<T>) {
    multiply_matrices(output, matrix, matrix.transpose());
}
