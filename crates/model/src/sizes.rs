//! The value counts and operation counts from which a stage's memory and time are estimated.

use shapeshift_kernels::Precision;

use crate::{BoundaryBases, Layout, MatrixLayout, MatrixRole, ModelConfig, TrainingPrecision};

/// The sizes of one stage and of one microbatch in it.
#[derive(Clone, Copy, Debug)]
pub struct StageSizes {
    pub parameter_count: usize,
    pub trainable_count: usize,
    /// The weights that are operands of products: all but the embedding.
    pub operand_count: usize,
    /// The entries of the matrices between the interior and the boundaries.
    pub basis_value_count: usize,
    /// Bounds the operands of one microbatch's weight gradients on a GPU.
    pub weight_tape_value_count: usize,
    /// The same bound on a CPU, which does not keep the gradients of many logits.
    pub host_weight_tape_value_count: usize,
    pub tape_value_count: usize,
    pub forward_operations: f64,
    /// For the input's gradient.
    pub backward_operations: f64,
    pub weight_gradient_operations: f64,
    /// For one update of all matrices.
    pub muon_operations: f64,
}

impl StageSizes {
    pub fn new(model: &ModelConfig, stage_index: usize, microbatch_tokens: usize) -> Self {
        let layout = Layout::new(model, stage_index);
        let operands = layout.get_matrices().iter().filter(|matrix| matrix.role != MatrixRole::Embedding);
        let block_count = model.get_stage_blocks(stage_index).len();
        let query_width = model.get_query_width();
        let tape_width =
            block_count * (2 * (model.width + query_width) + 2 * model.get_key_value_width() + 2 * model.ffn_width);
        let block_width =
            block_count * (4 * model.width + 2 * (query_width + model.get_key_value_width()) + 3 * model.ffn_width);
        let logit_width = if stage_index + 1 == model.stage_count { model.vocabulary_size } else { 0 };
        let operand_count: usize = operands.clone().map(|matrix| matrix.get_range().len()).sum();
        let trainable_operands = operands.filter(|matrix| matrix.is_trainable);
        let trainable_operand_count = trainable_operands.clone().map(|matrix| matrix.get_range().len()).sum();
        // The forward pass has two products with half of the sequence, and the backward pass four.
        let attention_count = block_count * model.sequence_length * query_width;
        let count_operations = |multiply_add_count: usize| 2.0 * microbatch_tokens as f64 * multiply_add_count as f64;
        let basis_value_count = BoundaryBases::get_byte_count(model, stage_index) / 4;
        Self {
            parameter_count: layout.get_value_count(),
            trainable_count: layout.get_trainable_value_count(),
            operand_count,
            basis_value_count,
            weight_tape_value_count: microbatch_tokens * (block_width + model.width + logit_width),
            host_weight_tape_value_count: microbatch_tokens * (block_width + model.width)
                + if logit_width > 0 { model.count_host_loss_values(microbatch_tokens) } else { 0 },
            tape_value_count: microbatch_tokens * tape_width,
            forward_operations: count_operations(operand_count + basis_value_count + attention_count),
            backward_operations: count_operations(operand_count + basis_value_count + 2 * attention_count),
            weight_gradient_operations: count_operations(trainable_operand_count),
            muon_operations: trainable_operands
                .filter(|matrix| matrix.role != MatrixRole::Head)
                .map(Self::count_muon_operations)
                .sum(),
        }
    }

    /// Counts a Gram matrix, two inversions, and the product with their sum.
    pub fn count_muon_operations(matrix: &MatrixLayout) -> f64 {
        let size = matrix.row_count.min(matrix.column_count) as f64;
        3.0 * matrix.get_range().len() as f64 * size + 2.0 * size.powi(3)
    }

    /// Bounds the scratch values of a Muon update: two copies of the gradient, and five Gram matrices.
    pub fn count_muon_values(matrix: &MatrixLayout) -> usize {
        2 * matrix.get_range().len() + 5 * matrix.row_count.min(matrix.column_count).pow(2)
    }
}

impl ModelConfig {
    /// Returns whether this machine's CPU computes the training passes in bf16.
    pub fn has_bf16_passes(&self) -> bool {
        self.training_precision != TrainingPrecision::F32 && Precision::select_bf16().is_bf16()
    }
}
