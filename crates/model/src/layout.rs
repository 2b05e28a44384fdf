//! The position, shape and role of each matrix in a stage's flat buffer.
//!
//! Matrices are row-major and act on row vectors, `y = x W`. The exception is the head, which has one row per token
//! like the embedding: `logits = x Wᵀ`.

use std::ops::Range;

use shapeshift_kernels::{MatrixView, MatrixViewMut};

use crate::numeric::join_ranges;
use crate::{BoundaryKind, ModelConfig};

/// The function of a matrix. A block's variants are in buffer order. A matrix that reads or writes a narrow boundary
/// directly has `boundary_width` instead of `width` on that side. A narrow embedding is the first stage's incoming
/// boundary in this sense, and a narrow head the last stage's outgoing one. With token shift, a matrix that reads
/// the incoming boundary has that many rows for each position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MatrixRole {
    /// `vocabulary_size x width`, at stage 0.
    Embedding,
    /// `boundary_width x width`, after a narrow boundary.
    Entry,
    /// `(width - boundary_width) x width` and frozen: maps the token features to the residual stream.
    TokenEntry,
    /// `width x query_width`.
    Query,
    /// `width x key_value_width`.
    Key,
    /// `width x key_value_width`.
    Value,
    /// `query_width x width`.
    AttentionOutput,
    /// `width x ffn_width`.
    Gate,
    /// `width x ffn_width`.
    Up,
    /// `ffn_width x width`.
    Down,
    /// `vocabulary_size x width`, at the last stage.
    Head,
    /// `width x boundary_width`, at every stage but the last.
    Exit,
    /// One frozen row that is added to a block's queries, keys or values. Biases and gains follow all other matrices.
    Bias,
    /// `1 x head_width` and frozen: the gains of the RMSNorm of a block's query heads or key heads.
    Gain,
}

/// The vector space that indexes a matrix's rows or columns.
///
/// Folding maps `W` to `Rᵀ W C`, where `R` and `C` are the transforms of its row and column bases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// Tokens, attention heads or feed-forward units: never transformed.
    Fixed,
    /// The stage's residual stream. Without a narrow boundary it is also the incoming boundary's basis; with one, and
    /// at stage 0, its transform is private to the stage.
    Residual,
    /// The incoming narrow boundary.
    Incoming,
    /// The outgoing boundary.
    Outgoing,
    /// The channels of a narrow embedding or head. They never leave the stage, and are never transformed.
    Embedding,
}

/// One matrix of a stage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MatrixLayout {
    /// The tensor name, such as `embedding` or `blocks.7.query`, with the model-wide block index.
    pub name: String,
    pub role: MatrixRole,
    /// The model-wide index of the block that holds the matrix.
    pub block_index: Option<usize>,
    pub row_count: usize,
    pub column_count: usize,
    /// The value that `column_count` has without a narrow boundary or head.
    pub full_column_count: usize,
    /// The index of the first element in the flat buffer.
    pub offset: usize,
    pub row_basis: Basis,
    pub column_basis: Basis,
    /// False for biases and gains, and for entries and exits except with [`BoundaryKind::Trained`].
    pub is_trainable: bool,
}

impl MatrixLayout {
    /// Returns the matrix's index range in the flat buffer.
    pub fn get_range(&self) -> Range<usize> {
        self.offset..self.offset + self.row_count * self.column_count
    }

    /// Views the matrix in a flat buffer with this layout.
    pub fn get_view<'a, T>(&self, buffer: &'a [T]) -> MatrixView<'a, T> {
        MatrixView::new(&buffer[self.get_range()], self.row_count, self.column_count)
    }

    /// Mutably views the matrix in a flat buffer with this layout.
    pub fn get_view_mut<'a, T>(&self, buffer: &'a mut [T]) -> MatrixViewMut<'a, T> {
        MatrixViewMut::new(&mut buffer[self.get_range()], self.row_count, self.column_count)
    }
}

/// All matrices of a stage, without padding. The trainable ones are a prefix, so weights and gradients share offsets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    matrices: Vec<MatrixLayout>,
}

