//! Runs the blocks of small stages through [`FusedBlock`].

use std::sync::Arc;

use shapeshift_kernels::{BlockShape, FusedBlock, FusedTape, FusedWeightTape, PackedMatrix};

use super::BlockIndices;
use super::projection::Projector;
use crate::TrainingPrecision;

impl Projector<'_> {
    /// Returns the fused kernels for this precision and shape, if there are any.
    pub(super) fn select_fused_block(&self) -> Option<FusedBlock> {
        let config = self.weights.get_config();
        let shape = BlockShape {
            attention: config.get_attention_shape(),
            ffn_width: config.ffn_width,
            sequence_length: config.sequence_length,
            row_count: self.row_count,
        };
        let is_full_width = self.weights.list_blocks().all(|block| block.entry.or(block.exit).is_none());
        FusedBlock::new(shape, self.precision)
            .filter(|_| is_full_width && config.get_query_width() == config.width)
            .filter(|_| !config.qkv_bias && !config.qk_gain)
            .filter(|_| !config.qk_norm && !self.weights.has_key_shift() && config.document_separator.is_none())
            .filter(|_| config.training_precision != TrainingPrecision::Int8)
    }

    fn get_block_matrices(&self, block: BlockIndices, is_backward: bool) -> [Arc<PackedMatrix>; 7] {
        std::array::from_fn(|offset| self.get_packed_matrix(block.query + offset, is_backward))
    }

    /// Adds one block's output to `residual`.
    pub(super) fn apply_fused_block(&self, fused: FusedBlock, block: BlockIndices, residual: &mut [f32]) -> FusedTape {
        let (matrices, epsilon) = (self.get_block_matrices(block, false), self.weights.get_config().norm_epsilon);
        fused.forward(residual, matrices.each_ref().map(Arc::as_ref), self.weights.get_rope_table(), epsilon)
    }

    /// Replaces the `gradient` after a block with the one before it. Returns the block's offset in the flat buffer,
    /// and the operands of its weight gradients.
    pub(super) fn backpropagate_fused_block(
        &self,
        block: BlockIndices,
        tape: FusedTape,
        gradient: &mut [f32],
    ) -> (usize, FusedWeightTape) {
        let matrices = self.get_block_matrices(block, true);
        let weight_tape = tape.backward(gradient, matrices.each_ref().map(Arc::as_ref), self.weights.get_rope_table());
        (self.weights.get_layout().get_matrices()[block.query].offset, weight_tape)
    }
}
