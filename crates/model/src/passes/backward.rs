//! The backward pass. It computes only input gradients, which the previous stage waits for, and leaves the operands of
//! the weight gradients on a second tape.

use shapeshift_kernels::{
    Buffer, FusedWeightTape, Precision, add_values, backpropagate_attention, backpropagate_rms_norm,
    backpropagate_swiglu, compute_cross_entropy,
};

use super::forward::{BlockTape, NormalizedRows};
use super::projection::{BlockIndices, Projector};
use crate::{ModelError, StageInput, StageWeights, Tape};

/// One input, and the output gradients of the matrices that read it, by layout index.
#[derive(Clone)]
pub(super) struct ProductRecord {
    pub input: Buffer,
    pub output_gradients: Vec<(usize, Buffer)>,
}

/// The operands of one microbatch's weight gradients.
#[derive(Clone)]
pub struct WeightTape {
    pub(super) row_count: usize,
    pub(super) products: Vec<ProductRecord>,
    /// Each fused block's operands, and its offset in the flat buffer.
    pub(super) fused_blocks: Vec<(usize, FusedWeightTape)>,
    /// The tokens and the gradients of their embeddings.
    pub(super) embedding: Option<(Vec<u32>, Buffer)>,
}

/// The state of one backward pass.
struct BackwardPass<'a> {
    projector: Projector<'a>,
    products: Vec<ProductRecord>,
}

impl BackwardPass<'_> {
    /// Returns the gradient before the RMSNorm that produced `input`, which the given matrices read.
    fn backpropagate_normalized(&mut self, input: NormalizedRows, output_gradients: Vec<(usize, Buffer)>) -> Buffer {
        let terms: Vec<_> = output_gradients.iter().map(|(index, gradient)| (*index, &**gradient)).collect();
        let mut gradient = self.projector.backpropagate_rows(&terms);
        backpropagate_rms_norm(&mut gradient, &input.values, &input.scales, self.projector.weights.get_config().width);
        self.products.push(ProductRecord { input: input.values, output_gradients });
        gradient
    }

    fn record_product(&mut self, index: usize, input: Buffer, output_gradient: Buffer) {
        self.products.push(ProductRecord { input, output_gradients: vec![(index, output_gradient)] });
    }

    /// Returns the gradient of the residual stream before a block, from the gradient after it.
    fn backpropagate_block(&mut self, block: BlockIndices, tape: BlockTape, output_gradient: Buffer) -> Buffer {
        let BlockTape { attention_input, projections, attention_output, ffn_input, mut gate, mut up } = tape;
        let Projector { weights, allocate_buffer, .. } = self.projector;
        let mut hidden = self.projector.backpropagate_rows(&[(block.down, &output_gradient)]);
        backpropagate_swiglu(&mut hidden, &mut gate, &mut up);
        let mut middle_gradient = self.backpropagate_normalized(ffn_input, vec![(block.gate, gate), (block.up, up)]);
        add_values(&mut middle_gradient, &output_gradient);
        self.record_product(block.down, hidden, output_gradient);

        let attention_gradient = self.projector.backpropagate_rows(&[(block.attention_output, &middle_gradient)]);
        let [mut query, mut key, mut value] = projections.each_ref().map(|buffer| allocate_buffer(buffer.len()));
        let inputs = weights.get_attention_inputs(&projections);
        backpropagate_attention([&mut query, &mut key, &mut value], &attention_gradient, inputs);
        drop((projections, attention_gradient));
        weights.get_rope_table().unrotate_rows(&mut query, weights.get_config().width);
        weights.get_rope_table().unrotate_rows(&mut key, weights.get_config().get_key_value_width());
        let gradients = vec![(block.query, query), (block.key, key), (block.value, value)];
        let mut input_gradient = self.backpropagate_normalized(attention_input, gradients);
        add_values(&mut input_gradient, &middle_gradient);
        self.record_product(block.attention_output, attention_output, middle_gradient);
        input_gradient
    }

    /// Backpropagates from the end of the residual stream to the stage's input.
    fn backpropagate_stage(mut self, tape: Tape, mut gradient: Buffer) -> (Buffer, WeightTape) {
        for (block, block_tape) in self.projector.weights.list_blocks().rev().zip(tape.blocks.into_iter().rev()) {
            let block_tape = block_tape.convert_values(|values| values.into_buffer(self.projector.allocate_buffer));
            gradient = self.backpropagate_block(block, block_tape, gradient);
        }
        let fused_blocks = (self.projector.weights.list_blocks().rev().zip(tape.fused_blocks.into_iter().rev()))
            .map(|(block, block_tape)| self.projector.backpropagate_fused_block(block, block_tape, &mut gradient))
            .collect();
        let (input_gradient, embedding) = match tape.entry_input {
            Some(entry_input) => {
                let input_gradient = self.projector.backpropagate_rows(&[(0, &gradient)]);
                self.record_product(0, entry_input, gradient);
                (input_gradient, None)
            }
            None if tape.stage_index == 0 => (Buffer::allocate(0), Some((tape.tokens, gradient))),
            None => (gradient, None),
        };
        (input_gradient, WeightTape { row_count: tape.row_count, products: self.products, fused_blocks, embedding })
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
        let gradient = projector.backpropagate_rows(&[(self.get_output_index(), output_gradient)]);
        if let Some(exit_input) = tape.exit_input.take() {
            pass.record_product(self.get_output_index(), exit_input, projector.copy_values(output_gradient));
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
        self.check_input(self.is_last_stage(), || "only the last stage takes compute_loss".into())?;
        let projector = self.create_training_projector(self.count_sequence_rows(input)?);
        ModelError::check_length("targets", targets.len(), projector.row_count)?;
        self.check_tokens(targets)?;
        // The backward pass follows at once, so the tape stays in f32 and in the cache.
        let (residual, tape) = projector.apply_blocks(input, Precision::EXACT);
        let head_input = projector.normalize_rows(&residual);
        let mut logits = projector.project_rows(self.get_output_index(), &head_input.values);
        let loss = compute_cross_entropy(&mut logits, targets, self.get_config().vocabulary_size, token_weight);
        let mut pass = BackwardPass { projector, products: Vec::new() };
        let gradient = pass.backpropagate_normalized(head_input, vec![(self.get_output_index(), logits)]);
        let (input_gradient, weight_tape) = pass.backpropagate_stage(tape, gradient);
        Ok((loss, input_gradient, weight_tape))
    }
}
