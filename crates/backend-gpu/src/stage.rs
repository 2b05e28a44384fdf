//! One version of a stage's weights on the device, and the kernels of a block for them.

use shapeshift_kernels::RopeTable;
use shapeshift_model::{
    BlockKernels, Buffer, Direction, MatrixRole, NormalizedRows, ProductRecord, Side, StageInput, StageWeights,
};

use crate::ElementType;
use crate::bases::{DeviceBases, ResidentBases};
use crate::context::Context;
use crate::kernels::OutputMode;
use crate::tensor::Tensor;

/// Activations or gradients. The residual stream and its gradient are in f32, and all else in the operand type.
#[derive(Clone)]
pub struct Rows {
    pub tensor: Tensor,
    /// A copy in the operand type, if the kernel that computed `tensor` has written one.
    rounded: Option<Tensor>,
}

impl From<Tensor> for Rows {
    fn from(tensor: Tensor) -> Self {
        Self { tensor, rounded: None }
    }
}

pub fn upload_rope_table(context: &Context, table: &RopeTable, position_count: usize) -> Tensor {
    let entries = table.get_entries(0, position_count);
    context.upload_values(entries, entries.len() / position_count, ElementType::F32)
}

#[derive(Clone)]
pub struct DeviceWeights {
    /// By layout index. Each maps a layer's input to its output.
    pub matrices: Vec<Tensor>,
    /// For the positions of a training sequence.
    pub rope_table: Tensor,
}

impl DeviceWeights {
    /// The embedding and the biases are not operands of a product, and stay in f32. Gains become diagonal matrices.
    pub fn new(context: &Context, weights: &StageWeights, operand_type: ElementType) -> Self {
        let matrices = weights.get_layout().get_matrices().iter().enumerate().map(|(index, matrix)| {
            let (values, width) = (weights.read_matrix(index), matrix.column_count);
            match matrix.role {
                MatrixRole::Embedding | MatrixRole::Bias => context.upload_values(&values, width, ElementType::F32),
                MatrixRole::Gain => {
                    let mut diagonal = vec![0.0; width * width];
                    diagonal.iter_mut().step_by(width + 1).zip(&*values).for_each(|(element, gain)| *element = *gain);
                    context.upload_values(&diagonal, width, operand_type)
                }
                MatrixRole::Head => context.upload_values(&values, width, operand_type).transpose(),
                _ => context.upload_values(&values, width, operand_type),
            }
        });
        let rope_table = upload_rope_table(context, weights.get_rope_table(), weights.get_config().sequence_length);
        Self { matrices: matrices.collect(), rope_table }
    }
}

pub struct StageRows {
    /// The input of the first block.
    pub residual: Rows,
    /// Present if the entry is trainable.
    pub entry_input: Option<Rows>,
    /// Empty after stage 0, unless the activations have a token column.
    pub tokens: Vec<u32>,
}

pub struct Stage<'a> {
    pub context: &'a Context,
    pub weights: &'a StageWeights,
    pub tensors: DeviceWeights,
    pub bases: DeviceBases,
    pub operand_type: ElementType,
}

impl<'a> Stage<'a> {
    pub fn new(context: &'a Context, weights: &'a StageWeights, operand_type: ElementType) -> Self {
        let bases = ResidentBases::default().load_bases(context, weights, operand_type);
        Self { context, weights, tensors: DeviceWeights::new(context, weights, operand_type), bases, operand_type }
    }

    pub fn get_operand(&self, rows: &Rows) -> Tensor {
        self.context.round_tensor(rows.rounded.as_ref().unwrap_or(&rows.tensor), self.operand_type)
    }

    /// Adds the copy in the operand type, for rows that several products read.
    pub fn round_rows(&self, rows: Rows) -> Rows {
        Rows { rounded: Some(self.get_operand(&rows)), ..rows }
    }

    /// `append_preceding_rows` applies token shift to the input's channels, and also receives the known token IDs.
    pub fn read_input(
        &self,
        input: StageInput,
        append_preceding_rows: impl FnOnce(Tensor, &[u32]) -> Tensor,
    ) -> StageRows {
        let (weights, config) = (self.weights, self.weights.get_config());
        let upload_rows =
            |values: &[f32], width| Rows::from(self.context.upload_values(values, width, ElementType::F32));
        let (channels, tokens) = match input {
            StageInput::Tokens(tokens) => {
                (self.context.gather_rows(&self.tensors.matrices[0], tokens).into(), tokens.to_vec())
            }
            StageInput::Activations(values) if config.has_token_column() => {
                let rows =
                    weights.gather_inputs(&[input], values.len() / config.get_activation_width(), Buffer::allocate);
                (upload_rows(&rows.channels, config.get_boundary_width()), rows.tokens)
            }
            StageInput::Activations(values) => (upload_rows(values, config.get_boundary_width()), Vec::new()),
        };
        let mut channels = self.change_basis(Side::Incoming, Direction::ToInterior, channels);
        if weights.get_token_shift_count() > 0 {
            channels = append_preceding_rows(channels.tensor, &tokens).into();
        }
        let entry_input = weights.has_entry().then(|| channels.clone());
        let mut residual =
            weights.find_entry_before_blocks().map(|entry| self.apply_matrix(entry, &channels)).unwrap_or(channels);
        if let Some(index) = weights.get_layout().find_matrix(MatrixRole::TokenEntry) {
            let features = upload_rows(&config.compute_token_features(&tokens), self.tensors.matrices[index].row_count);
            self.add_projection(&mut residual, index, &features);
        }
        StageRows { residual, entry_input, tokens }
    }

