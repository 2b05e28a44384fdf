//! The backward pass. It computes only input gradients, which the previous stage waits for, and leaves the operands of
//! the weight gradients on a second tape.

use std::ops::Range;

use shapeshift_kernels::{Buffer, FusedWeightTape, Precision, compute_cross_entropy};

use super::head_loss::HeadTerm;
use super::projection::Projector;
use super::shift::backpropagate_token_shift;
use super::{BlockKernels, ProductRecord};
use crate::{Direction, ModelError, Side, StageInput, StageWeights, Tape};

/// The operands of one microbatch's weight gradients.
#[derive(Clone)]
pub struct WeightTape {
    pub(super) row_count: usize,
    pub(super) products: Vec<ProductRecord>,
    /// Each fused block's operands, and its offset in the flat buffer.
    pub(super) fused_blocks: Vec<(usize, FusedWeightTape)>,
    /// The tokens and the gradients of their embeddings.
    pub(super) embedding: Option<(Vec<u32>, Buffer)>,
    /// See [`HeadTerm::Gradient`].
    pub(super) head_gradient: Option<Buffer>,
}

/// The state of one backward pass.
struct BackwardPass<'a> {
    projector: Projector<'a>,
    products: Vec<ProductRecord>,
}

impl BackwardPass<'_> {
    fn record_product(&mut self, index: usize, input: Buffer, output_gradient: Buffer) {
        self.products.push(ProductRecord::new(index, input, output_gradient));
    }

    /// Backpropagates from the end of the residual stream to the stage's input.
    fn backpropagate_stage(mut self, tape: Tape, mut gradient: Buffer) -> (Buffer, WeightTape) {
        let (projector, weights) = (self.projector, self.projector.weights);
        let documents = weights.get_config().list_documents(&tape.tokens, tape.row_count);
        let backpropagate = |projections: [Buffer; 3], _: &Buffer, gradient: Buffer| {
            projector.backpropagate_attention(&projections, &documents, &gradient)
        };
        for (block, block_tape) in weights.list_blocks().rev().zip(tape.blocks.into_iter().rev()) {
            let block_tape = block_tape.convert_values(|values| values.into_buffer(projector.allocate_buffer));
            let (rope_table, products) = (weights.get_rope_table(), &mut self.products);
            gradient = projector.backpropagate_block(block, block_tape, gradient, rope_table, products, backpropagate);
        }
        let fused_blocks = (self.projector.weights.list_blocks().rev().zip(tape.fused_blocks.into_iter().rev()))
            .map(|(block, block_tape)| self.projector.backpropagate_fused_block(block, block_tape, &mut gradient))
            .collect();
        let gradient = backpropagate_token_shift(gradient, weights.get_token_shift_count(), &documents);
        let (input_gradient, embedding) = match self.projector.weights.find_entry_before_blocks() {
            Some(entry) => {
                let input_gradient = self.projector.backpropagate_rows(&[(entry, &gradient)]);
                if let Some(entry_input) = tape.entry_input {
                    self.record_product(entry, entry_input, gradient);
                }
                (input_gradient, None)
            }
            None if tape.stage_index == 0 => (Buffer::allocate(0), Some((tape.tokens, gradient))),
            None => (gradient, None),
        };
        let input_gradient = self
            .projector
            .change_basis(Side::Incoming, Direction::ToBoundary, &input_gradient)
            .unwrap_or(input_gradient);
        (
            input_gradient,
            WeightTape {
                row_count: tape.row_count,
                products: self.products,
                fused_blocks,
                embedding,
                head_gradient: None,
            },
        )
    }
}

impl StageWeights {
    /// Backpropagates the gradient of [`Self::forward`]'s output. Returns the input's gradient, which is empty at
    /// stage 0, and the tape for [`Self::accumulate_gradient`].
    pub fn backward(&self, mut tape: Tape, output_gradient: &[f32]) -> Result<(Buffer, WeightTape), ModelError> {
        self.check_input(tape.stage_index == self.get_stage_index(), || {
            format!("the tape is from stage {}", tape.stage_index)
        })?;
        let expected_length = tape.row_count * self.get_config().get_boundary_width();
        ModelError::check_length("output_gradient", output_gradient.len(), expected_length)?;
        let projector = self.create_training_projector(tape.row_count);
        let mut pass = BackwardPass { projector, products: Vec::new() };
        let mut gradient = projector.copy_to_basis(Side::Outgoing, Direction::ToInterior, output_gradient);
        if !self.skips_exit() {
            let exit_gradient = gradient;
            gradient = projector.backpropagate_rows(&[(self.get_output_index(), &exit_gradient)]);
            if let Some(exit_input) = tape.exit_input.take() {
                pass.record_product(self.get_output_index(), exit_input, exit_gradient);
            }
        }
        Ok(pass.backpropagate_stage(tape, gradient))
    }

    /// Runs the last stage's forward and backward passes. Returns the summed cross-entropy in nats, the input's
    /// gradient and the tape for [`Self::accumulate_gradient`]. Gradients are those of `token_weight` times that sum.
    pub fn compute_loss(
        &self,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
    ) -> Result<(f64, Buffer, WeightTape), ModelError> {
        let vocabulary_size = self.get_config().vocabulary_size;
        self.compute_custom_loss(input, targets, |rows, logits| {
            compute_cross_entropy(logits, &targets[rows], vocabulary_size, token_weight)
        })
    }

    /// Like [`Self::compute_loss`], but `differentiate_loss` returns the loss of a range of rows, and replaces their
    /// logits by its gradient.
    pub fn compute_custom_loss(
        &self,
        input: StageInput,
        targets: &[u32],
        differentiate_loss: impl Fn(Range<usize>, &mut [f32]) -> f64,
    ) -> Result<(f64, Buffer, WeightTape), ModelError> {
        let projector = self.create_training_projector(self.check_loss_input(input, targets)?);
        // The backward pass follows at once, so the tape stays in f32 and in the cache.
        let (residual, tape) = projector.apply_blocks(input, Precision::EXACT);
        let (loss, gradient, head_term) = self.backpropagate_head(&residual, tape.row_count, differentiate_loss);
        let (products, head_gradient) = match head_term {
            HeadTerm::Operands(record) => (vec![record], None),
            HeadTerm::Gradient(gradient) => (Vec::new(), Some(gradient)),
        };
        let (input_gradient, weight_tape) = BackwardPass { projector, products }.backpropagate_stage(tape, gradient);
        Ok((loss, input_gradient, WeightTape { head_gradient, ..weight_tape }))
    }

    /// Validates the arguments of [`Self::compute_loss`], and returns their number of rows.
    pub fn check_loss_input(&self, input: StageInput, targets: &[u32]) -> Result<usize, ModelError> {
        self.check_input(self.is_last_stage(), || "only the last stage takes compute_loss".into())?;
        let row_count = self.count_sequence_rows(input)?;
        ModelError::check_length("targets", targets.len(), row_count)?;
        let counted_targets = Vec::from_iter(targets.iter().copied().filter(|target| *target != crate::IGNORED_TARGET));
        self.get_config().check_tokens(&counted_targets).map(|()| row_count)
    }
}
