//! The forward pass, and the tape that it records for the backward pass.

use shapeshift_kernels::{
    AttentionInputs, Buffer, FusedTape, Precision, RopeTable, StoredValues, add_values, apply_swiglu,
    compute_attention, compute_rms_norm,
};

use super::projection::{BlockIndices, Projector};
use crate::{ModelError, StageWeights};

/// The rows that enter a stage, one per token. Training takes whole sequences.
#[derive(Clone, Copy, Debug)]
pub enum StageInput<'a> {
    /// The input of stage 0.
    Tokens(&'a [u32]),
    /// The input of every other stage: row-major, `boundary_width` values per token.
    Activations(&'a [f32]),
}

/// The output of an RMSNorm, and the factor that it applied to each row.
#[derive(Clone)]
pub(super) struct NormalizedRows<Values = Buffer> {
    pub values: Values,
    pub scales: Buffer,
}

/// The activations of one block that its backward pass reads.
#[derive(Clone)]
pub(super) struct BlockTape<Values = Buffer> {
    pub attention_input: NormalizedRows<Values>,
    /// The rotated queries and keys, and the values.
    pub projections: [Values; 3],
    pub attention_output: Values,
    pub ffn_input: NormalizedRows<Values>,
    pub gate: Values,
    pub up: Values,
}

impl<Values> BlockTape<Values> {
    /// Converts every activation except the scales.
    pub fn convert_values<Converted>(self, convert: impl Fn(Values) -> Converted) -> BlockTape<Converted> {
        let convert_rows = |NormalizedRows { values, scales }| NormalizedRows { values: convert(values), scales };
        BlockTape {
            attention_input: convert_rows(self.attention_input),
            projections: self.projections.map(&convert),
            attention_output: convert(self.attention_output),
            ffn_input: convert_rows(self.ffn_input),
            gate: convert(self.gate),
            up: convert(self.up),
        }
    }
}

impl BlockTape<StoredValues> {
    fn get_byte_count(&self) -> usize {
        let values =
            [&self.attention_input.values, &self.attention_output, &self.ffn_input.values, &self.gate, &self.up];
        let value_byte_count: usize =
            values.into_iter().chain(&self.projections).map(StoredValues::get_byte_count).sum();
        value_byte_count + size_of_val(&*self.attention_input.scales) + size_of_val(&*self.ffn_input.scales)
    }
}

/// What one microbatch's forward pass recorded. It is valid only for the weights that produced it.
#[derive(Clone)]
pub struct Tape {
    pub(super) stage_index: usize,
    pub(super) row_count: usize,
    /// Empty unless the stage has the embedding.
    pub(super) tokens: Vec<u32>,
    pub(super) entry_input: Option<Buffer>,
    /// At most one of the two lists is non-empty.
    pub(super) blocks: Vec<BlockTape<StoredValues>>,
    pub(super) fused_blocks: Vec<FusedTape>,
    /// Present if the exit is trainable.
    pub(super) exit_input: Option<Buffer>,
}

impl Tape {
    /// Returns the size of the recorded activations.
    pub fn get_byte_count(&self) -> usize {
        let boundary_inputs = self.entry_input.iter().chain(&self.exit_input).map(|buffer| size_of_val(&**buffer));
        size_of_val(&*self.tokens)
            + self.fused_blocks.iter().map(FusedTape::get_byte_count).sum::<usize>()
            + self.blocks.iter().map(BlockTape::get_byte_count).chain(boundary_inputs).sum::<usize>()
    }
}

impl Projector<'_> {
    pub(super) fn normalize_rows(&self, input: &[f32]) -> NormalizedRows {
        let config = self.weights.get_config();
        let (mut values, mut scales) = ((self.allocate_buffer)(input.len()), (self.allocate_buffer)(self.row_count));
        compute_rms_norm(&mut values, &mut scales, input, config.width, config.norm_epsilon);
        NormalizedRows { values, scales }
    }

    /// Returns the residual stream at the start of the stage, for validated `inputs` of `row_count` rows in total.
    pub(super) fn read_inputs(&self, inputs: &[StageInput]) -> Buffer {
        let config = self.weights.get_config();
        let row_width = if self.weights.has_entry() { config.get_boundary_width() } else { config.width };
        let mut rows = (self.allocate_buffer)(self.row_count * row_width);
        let mut offset = 0;
        let mut append_values = |values: &[f32]| {
            rows[offset..][..values.len()].copy_from_slice(values);
            offset += values.len();
        };
        for input in inputs {
            match *input {
                StageInput::Activations(activations) => append_values(activations),
                // The embedding is the first matrix of stage 0.
                StageInput::Tokens(tokens) => tokens.iter().for_each(|&token| {
                    append_values(&self.weights.as_slice()[token as usize * row_width..][..row_width]);
                }),
            }
        }
        if self.weights.has_entry() { self.project_rows(0, &rows) } else { rows }
    }

    /// Adds one block's output to `residual`. `attend` writes the attention output for queries, keys and values.
    pub(super) fn apply_block(
        &self,
        block: BlockIndices,
        residual: &mut [f32],
        rope_table: &RopeTable,
        attend: impl FnOnce(&mut [f32], &[Buffer; 3]),
    ) -> BlockTape {
        let config = self.weights.get_config();
        let attention_input = self.normalize_rows(residual);
        let mut projections =
            [block.query, block.key, block.value].map(|index| self.project_rows(index, &attention_input.values));
        rope_table.rotate_rows(&mut projections[0], config.width);
        rope_table.rotate_rows(&mut projections[1], config.get_key_value_width());
        let mut attention_output = (self.allocate_buffer)(residual.len());
        attend(&mut attention_output, &projections);
        // A separate sum keeps the rounding of a large residual out of the product's chain.
        add_values(residual, &self.project_rows(block.attention_output, &attention_output));

        let ffn_input = self.normalize_rows(residual);
        let [gate, up] = [block.gate, block.up].map(|index| self.project_rows(index, &ffn_input.values));
        let mut hidden = (self.allocate_buffer)(gate.len());
        apply_swiglu(&mut hidden, &gate, &up);
        add_values(residual, &self.project_rows(block.down, &hidden));
        BlockTape { attention_input, projections, attention_output, ffn_input, gate, up }
    }

    /// Returns the logits at the last stage, and the outgoing activations at the others.
    pub(super) fn compute_output(&self, residual: &[f32]) -> Buffer {
        let index = self.weights.get_output_index();
        if self.weights.is_last_stage() {
            self.project_rows(index, &self.normalize_rows(residual).values)
        } else {
            self.project_rows(index, residual)
        }
    }

    /// Runs the stage's blocks on whole sequences. Returns the residual stream and the tape.
    pub(super) fn apply_blocks(&self, input: StageInput, tape_precision: Precision) -> (Buffer, Tape) {
        let weights = self.weights;
        let mut residual = self.read_inputs(&[input]);
        let attend = |output: &mut [f32], projections: &[Buffer; 3]| {
            compute_attention(output, weights.get_attention_inputs(projections));
        };
        let (mut blocks, mut fused_blocks) = (Vec::new(), Vec::new());
        for block in weights.list_blocks() {
            if let Some(fused) = self.select_fused_block() {
                fused_blocks.push(self.apply_fused_block(fused, block, &mut residual));
            } else {
                let tape = self.apply_block(block, &mut residual, weights.get_rope_table(), attend);
                blocks.push(
                    tape.convert_values(|values| StoredValues::new(values, tape_precision, self.allocate_buffer)),
                );
            }
        }
        let (tokens, entry_input) = match input {
            StageInput::Tokens(tokens) => (tokens.to_vec(), None),
            StageInput::Activations(values) => (Vec::new(), weights.has_entry().then(|| self.copy_values(values))),
        };
        let (stage_index, row_count) = (weights.get_stage_index(), self.row_count);
        (residual, Tape { stage_index, row_count, tokens, entry_input, blocks, fused_blocks, exit_input: None })
    }
}

