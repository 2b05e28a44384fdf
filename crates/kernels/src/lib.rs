//! Deterministic SIMD kernels.
//!
//! Every element of a product is one chain of fused multiply-adds in ascending order of the inner index, so results
//! have the same bits on every instruction set, for every thread count and for every tiling.

mod gemm;
mod matrix;

pub use gemm::{Scalar, multiply_add_matrices, multiply_by_transpose, multiply_matrices};
pub use matrix::{MatrixView, MatrixViewMut};
