//! The forward pass, and the tape that it records for the backward pass.

use shapeshift_kernels::{AttentionInputs, Buffer, FusedTape, Precision, StoredValues, compute_attention};

use super::projection::Projector;
use super::{BlockKernels, BlockTape, NormalizedRows};
use crate::{ModelError, StageWeights};

/// The rows that enter a stage, one per token. Training takes whole sequences.
#[derive(Clone, Copy, Debug)]
pub enum StageInput<'a> {
    /// The input of stage 0.
    Tokens(&'a [u32]),
    /// The input of every other stage: row-major, `boundary_width` values per token.
    Activations(&'a [f32]),
}

impl<Values> BlockTape<Values, Buffer> {
    /// Converts every activation except the scales.
    pub(super) fn convert_values<Converted>(
        self,
        convert: impl Fn(Values) -> Converted,
    ) -> BlockTape<Converted, Buffer> {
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

impl BlockTape<StoredValues, Buffer> {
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
    pub(super) blocks: Vec<BlockTape<StoredValues, Buffer>>,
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

    /// Returns the logits at the last stage, and the outgoing activations at the others.
    pub(super) fn compute_output(&self, residual: &Buffer) -> Buffer {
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
        let attend = |projections: &[Buffer; 3]| {
            let mut output = (self.allocate_buffer)(projections[0].len());
            compute_attention(&mut output, weights.get_attention_inputs(projections));
            output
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
        let projector = self.create_training_projector(self.check_forward_input(input)?);
        let (residual, mut tape) = projector.apply_blocks(input, projector.precision);
        let output = projector.compute_output(&residual);
        tape.exit_input = self.get_config().boundary_width.map(|_| residual);
        Ok((output, tape))
    }

    /// Validates the argument of [`Self::forward`], and returns its number of rows.
    pub fn check_forward_input(&self, input: StageInput) -> Result<usize, ModelError> {
        self.check_input(!self.is_last_stage(), || "the last stage takes compute_loss, not forward".into())?;
        self.count_sequence_rows(input)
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