impl StageWeights {
    /// Runs a training forward pass on any stage but the last. Returns the outgoing activations and the tape.
    pub fn forward(&self, input: StageInput) -> Result<(Buffer, Tape), ModelError> {
        self.check_input(!self.is_last_stage(), || "the last stage takes compute_loss, not forward".into())?;
        let projector = self.create_training_projector(self.count_sequence_rows(input)?);
        let (residual, mut tape) = projector.apply_blocks(input, projector.precision);
        let output = projector.compute_output(&residual);
        tape.exit_input = self.get_config().boundary_width.map(|_| residual);
        Ok((output, tape))
    }

    /// Runs whole sequences in f32, with the same bits on every CPU and the bits of [`Self::infer`].
    /// Returns the logits at the last stage, and the outgoing activations at the others.
    pub fn evaluate(&self, input: StageInput) -> Result<Vec<f32>, ModelError> {
        let projector = self.create_exact_projector(self.count_sequence_rows(input)?);
        let (residual, _) = projector.apply_blocks(input, Precision::EXACT);
        Ok(projector.compute_output(&residual).to_vec())
    }

    pub(super) fn get_attention_inputs<'a>(&self, [queries, keys, values]: &'a [Buffer; 3]) -> AttentionInputs<'a> {
        let config = self.get_config();
        AttentionInputs {
            shape: config.get_attention_shape(),
            sequence_length: config.sequence_length,
            queries,
            keys,
            values,
        }
    }

    /// Returns [`ModelError::InvalidInput`] unless `is_valid`.
    pub(super) fn check_input(&self, is_valid: bool, get_reason: impl FnOnce() -> String) -> Result<(), ModelError> {
        if is_valid {
            Ok(())
        } else {
            Err(ModelError::InvalidInput { stage_index: self.get_stage_index(), reason: get_reason() })
        }
    }

    pub(super) fn check_tokens(&self, tokens: &[u32]) -> Result<(), ModelError> {
        let vocabulary_size = self.get_config().vocabulary_size;
        match tokens.iter().find(|&&token| token as usize >= vocabulary_size) {
            Some(&token) => Err(ModelError::TokenOutOfRange { token, vocabulary_size }),
            None => Ok(()),
        }
    }

    /// Validates `input` for this stage, and returns its positive number of rows.
    pub(super) fn count_input_rows(&self, input: StageInput) -> Result<usize, ModelError> {
        let row_count = match input {
            StageInput::Tokens(tokens) => {
                self.check_input(self.get_stage_index() == 0, || "received tokens, expected activations".into())?;
                self.check_tokens(tokens)?;
                tokens.len()
            }
            StageInput::Activations(values) => {
                self.check_input(self.get_stage_index() > 0, || "received activations, expected tokens".into())?;
                let width = self.get_config().get_boundary_width();
                self.check_input(values.len().is_multiple_of(width), || {
                    format!("activation length {} is not a multiple of boundary_width {width}", values.len())
                })?;
                values.len() / width
            }
        };
        self.check_input(row_count > 0, || "row_count is 0".into())?;
        Ok(row_count)
    }

    /// Validates that `input` holds whole sequences, and returns its number of rows.
    pub(super) fn count_sequence_rows(&self, input: StageInput) -> Result<usize, ModelError> {
        let (row_count, sequence_length) = (self.count_input_rows(input)?, self.get_config().sequence_length);
        self.check_input(row_count.is_multiple_of(sequence_length), || {
            format!("row_count {row_count} is not a multiple of sequence_length {sequence_length}")
        })?;
        Ok(row_count)
    }
}
