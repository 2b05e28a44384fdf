//! Products of 8-bit integers, which have about twice the peak rate of bf16 or f32 ones (`journal/int8-passes.md`).
//!
//! A *lane* is a row of the left operand or a column of the right one. The depth is divided into *blocks*, in which each
//! lane has its own scale. A *panel* holds one block of 32 lanes: their scales, their initial sums, and one row for each
//! *step* of four codes a lane.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod operand;
#[cfg(target_arch = "x86_64")]
mod product;

pub use operand::{OperandSide, QuantizedMatrix};

use crate::{InstructionSet, MatrixViewMut, WriteMode};

const PANEL_WIDTH: usize = 32;
const STEP_DEPTH: usize = 4;
const HEADER_ROW_COUNT: usize = 2;

/// 32 bits for each lane of a panel. Integers are stored in the bits of an f32.
type PanelRow = [f32; PANEL_WIDTH];

/// Returns whether the current instruction set runs [`multiply_quantized`] faster than other products.
pub fn has_quantized_products() -> bool {
    matches!(InstructionSet::get_current(), InstructionSet::Avx2 | InstructionSet::Avx512Bf16 | InstructionSet::Amx)
}

/// Computes the sum of `left * right` over `terms`, with the same bits for every instruction set and thread count.
/// Panics if the shapes or sides disagree, or unless [`has_quantized_products`].
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn multiply_quantized(output: MatrixViewMut<f32>, terms: &[[&QuantizedMatrix; 2]], mode: WriteMode) {
    assert!(has_quantized_products(), "{:?} has no int8 dot products", InstructionSet::get_current());
    for [left, right] in terms {
        assert_eq!(
            [(left.side, left.lane_count, left.depth), (right.side, right.lane_count, right.depth)],
            [(OperandSide::Left, output.row_count, left.depth), (OperandSide::Right, output.column_count, left.depth)],
            "the side, lane_count and depth of each operand must match the output"
        );
    }
    #[cfg(target_arch = "x86_64")]
    // SAFETY: `has_quantized_products` implies the CPU features.
    unsafe {
        product::multiply_terms(output, terms, mode);
    }
}