    /// Returns the logits at the last stage, and the outgoing boundary's channels at the others.
    pub fn compute_output(&self, residual: &Rows) -> Tensor {
        let index = self.weights.get_output_index();
        let output = match (self.weights.is_last_stage(), self.weights.skips_exit()) {
            (true, _) => self.apply_matrix(index, &self.normalize_rows(residual).values),
            (false, true) => residual.tensor.clone().into(),
            (false, false) => self.apply_matrix(index, residual),
        };
        self.change_basis(Side::Outgoing, Direction::ToBoundary, output).tensor
    }

    /// Returns the RMSNorm of `rows` with one row for each head.
    fn compute_head_norm(&self, rows: &Rows) -> NormalizedRows<Rows> {
        let heads = rows.tensor.reshape(self.weights.get_config().get_head_width());
        self.normalize_rows(&self.context.round_tensor(&heads, ElementType::F32).into())
    }

    /// Multiplies with `matrix`, which is the one at `index` or its transpose. Results outside the blocks are f32.
    fn multiply_rows(&self, rows: &Rows, index: usize, matrix: &Tensor) -> Rows {
        let is_in_block = self.weights.get_layout().get_matrices()[index].block_index.is_some();
        let output_type = if is_in_block { self.operand_type } else { ElementType::F32 };
        self.context.compute_product(&self.get_operand(rows), matrix, output_type).into()
    }
}

impl BlockKernels for Stage<'_> {
    type Rows = Rows;
    type RopeTable = Tensor;

    fn normalize_rows(&self, input: &Rows) -> NormalizedRows<Rows> {
        let epsilon = self.weights.get_config().norm_epsilon;
        let [values, scales] = self.context.compute_rms_norm(&input.tensor, epsilon, self.operand_type).map(Rows::from);
        NormalizedRows { values, scales }
    }

    fn apply_matrix(&self, index: usize, input: &Rows) -> Rows {
        self.multiply_rows(input, index, &self.tensors.matrices[index])
    }

    fn apply_biased_matrix(&self, index: usize, bias_index: usize, input: &Rows) -> Rows {
        let row_indices = vec![0; input.tensor.row_count];
        let mut output = self.context.gather_rows(&self.tensors.matrices[bias_index], &row_indices).into();
        self.add_projection(&mut output, index, input);
        self.get_operand(&output).into()
    }

    fn normalize_heads(&self, gain_index: usize, input: &Rows) -> Rows {
        let heads = self.apply_matrix(gain_index, &self.compute_head_norm(input).values);
        heads.tensor.reshape(input.tensor.column_count).into()
    }

    fn backpropagate_heads(&self, gain_index: usize, input: &Rows, output_gradient: &Rows) -> Rows {
        let NormalizedRows { values, scales } = self.compute_head_norm(input);
        let head_gradient = output_gradient.tensor.reshape(values.tensor.column_count).into();
        let record = ProductRecord::new(gain_index, values, head_gradient);
        let gradient = self.backpropagate_normalized(&record, &scales, None);
        self.get_operand(&gradient).reshape(input.tensor.column_count).into()
    }

    fn add_projection(&self, residual: &mut Rows, index: usize, input: &Rows) {
        let mode = OutputMode::Add { factor: 1.0 };
        self.context.multiply_tensors(&residual.tensor, &self.get_operand(input), &self.tensors.matrices[index], mode);
    }

    fn rotate_rows(&self, table: &Tensor, rows: &mut Rows, is_inverse: bool) {
        self.context.rotate_rows(table, &rows.tensor, is_inverse);
    }

    fn apply_swiglu(&self, gate: &Rows, up: &Rows) -> Rows {
        let hidden = self.context.allocate_tensor(self.operand_type, gate.tensor.get_shape());
        self.context.launch_swiglu([&hidden, &gate.tensor, &up.tensor], false);
        hidden.into()
    }

    fn backpropagate_matrix(&self, index: usize, output_gradient: &Rows) -> Rows {
        self.multiply_rows(output_gradient, index, &self.tensors.matrices[index].transpose())
    }

    fn backpropagate_swiglu(&self, hidden: &mut Rows, gate: &mut Rows, up: &mut Rows) {
        self.context.launch_swiglu([&hidden.tensor, &gate.tensor, &up.tensor], true);
    }

    fn backpropagate_normalized(
        &self,
        record: &ProductRecord<Rows>,
        scales: &Rows,
        residual_gradient: Option<&Rows>,
    ) -> Rows {
        let (context, normalized) = (self.context, &record.input.tensor);
        let (gradient, mut mode) =
            (context.allocate_tensor(ElementType::F32, normalized.get_shape()), OutputMode::Overwrite);
        for (index, output_gradient) in &record.output_gradients {
            context.multiply_tensors(
                &gradient,
                &output_gradient.tensor,
                &self.tensors.matrices[*index].transpose(),
                mode,
            );
            mode = OutputMode::Add { factor: 1.0 };
        }
        let addend = residual_gradient.map(|rows| &rows.tensor);
        let rounded = context.backpropagate_rms_norm(&gradient, [normalized, &scales.tensor], addend);
        Rows { tensor: gradient, rounded: Some(rounded) }
    }
}
