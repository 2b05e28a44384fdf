//! The value counts and operation counts from which a stage's memory and time are estimated.

use shapeshift_kernels::Precision;

use crate::{Layout, MatrixLayout, MatrixRole, ModelConfig, TrainingPrecision};

/// The sizes of one stage and of one microbatch in it.
#[derive(Clone, Copy, Debug)]
pub struct StageSizes {
    pub parameter_count: usize,
    pub trainable_count: usize,
    /// The weights that are operands of products: all but the embedding.
    pub operand_count: usize,
    /// Bounds the operands of one microbatch's weight gradients, and thereby its tape.
    pub weight_tape_value_count: usize,
}

impl StageSizes {
    pub fn new(model: &ModelConfig, stage_index: usize, microbatch_tokens: usize) -> Self {
        let layout = Layout::new(model, stage_index);
        let operands = layout.get_matrices().iter().filter(|matrix| matrix.role != MatrixRole::Embedding);
        let block_width = model.get_stage_blocks(stage_index).len() * (8 * model.width + 3 * model.ffn_width);
        let logit_width = if stage_index + 1 == model.stage_count { model.vocabulary_size } else { 0 };
        Self {
            parameter_count: layout.get_value_count(),
            trainable_count: layout.get_trainable_value_count(),
            operand_count: operands.map(|matrix| matrix.get_range().len()).sum(),
            weight_tape_value_count: microbatch_tokens * (block_width + model.width + logit_width),
        }
    }

    /// Bounds the scratch values of a Muon update: two copies of the gradient, and five Gram matrices.
    pub fn count_muon_values(matrix: &MatrixLayout) -> usize {
        2 * matrix.get_range().len() + 5 * matrix.row_count.min(matrix.column_count).pow(2)
    }
}

impl ModelConfig {
    /// Returns whether this machine's CPU computes the training passes in bf16.
    pub fn has_bf16_passes(&self) -> bool {
        self.training_precision == TrainingPrecision::Bf16 && Precision::select_bf16().is_bf16()
    }
}
