//! The forward pass, and the tape that it records for the backward pass.

use shapeshift_kernels::{Buffer, FusedTape, Precision, StoredValues};

use super::projection::Projector;
use super::shift::{append_preceding_rows, shift_document_rows};
use super::{BlockKernels, BlockTape, BoundaryRows, NormalizedRows};
use crate::{Direction, MatrixRole, ModelError, Side, StageWeights};

/// The rows that enter a stage, one per token. Training takes whole sequences.
#[derive(Clone, Copy, Debug)]
pub enum StageInput<'a> {
    /// The input of stage 0.
    Tokens(&'a [u32]),
    /// The input of every other stage: row-major, [`crate::ModelConfig::get_activation_width`] values per token.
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
    /// Empty after stage 0, unless the activations have a token column.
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
    /// Returns the input of the first block. See [`append_preceding_rows`] for `shift_rows`.
    pub(super) fn create_residual(
        &self,
        channels: Buffer,
        tokens: &[u32],
        shift_rows: impl FnMut(usize, &[f32]) -> Buffer,
    ) -> Buffer {
        let (weights, layout) = (self.weights, self.weights.get_layout());
        let channels = self.change_basis(Side::Incoming, Direction::ToInterior, &channels).unwrap_or(channels);
        let channels = append_preceding_rows(channels, self.row_count, weights.get_token_shift_count(), shift_rows);
        let mut residual = match weights.find_entry_before_blocks() {
            Some(entry) => self.project_rows(entry, &channels),
            None => channels,
        };
        if let Some(index) = layout.find_matrix(MatrixRole::TokenEntry) {
            self.add_projection(&mut residual, index, &weights.get_config().compute_token_features(tokens));
        }
        residual
    }

    /// Returns the logits at the last stage, and the outgoing activations at the others.
    pub(super) fn compute_output(&self, residual: &Buffer, tokens: &[u32]) -> Buffer {
        let (weights, index) = (self.weights, self.weights.get_output_index());
        if weights.is_last_stage() {
            return self.project_rows(index, &self.normalize_rows(residual).values);
        }
        let projected = (!weights.skips_exit()).then(|| self.project_rows(index, residual));
        let channels =
            self.copy_to_basis(Side::Outgoing, Direction::ToBoundary, projected.as_ref().unwrap_or(residual));
        weights.get_config().append_token_column(channels, tokens)
    }

    /// Runs the stage's blocks on whole sequences. Returns the residual stream and the tape.
    pub(super) fn apply_blocks(&self, input: StageInput, tape_precision: Precision) -> (Buffer, Tape) {
        let weights = self.weights;
        let BoundaryRows { channels, tokens } = weights.gather_inputs(&[input], self.row_count, self.allocate_buffer);
        let documents = weights.get_config().list_documents(&tokens, self.row_count);
        let entry_input = (matches!(input, StageInput::Activations(_)) && weights.has_entry())
            .then(|| self.copy_to_basis(Side::Incoming, Direction::ToInterior, &channels));
        let mut residual =
            self.create_residual(channels, &tokens, |_, rows| shift_document_rows(rows, &documents, false));
        let attend = |projections: &mut [Buffer; 3]| self.compute_attention(projections, &documents);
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
        let (stage_index, row_count) = (weights.get_stage_index(), self.row_count);
        (residual, Tape { stage_index, row_count, tokens, entry_input, blocks, fused_blocks, exit_input: None })
    }
}

impl StageWeights {
    /// Runs a training forward pass on any stage but the last. Returns the outgoing activations and the tape.
    pub fn forward(&self, input: StageInput) -> Result<(Buffer, Tape), ModelError> {
        let projector = self.create_training_projector(self.check_forward_input(input)?);
        let (residual, mut tape) = projector.apply_blocks(input, projector.precision);
        let output = projector.compute_output(&residual, &tape.tokens);
        tape.exit_input = self.get_layout().get_matrices()[self.get_output_index()].is_trainable.then_some(residual);
        Ok((output, tape))
    }

    /// Validates the argument of [`Self::forward`], and returns its number of rows.
    pub fn check_forward_input(&self, input: StageInput) -> Result<usize, ModelError> {
        self.check_input(!self.is_last_stage(), || "the last stage takes compute_loss, not forward".into())?;
        self.count_sequence_rows(input)
    }

    /// Runs whole sequences in f32, with the same bits on every CPU and, within one document, the bits of [`Self::infer`].
    /// Returns the logits at the last stage, and the outgoing activations at the others.
    pub fn evaluate(&self, input: StageInput) -> Result<Vec<f32>, ModelError> {
        let projector = self.create_exact_projector(self.count_sequence_rows(input)?);
        let (residual, tape) = projector.apply_blocks(input, Precision::EXACT);
        Ok(projector.compute_output(&residual, &tape.tokens).to_vec())
    }

    /// Returns [`ModelError::InvalidInput`] unless `is_valid`.
    pub(super) fn check_input(&self, is_valid: bool, get_reason: impl FnOnce() -> String) -> Result<(), ModelError> {
        if is_valid {
            Ok(())
        } else {
            Err(ModelError::InvalidInput { stage_index: self.get_stage_index(), reason: get_reason() })
        }
    }

    /// Validates `input` for this stage, and returns its positive number of rows.
    pub(super) fn count_input_rows(&self, input: StageInput) -> Result<usize, ModelError> {
        let row_count = match input {
            StageInput::Tokens(tokens) => {
                self.check_input(self.get_stage_index() == 0, || "received tokens, expected activations".into())?;
                self.get_config().check_tokens(tokens)?;
                tokens.len()
            }
            StageInput::Activations(values) => {
                self.check_input(self.get_stage_index() > 0, || "received activations, expected tokens".into())?;
                let width = self.get_config().get_activation_width();
                self.check_input(values.len().is_multiple_of(width), || {
                    format!("activation length {} is not a multiple of boundary_width {width}", values.len())
                })?;
                self.get_config().check_tokens(&Vec::from_iter(
                    self.get_config().split_token_column(values).filter_map(|row| row.1),
                ))?;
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
