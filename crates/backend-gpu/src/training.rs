//! A stage's training passes on the device. Inputs must be validated.

use shapeshift_model::{BlockKernels, BlockTape, Direction, ProductRecord, Side, StageInput};

use crate::ElementType::{self, F32};
use crate::stage::{Rows, Stage, StageRows};
use crate::tensor::{Tensor, list_chunks};

/// The rows whose f32 logits exist at a time.
pub const LOSS_CHUNK_ROW_COUNT: usize = 512;
/// The largest magnitude of a logit's gradient in f16, before dynamic scaling. A new head's small weights
/// bring later gradients to about 1.
const F16_LOGIT_GRADIENT: f32 = 256.0;

pub struct DeviceTape {
    /// This and the next field are those of [`StageRows`].
    pub tokens: Vec<u32>,
    entry_input: Option<Rows>,
    /// Each block's activations and attention statistics.
    blocks: Vec<(BlockTape<Rows>, Tensor)>,
    /// Present if the exit is trainable.
    exit_input: Option<Rows>,
}

pub struct DeviceWeightTape {
    /// The layout index and the two operands of each weight gradient.
    pub products: Vec<(usize, [Tensor; 2])>,
    /// The tokens and the gradients of their embeddings.
    pub embedding: Option<(Vec<u32>, Tensor)>,
    /// The factor on all gradients of the backward pass, which keeps them within the range of f16.
    pub gradient_scale: f32,
}

/// The gradient of a stage's input, times the tape's `gradient_scale` and absent at stage 0, and that tape.
pub type Gradients = (Option<Tensor>, DeviceWeightTape);

impl Stage<'_> {
    pub fn read_sequences(&self, input: StageInput) -> StageRows {
        self.read_input(input, |rows, tokens| {
            let documents = self.weights.get_config().list_documents(tokens, rows.row_count);
            self.append_preceding_rows(rows, &documents)
        })
    }

    pub fn apply_blocks(&self, StageRows { mut residual, entry_input, tokens }: StageRows) -> (Rows, DeviceTape) {
        let (config, rope_table) = (self.weights.get_config(), &self.tensors.rope_table);
        let documents = config.list_documents(&tokens, residual.tensor.row_count);
        let apply_block = |block| {
            let mut statistics = None;
            let tape = self.apply_block(block, &mut residual, rope_table, |projections| {
                let [output, block_statistics] = self.compute_attention(projections, &documents);
                statistics = Some(block_statistics);
                output.into()
            });
            (tape, statistics.expect("a block has attention"))
        };
        let blocks = self.weights.list_blocks().map(apply_block).collect();
        (residual, DeviceTape { tokens, entry_input, blocks, exit_input: None })
    }

    /// Returns the outgoing boundary's channels.
    pub fn apply_exit(&self, residual: &Rows, tape: &mut DeviceTape) -> Tensor {
        let is_trainable = self.weights.get_layout().get_matrices()[self.weights.get_output_index()].is_trainable;
        tape.exit_input = is_trainable.then(|| self.get_operand(residual).into());
        self.compute_output(tape.exit_input.as_ref().unwrap_or(residual))
    }

    /// Backpropagates from the exit. The f32 `output_gradient` has the factor `gradient_scale`.
    pub fn backpropagate_exit(&self, mut tape: DeviceTape, output_gradient: Rows, gradient_scale: f32) -> Gradients {
        let index = self.weights.get_output_index();
        let output_gradient = self.change_basis(Side::Outgoing, Direction::ToInterior, output_gradient);
        let gradient = match self.weights.skips_exit() {
            true => output_gradient.clone(),
            false => self.backpropagate_matrix(index, &output_gradient),
        };
        let record = tape.exit_input.take().map(|input| ProductRecord::new(index, input, output_gradient));
        self.backpropagate_blocks(tape, gradient, Vec::from_iter(record), gradient_scale)
    }

    /// Applies the head and backpropagates `token_weight` times the cross-entropy. Returns each token's loss as well.
    pub fn backpropagate_loss(
        &self,
        residual: &Rows,
        tape: DeviceTape,
        targets: &[u32],
        token_weight: f32,
        dynamic_scale: f32,
    ) -> (Tensor, Gradients) {
        let (context, head, input) =
            (self.context, &self.tensors.matrices[self.weights.get_output_index()], self.normalize_rows(residual));
        let gradient_scale =
            if self.operand_type == ElementType::F16 { dynamic_scale * F16_LOGIT_GRADIENT / token_weight } else { 1.0 };
        let logit_gradient = context.allocate_tensor(self.operand_type, [targets.len(), head.column_count]);
        let (losses, targets) = (context.allocate_tensor(F32, [targets.len(), 1]), context.upload_integers(targets));
        for rows in list_chunks(targets.row_count, LOSS_CHUNK_ROW_COUNT) {
            let [input, targets, losses, gradient] = [&input.values.tensor, &targets, &losses, &logit_gradient]
                .map(|tensor| tensor.select_rows(rows.clone()));
            let logits = context.compute_product(&input, head, F32);
            context.compute_cross_entropy([&logits, &targets, &losses, &gradient], token_weight * gradient_scale);
        }
        let record = ProductRecord::new(self.weights.get_output_index(), input.values, logit_gradient.into());
        let gradient = self.backpropagate_normalized(&record, &input.scales, None);
        (losses, self.backpropagate_blocks(tape, gradient, vec![record], gradient_scale))
    }

    /// Backpropagates from the end of the residual stream to the stage's input.
    pub fn backpropagate_blocks(
        &self,
        tape: DeviceTape,
        gradient: Rows,
        mut records: Vec<ProductRecord<Rows>>,
        gradient_scale: f32,
    ) -> Gradients {
        let (config, rope_table) = (self.weights.get_config(), &self.tensors.rope_table);
        let documents = config.list_documents(&tape.tokens, gradient.tensor.row_count);
        let mut gradient = self.round_rows(gradient);
        for (block, (block_tape, statistics)) in self.weights.list_blocks().rev().zip(tape.blocks.into_iter().rev()) {
            let backpropagate = |projections: [Rows; 3], output: &Rows, output_gradient: Rows| {
                self.backpropagate_attention(
                    &projections,
                    &documents,
                    [&output.tensor, &statistics],
                    &output_gradient.tensor,
                )
            };
            gradient = self.backpropagate_block(block, block_tape, gradient, rope_table, &mut records, backpropagate);
        }
        let gradient = self.backpropagate_token_shift(gradient, &documents);
        let (input_gradient, embedding) = match self.weights.find_entry_before_blocks() {
            Some(entry) => {
                records.extend(tape.entry_input.map(|input| ProductRecord::new(entry, input, gradient.clone())));
                (Some(self.backpropagate_matrix(entry, &gradient).tensor), None)
            }
            None if self.weights.get_stage_index() > 0 => (Some(gradient.tensor), None),
            None => (None, Some((tape.tokens, gradient.tensor))),
        };
        let input_gradient =
            input_gradient.map(|rows| self.change_basis(Side::Incoming, Direction::ToBoundary, rows.into()).tensor);
        let mut products = Vec::new();
        for ProductRecord { input, output_gradients } in records {
            for (index, output_gradient) in output_gradients {
                let matrix = &self.weights.get_layout().get_matrices()[index];
                products
                    .push((index, matrix.order_operands(&input, &output_gradient).map(|rows| self.get_operand(rows))));
            }
        }
        (input_gradient, DeviceWeightTape { products, embedding, gradient_scale })
    }
}
