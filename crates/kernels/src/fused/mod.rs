//! A transformer block's training passes in bf16, for stages so small that cache misses cost as much as products.
//!
//! Every operand is a matrix of 32 x 32 bf16 tiles, stored by panel of 32 columns and then by row. The tape holds the
//! tiles that the products read, the backward pass overwrites them with their gradients, and the microkernel
//! prefetches what later products need. `journal/small-stage-passes.md` gives the gain of each part.
#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code, unused_variables, unreachable_code))]

#[cfg(target_arch = "x86_64")]
mod amx;
#[cfg(target_arch = "x86_64")]
mod attention;
#[cfg(target_arch = "x86_64")]
mod block;
#[cfg(target_arch = "x86_64")]
mod product;
#[cfg(target_arch = "x86_64")]
mod tile;

use crate::dispatch::MIN_PARALLEL_WORK;
use crate::{AttentionShape, Buffer, PackedMatrix, Precision, RopeTable};

/// The number of rows and of columns in a tile.
const TILE_SIZE: usize = 32;
/// The number of bf16 pairs in a tile.
const TILE_LENGTH: usize = TILE_SIZE * TILE_SIZE / 2;

/// 32 x 32 bf16 values, two in the bits of each f32. A row tile pairs adjacent columns, as `[row][column / 2]`.
/// A pair tile pairs adjacent rows, as `[row / 2][column]`, which is also the layout of a [`PackedMatrix`].
type Tile = [f32; TILE_LENGTH];

/// A block's query, key, value, attention output, gate, up and down matrices, packed in bf16.
pub type FusedWeights<'a> = [&'a PackedMatrix; 7];

/// Calls a function of `block`, which exists only on x86-64.
macro_rules! call_kernel {
    ($function:ident $arguments:tt) => {{
        #[cfg(not(target_arch = "x86_64"))]
        unreachable!("a FusedBlock exists only on x86-64");
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `FusedBlock::new` requires a bf16 precision, which implies the CPU features.
        unsafe {
            block::$function $arguments
        }
    }};
}

/// The dimensions of a block and of its microbatch.
#[derive(Clone, Copy, Debug)]
pub struct BlockShape {
    pub attention: AttentionShape,
    pub ffn_width: usize,
    pub sequence_length: usize,
    pub row_count: usize,
}

/// A block shape that the fused kernels support on this CPU.
#[derive(Clone, Copy, Debug)]
pub struct FusedBlock(BlockShape);

/// What [`FusedBlock::forward`] recorded.
#[derive(Clone)]
pub struct FusedTape {
    block: FusedBlock,
    values: Buffer,
}

/// The operands of a block's weight gradients, as pair tiles.
#[derive(Clone)]
pub struct FusedWeightTape {
    tape: FusedTape,
    /// The SwiGLU output, and the gradients of the residual stream after the block and after its attention.
    extension: Buffer,
}

impl FusedBlock {
    /// Returns `None` unless `precision` is bf16, `head_width`, `ffn_width` and `sequence_length` are multiples of 32,
    /// and every product is too small for threads.
    pub fn new(shape: BlockShape, precision: Precision) -> Option<Self> {
        let BlockShape { attention, ffn_width, sequence_length, row_count } = shape;
        let width = attention.get_query_width();
        let is_tiled = [attention.head_width, ffn_width, sequence_length].iter().all(|size| size % TILE_SIZE == 0);
        let work = row_count * width * ffn_width.max(width).max(2 * sequence_length);
        let is_small = (1..MIN_PARALLEL_WORK).contains(&work);
        (precision.is_bf16() && is_tiled && is_small && row_count % sequence_length == 0).then_some(Self(shape))
    }

    /// Adds the block's output to the row-major `residual`. Panics if the shapes disagree.
    pub fn forward(self, residual: &mut [f32], weights: FusedWeights, rope: &RopeTable, epsilon: f32) -> FusedTape {
        let mut tape = self.allocate_tape();
        call_kernel!(run_forward(&mut tape, residual, weights, rope, epsilon));
        tape
    }

    /// Returns a tape of arbitrary values.
    fn allocate_tape(self) -> FusedTape {
        let tile_count = self.0.list_tape_tile_counts().iter().sum::<usize>();
        let statistic_count = (2 + self.0.attention.head_count) * self.0.row_count;
        FusedTape { block: self, values: Buffer::allocate_retained(tile_count * TILE_LENGTH + statistic_count) }
    }

    fn allocate_extension(self) -> Buffer {
        Buffer::allocate_retained(self.0.list_extension_tile_counts().iter().sum::<usize>() * TILE_LENGTH)
    }
}

impl BlockShape {
    fn get_width(&self) -> usize {
        self.attention.get_query_width()
    }

    /// Returns the number of tiles in a panel of activations.
    fn get_panel_length(&self) -> usize {
        self.row_count / TILE_SIZE
    }

    fn count_tiles(&self, column_count: usize) -> usize {
        column_count / TILE_SIZE * self.get_panel_length()
    }

    /// Lists the attention input, queries, keys, values, attention output, FFN input, gate and up.
    fn list_tape_tile_counts(&self) -> [usize; 8] {
        let (width, narrow, ffn_width) = (self.get_width(), self.attention.get_key_value_width(), self.ffn_width);
        [width, width, narrow, narrow, width, width, ffn_width, ffn_width].map(|width| self.count_tiles(width))
    }

    fn list_extension_tile_counts(&self) -> [usize; 3] {
        [self.ffn_width, self.get_width(), self.get_width()].map(|width| self.count_tiles(width))
    }
}

impl FusedTape {
    /// Returns the size of the recorded activations.
    pub fn get_byte_count(&self) -> usize {
        size_of_val(&*self.values)
    }

    /// Replaces the row-major `gradient` of the block's output with that of its input. `weights` are the transposes
    /// of the forward pass's. Panics if the shapes disagree.
    pub fn backward(self, gradient: &mut [f32], weights: FusedWeights, rope: &RopeTable) -> FusedWeightTape {
        let mut weight_tape = FusedWeightTape { extension: self.block.allocate_extension(), tape: self };
        call_kernel!(run_backward(&mut weight_tape, gradient, weights, rope));
        weight_tape
    }
}

impl FusedWeightTape {
    /// Adds the weight gradients to `sums`, which starts with the row-major matrices in the order of [`FusedWeights`].
    /// Panics if it is too short.
    pub fn accumulate_gradient(mut self, sums: &mut [f32]) {
        call_kernel!(accumulate_gradient(&mut self, sums));
    }
}
