//! Selects the format in which a stage reduces, logs and transfers its gradients.

use std::ops::Range;

use super::whitened::{Residual, WhitenedCodec};
use crate::{CodecConfig, GradientCodec, GradientSum, Layout, ModelConfig, ModelError, StageState};

/// Divides a stage's gradient into blocks. An encoded gradient is the concatenation of the encodings of block ranges.
#[derive(Clone, Debug)]
pub enum ReductionCodec {
    FixedWidth(GradientCodec),
    Whitened(WhitenedCodec),
}

impl ReductionCodec {
    /// Returns the codec of one stage.
    pub fn new(model: &ModelConfig, stage_index: usize, codec: &CodecConfig) -> Self {
        let layout = Layout::new(model, stage_index);
        let is_large = codec.whitening_threshold.is_some_and(|count| layout.get_trainable_value_count() > count);
        if is_large && codec.reduction_bits <= 8 {
            Self::Whitened(WhitenedCodec::new(&layout, codec))
        } else {
            Self::FixedWidth(GradientCodec::new(model, stage_index, codec))
        }
    }

    pub fn get_block_count(&self) -> usize {
        match self {
            Self::FixedWidth(codec) => codec.get_block_count(),
            Self::Whitened(codec) => codec.get_block_count(),
        }
    }

    /// Returns the size of `blocks` before entropy coding, which no encoding exceeds.
    pub fn get_max_byte_count(&self, blocks: Range<usize>) -> usize {
        match self {
            Self::FixedWidth(codec) => codec.get_byte_count(blocks),
            Self::Whitened(codec) => codec.get_max_byte_count(&blocks),
        }
    }

    /// Returns how many blocks of the mean size before entropy coding fit in `byte_count`, and at least 1.
    pub fn count_fitting_blocks(&self, byte_count: usize) -> usize {
        let block_count = self.get_block_count().max(1);
        (byte_count / (self.get_max_byte_count(0..block_count) / block_count)).max(1)
    }

    /// Returns the expected size of a whole gradient.
    pub fn estimate_byte_count(&self) -> f64 {
        let max_byte_count = self.get_max_byte_count(0..self.get_block_count()) as f64;
        match self {
            Self::FixedWidth(_) => max_byte_count,
            Self::Whitened(codec) => codec.estimate_byte_count().min(max_byte_count),
        }
    }

    /// Returns the number of leading blocks that each trainable matrix of the stage's `layout` needs.
    pub fn list_matrix_ends(&self, layout: &Layout) -> Vec<usize> {
        let matrices = layout.get_trainable_matrices().iter();
        match self {
            Self::FixedWidth(codec) => {
                matrices.map(|matrix| codec.get_covering_blocks(matrix.get_range()).end).collect()
            }
            Self::Whitened(codec) => codec.list_matrix_ends(),
        }
    }

    /// Returns a range of the gradient that includes all values in `blocks`.
    pub fn get_value_indices(&self, blocks: Range<usize>) -> Range<usize> {
        match self {
            Self::FixedWidth(codec) => codec.get_value_indices(blocks),
            Self::Whitened(codec) => codec.get_value_indices(&blocks),
        }
    }

    /// Encodes a replica's contribution to the update of `parent`. `residual` is the one that it kept from the previous
    /// update. Returns a term of its next residual too.
    pub fn encode(
        &self,
        parent: &StageState,
        gradient: &GradientSum,
        residual: &Residual,
        blocks: Range<usize>,
    ) -> (Vec<u8>, Residual) {
        let (mut parts, errors) = self.encode_shards(parent, gradient, residual, &[blocks]);
        (parts.remove(0), errors)
    }

    /// Like [`Self::encode`] for each of the consecutive `shards`, and faster if they are small.
    pub fn encode_shards(
        &self,
        parent: &StageState,
        gradient: &GradientSum,
        residual: &Residual,
        shards: &[Range<usize>],
    ) -> (Vec<Vec<u8>>, Residual) {
        match self {
            Self::FixedWidth(codec) => {
                (shards.iter().map(|blocks| codec.encode(gradient, blocks.clone())).collect(), Residual::default())
            }
            Self::Whitened(codec) => codec.encode_shards(parent, gradient, residual, shards),
        }
    }

    /// Sums `contributions` in order and encodes the sum. Returns a term of the owner's next residual too.
    pub fn reduce(&self, contributions: &[&[u8]], blocks: Range<usize>) -> Result<(Vec<u8>, Residual), ModelError> {
        match self {
            Self::FixedWidth(codec) => Ok((codec.reduce(contributions, blocks)?, Residual::default())),
            Self::Whitened(codec) => codec.reduce(contributions, &blocks),
        }
    }

    /// Returns the norm of `bytes`, if they encode `blocks` and every value is finite.
    pub fn compute_norm(&self, bytes: &[u8], blocks: Range<usize>) -> Result<f64, ModelError> {
        match self {
            Self::FixedWidth(codec) => codec.compute_norm(bytes, blocks),
            Self::Whitened(codec) => codec.compute_norm(bytes, &blocks),
        }
    }

    /// Returns the number of blocks that `encoded_prefix` holds completely.
    pub(crate) fn count_blocks(&self, encoded_prefix: &[u8]) -> usize {
        match self {
            Self::FixedWidth(codec) => encoded_prefix.len() / codec.get_byte_count(0..1),
            Self::Whitened(_) => WhitenedCodec::measure_prefix(encoded_prefix).0,
        }
    }

    /// Checks that `bytes` holds every block and nothing else.
    pub(crate) fn check_whole_length(&self, bytes: &[u8]) -> Result<(), ModelError> {
        match self {
            Self::FixedWidth(codec) => codec.check_length(bytes, &(0..codec.get_block_count())),
            Self::Whitened(codec) => {
                let (block_count, byte_count) = WhitenedCodec::measure_prefix(bytes);
                ModelError::check_length("encoded gradient", bytes.len(), byte_count)?;
                ModelError::check_length("the gradient's unit list", block_count, codec.get_block_count())
            }
        }
    }
}
