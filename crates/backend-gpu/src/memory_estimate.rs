//! The device memory that a stage needs if it recomputes every tape.

use shapeshift_model::{Layout, MatrixRole, ModelConfig, StageSizes, StageWeights, TrainingPrecision};

use crate::ElementType;
use crate::context::Context;
use crate::training::LOSS_CHUNK_ROW_COUNT;

/// A weight tape counts from the decoding of its gradient, so with two, a slow CPU limits the backward passes
/// (`journal/step-skew.md`). A card with `SPARE_MEMORY_FACTOR` times the memory that the stage needs has this many more.
const SPARE_WEIGHT_TAPE_COUNT: usize = 2;
const SPARE_MEMORY_FACTOR: f64 = 2.25;

/// A stage, and how much of its work can be under way at once.
#[derive(Clone, Copy)]
pub struct DeviceWorkload<'a> {
    pub model: &'a ModelConfig,
    pub stage_index: usize,
    pub microbatch_tokens: usize,
    /// The steps whose passes overlap.
    pub step_count: usize,
}

impl DeviceWorkload<'_> {
    /// Returns the weight tapes of each of `step_count` steps, which pool them. With two in all, the codecs of one
    /// backward pass overlap the kernels of another.
    pub fn count_weight_tapes(step_count: usize) -> usize {
        2_usize.div_ceil(step_count)
    }

    /// Returns the weight tapes that all steps together may have beyond [`Self::count_weight_tapes`] on a card of
    /// `device_bytes`.
    pub fn count_spare_weight_tapes(&self, device_bytes: usize) -> usize {
        let required_bytes =
            Self { step_count: self.step_count.max(2), ..*self }.estimate_memory_bytes(ElementType::Bf16);
        SPARE_WEIGHT_TAPE_COUNT * usize::from(device_bytes as f64 >= SPARE_MEMORY_FACTOR * required_bytes as f64)
    }

    /// Returns the bytes that the tapes of forward passes must leave free on a card of `device_bytes`.
    pub(crate) fn estimate_reserved_bytes(&self, operand_type: ElementType, device_bytes: usize) -> usize {
        let spare_bytes = self.count_spare_weight_tapes(device_bytes) * self.get_weight_tape_bytes(operand_type);
        self.estimate_memory_bytes(operand_type) + spare_bytes
    }

    fn get_operand_size(&self, operand_type: ElementType) -> usize {
        let is_f32 = self.model.training_precision == TrainingPrecision::F32;
        if is_f32 { ElementType::F32 } else { operand_type }.get_byte_count()
    }

    fn get_weight_tape_bytes(&self, operand_type: ElementType) -> usize {
        let sizes = StageSizes::new(self.model, self.stage_index, self.microbatch_tokens);
        self.get_operand_size(operand_type) * sizes.weight_tape_value_count
    }

    /// Returns the bytes on a device whose fastest operands have `operand_type`.
    pub fn estimate_memory_bytes(&self, operand_type: ElementType) -> usize {
        let Self { model, stage_index, microbatch_tokens, step_count } = *self;
        let (sizes, layout) = (StageSizes::new(model, stage_index, microbatch_tokens), Layout::new(model, stage_index));
        let operand_size = self.get_operand_size(operand_type);
        let weight_bytes = operand_size * sizes.operand_count + 4 * (sizes.parameter_count - sizes.operand_count);
        let weight_tape_bytes = self.get_weight_tape_bytes(operand_type);
        let step_bytes =
            weight_bytes + 4 * sizes.trainable_count + Self::count_weight_tapes(step_count) * weight_tape_bytes;
        let pass_bytes = match stage_index + 1 == model.stage_count {
            true => 4 * LOSS_CHUNK_ROW_COUNT.min(microbatch_tokens) * model.vocabulary_size,
            false => weight_tape_bytes / 2,
        };
        let residual_bytes = 3 * 4 * microbatch_tokens * model.width;
        let matrices = layout.get_trainable_matrices().iter();
        let muon_matrices = matrices.filter(|matrix| !matches!(matrix.role, MatrixRole::Embedding | MatrixRole::Head));
        let muon_sizes =
            muon_matrices.map(|matrix| 4 * StageSizes::count_muon_values(matrix) + 6 * matrix.get_range().len());
        let job_bytes = muon_sizes.fold(pass_bytes + residual_bytes, usize::max);
        let byte_count = step_count * step_bytes + job_bytes + 4 * sizes.parameter_count;
        // The pool rounds a block up by a sixteenth on average.
        byte_count + byte_count / 16
    }
}

impl Context {
    /// Returns whether keeping more tapes or versions could leave too little memory for the jobs of two steps.
    pub fn is_memory_scarce(&self, weights: &StageWeights, microbatch_tokens: usize) -> bool {
        let (model, stage_index) = (weights.get_config(), weights.get_stage_index());
        let workload = DeviceWorkload { model, stage_index, microbatch_tokens, step_count: 2 };
        self.count_available_bytes()
            < workload.estimate_reserved_bytes(self.properties.get_operand_type(), self.properties.memory_bytes)
    }
}