impl Layout {
    /// Lists the matrices of one stage.
    pub fn new(config: &ModelConfig, stage_index: usize) -> Self {
        let fixed = |size| (size, Basis::Fixed);
        let [incoming, outgoing] = [Basis::Incoming, Basis::Outgoing].map(|basis| (config.get_boundary_width(), basis));
        let (blocks, is_last_stage) = (config.get_stage_blocks(stage_index), stage_index + 1 == config.stage_count);
        let is_trained = config.get_boundary_kind() == Some(BoundaryKind::Trained);
        let has_skip_path = config.boundary_width.is_some() && !is_trained;
        // Only blocks use more channels than the boundary has.
        let residual = if has_skip_path && blocks.is_empty() { incoming } else { (config.width, Basis::Residual) };
        let embedding = config.embedding_width.map(|width| (width, Basis::Embedding));
        let [narrow_input, narrow_output] = [(stage_index == 0, incoming), (is_last_stage, outgoing)]
            .map(|(is_end, boundary)| if is_end { embedding } else { has_skip_path.then_some(boundary) });
        let narrow_input =
            narrow_input.map(|(width, basis)| (width * (config.get_token_shift_count(stage_index) + 1), basis));
        let (tokens, token_channels) = (fixed(config.vocabulary_size), embedding.unwrap_or(residual));
        let has_token_entry = config.has_token_features() && stage_index > 0;
        let mut matrices: Vec<MatrixLayout> = Vec::new();
        let mut add_matrix = |name: &str, role, block_index: Option<usize>, rows, columns| {
            let ((row_count, row_basis), (column_count, column_basis)) = (rows, columns);
            let has_narrow_columns = matches!(column_basis, Basis::Outgoing | Basis::Embedding);
            matrices.push(MatrixLayout {
                name: block_index.map_or_else(|| name.to_owned(), |index| format!("blocks.{index}.{name}")),
                role,
                block_index,
                row_count,
                column_count,
                full_column_count: if has_narrow_columns { config.width } else { column_count },
                offset: matrices.last().map_or(0, |matrix| matrix.get_range().end),
                row_basis,
                column_basis,
                is_trainable: match role {
                    MatrixRole::Entry | MatrixRole::TokenEntry | MatrixRole::Exit => is_trained,
                    MatrixRole::Bias | MatrixRole::Gain => false,
                    _ => true,
                },
            });
        };
        if stage_index == 0 {
            add_matrix("embedding", MatrixRole::Embedding, None, tokens, token_channels);
        } else if is_trained {
            add_matrix("entry", MatrixRole::Entry, None, incoming, residual);
        }
        for index in blocks.clone() {
            let input = narrow_input.filter(|_| index == blocks.start && !has_token_entry).unwrap_or(residual);
            let output = narrow_output.filter(|_| index + 1 == blocks.end).unwrap_or(residual);
            let block_index = Some(index);
            add_matrix("query", MatrixRole::Query, block_index, input, fixed(config.get_query_width()));
            add_matrix("key", MatrixRole::Key, block_index, input, fixed(config.get_key_value_width()));
            add_matrix("value", MatrixRole::Value, block_index, input, fixed(config.get_key_value_width()));
            add_matrix(
                "attention_output",
                MatrixRole::AttentionOutput,
                block_index,
                fixed(config.get_query_width()),
                residual,
            );
            add_matrix("gate", MatrixRole::Gate, block_index, residual, fixed(config.ffn_width));
            add_matrix("up", MatrixRole::Up, block_index, residual, fixed(config.ffn_width));
            add_matrix("down", MatrixRole::Down, block_index, fixed(config.ffn_width), output);
        }
        if is_last_stage {
            add_matrix("head", MatrixRole::Head, None, tokens, token_channels);
        }
        if let Some(input) = narrow_input.filter(|_| !blocks.is_empty()) {
            add_matrix("entry", MatrixRole::Entry, None, input, residual);
            if has_token_entry {
                add_matrix("token_entry", MatrixRole::TokenEntry, None, fixed(config.width - incoming.0), residual);
            }
        }
        if let Some(output) = if is_last_stage { embedding } else { Some(outgoing) } {
            add_matrix("exit", MatrixRole::Exit, None, residual, output);
        }
        let key_value_width = config.get_key_value_width();
        let biases =
            [("query_bias", config.get_query_width()), ("key_bias", key_value_width), ("value_bias", key_value_width)];
        for index in blocks {
            for (name, width) in biases.into_iter().filter(|_| config.qkv_bias) {
                add_matrix(name, MatrixRole::Bias, Some(index), fixed(1), fixed(width));
            }
            for name in ["query_gain", "key_gain"].into_iter().filter(|_| config.qk_gain) {
                add_matrix(name, MatrixRole::Gain, Some(index), fixed(1), fixed(config.get_head_width()));
            }
        }
        Self { matrices }
    }

    /// Returns the matrices in buffer order.
    pub fn get_matrices(&self) -> &[MatrixLayout] {
        &self.matrices
    }

    /// Returns the index of the first matrix with `role`.
    pub fn find_matrix(&self, role: MatrixRole) -> Option<usize> {
        self.matrices.iter().position(|matrix| matrix.role == role)
    }

    /// Returns the trainable matrices in buffer order.
    pub fn get_trainable_matrices(&self) -> &[MatrixLayout] {
        &self.matrices[..self.matrices.partition_point(|matrix| matrix.is_trainable)]
    }

    /// Returns the index range of the whole matrices that overlap `value_indices`.
    pub fn extend_to_matrices(&self, value_indices: &Range<usize>) -> Range<usize> {
        let ranges = self.matrices.iter().map(MatrixLayout::get_range);
        join_ranges(ranges.filter(|range| range.start.max(value_indices.start) < range.end.min(value_indices.end)))
    }

    /// Returns the length of the weight buffer.
    pub fn get_value_count(&self) -> usize {
        self.matrices.last().map_or(0, |matrix| matrix.get_range().end)
    }

    /// Returns the length of the gradient buffer. It is 0 for a middle stage without blocks.
    pub fn get_trainable_value_count(&self) -> usize {
        self.get_trainable_matrices().last().map_or(0, |matrix| matrix.get_range().end)
    }
}
