//! Deterministic SIMD kernels.
//!
//! Every element of a product is one chain of fused multiply-adds in ascending order of the inner index, and every
//! other reduction uses 16 lanes and a fixed tree. Results therefore have the same bits on every instruction set, for
//! every thread count and for every tiling. The exceptions are opt-in: [`Precision::select_bf16`] and
//! [`multiply_quantized`].

mod arena;
mod attention;
mod buffer;
mod dispatch;
mod fused;
mod gemm;
mod inverse;
mod matrix;
mod quantized;
mod rope;
mod rows;
mod stored;
mod vector;

pub use attention::{
    AttentionCache, AttentionInputs, AttentionShape, TreeMask, backpropagate_attention, compute_attention,
};
pub use buffer::{Allocator, Buffer, limit_buffer_pools};
pub use dispatch::{InstructionSet, run_on_instruction_set, run_vectorized};
pub use fused::{BlockShape, FusedBlock, FusedTape, FusedWeightTape, FusedWeights};
pub use gemm::{
    PackedMatrix, Precision, Scalar, WriteMode, multiply_add_matrices, multiply_by_transpose, multiply_matrices,
    multiply_packed, multiply_symmetric, multiply_with_precision, transpose_matrix,
};
pub use inverse::{get_elimination_block_size, invert_shifted};
pub use matrix::{MatrixView, MatrixViewMut};
pub use quantized::{OperandSide, QuantizedMatrix, has_quantized_products, multiply_quantized};
pub use rope::RopeTable;
pub use rows::{
    IGNORED_TARGET, add_values, apply_swiglu, backpropagate_rms_norm, backpropagate_swiglu, compute_cross_entropy,
    compute_dot_product, compute_rms_norm,
};
pub use stored::StoredValues;
