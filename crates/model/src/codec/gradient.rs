//! The block format in which a stage's replicas reduce their weight gradients.

use std::ops::Range;

use rayon::prelude::*;
use shapeshift_kernels::{Buffer, add_values};

use super::quantize::{dequantize_rows, get_row_byte_count, quantize_rows};
use crate::numeric::{compute_squared_norm, get_min_task_length};
use crate::{CodecConfig, GradientSum, Layout, ModelConfig, ModelError};

/// The number of values that share a scale.
const BLOCK_LENGTH: usize = 64;
/// The number of blocks processed at a time, so that decoded values stay in the L1 cache.
const BATCH_BLOCK_COUNT: usize = 32;
const BATCH_LENGTH: usize = BATCH_BLOCK_COUNT * BLOCK_LENGTH;

/// Encodes a stage's gradient as fixed-size blocks, the last one padded with zeros.
///
/// Concatenating the encodings of adjacent block ranges gives the encoding of their union.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GradientCodec {
    value_count: usize,
    bits: u8,
}

impl GradientCodec {
    /// Returns the codec of one stage.
    pub fn new(model: &ModelConfig, stage_index: usize, codec: &CodecConfig) -> Self {
        Self { value_count: Layout::new(model, stage_index).get_trainable_value_count(), bits: codec.reduction_bits }
    }

    /// Returns the number of blocks in a whole gradient. It is 0 for a stage without trainable matrices.
    pub fn get_block_count(&self) -> usize {
        self.value_count.div_ceil(BLOCK_LENGTH)
    }

    /// Returns the encoded size of `blocks`.
    pub fn get_byte_count(&self, blocks: Range<usize>) -> usize {
        blocks.len().saturating_mul(get_row_byte_count(BLOCK_LENGTH, self.bits))
    }

    /// Encodes `blocks` of `gradient`. Panics if they end after [`Self::get_block_count`].
    pub fn encode(&self, gradient: &GradientSum, blocks: Range<usize>) -> Vec<u8> {
        assert!(blocks.end <= self.get_block_count(), "blocks {blocks:?} exceed {}", self.get_block_count());
        let mut bytes = vec![0; self.get_byte_count(blocks.clone())];
        self.split_batches(&mut bytes).for_each(|(batch_index, batch)| {
            let length = self.get_batch_length(batch);
            let values = &gradient.get_values(self.get_value_indices(blocks.clone()))[batch_index * BATCH_LENGTH..];
            match values.get(..length) {
                Some(values) => quantize_rows(values, BLOCK_LENGTH, self.bits, batch),
                None => {
                    let mut padded = values.to_vec();
                    padded.resize(length, 0.0);
                    quantize_rows(&padded, BLOCK_LENGTH, self.bits, batch);
                }
            }
        });
        bytes
    }

    /// Decodes each contribution to `blocks`, sums them in order and encodes the sum.
    pub fn reduce(&self, contributions: &[&[u8]], blocks: Range<usize>) -> Result<Vec<u8>, ModelError> {
        self.check_blocks(&blocks)?;
        for contribution in contributions {
            self.check_length(contribution, &blocks)?;
        }
        let mut bytes = vec![0; self.get_byte_count(blocks)];
        self.split_batches(&mut bytes).try_for_each(|(batch_index, batch)| {
            let (mut sums, mut values) = ([0.0; BATCH_LENGTH], [0.0; BATCH_LENGTH]);
            let length = self.get_batch_length(batch);
            let (sums, values) = (&mut sums[..length], &mut values[..length]);
            for contribution in contributions {
                let encoded = &contribution[batch_index * self.get_batch_byte_count()..][..batch.len()];
                dequantize_rows(encoded, BLOCK_LENGTH, self.bits, values)?;
                add_values(sums, values);
            }
            quantize_rows(sums, BLOCK_LENGTH, self.bits, batch);
            // The sum of finite contributions can overflow.
            dequantize_rows(batch, BLOCK_LENGTH, self.bits, values)
        })?;
        Ok(bytes)
    }

    /// Checks that `bytes` encodes `blocks` and that every value is finite.
    pub fn validate(&self, bytes: &[u8], blocks: Range<usize>) -> Result<(), ModelError> {
        self.compute_norm(bytes, blocks).map(drop)
    }

    /// Returns the norm of the values in `bytes`. It fails where [`Self::validate`] does.
    pub fn compute_norm(&self, bytes: &[u8], blocks: Range<usize>) -> Result<f64, ModelError> {
        self.check_blocks(&blocks)?;
        self.check_length(bytes, &blocks)?;
        let mut values = [0.0; BATCH_LENGTH];
        let squared_norms = bytes.chunks(self.get_batch_byte_count()).map(|batch| {
            let values = &mut values[..self.get_batch_length(batch)];
            dequantize_rows(batch, BLOCK_LENGTH, self.bits, values).map(|()| compute_squared_norm(values))
        });
        squared_norms.sum::<Result<f64, _>>().map(f64::sqrt)
    }

    /// Returns the blocks that hold the values at `value_indices`.
    pub fn get_covering_blocks(&self, value_indices: Range<usize>) -> Range<usize> {
        value_indices.start / BLOCK_LENGTH..value_indices.end.div_ceil(BLOCK_LENGTH)
    }

    /// Returns the indices of the values in `blocks`.
    pub fn get_value_indices(&self, blocks: Range<usize>) -> Range<usize> {
        let [start, end] = [blocks.start, blocks.end].map(|block| self.value_count.min(block * BLOCK_LENGTH));
        start..end
    }

    /// Decodes a whole gradient.
    pub fn decode(&self, bytes: &[u8]) -> Result<Vec<f32>, ModelError> {
        self.check_length(bytes, &(0..self.get_block_count()))?;
        Ok(self.decode_blocks(bytes, 0..self.get_block_count())?[..self.value_count].to_vec())
    }

    /// Decodes `blocks`, with the padding. `bytes` starts at block 0 and must cover them.
    pub(crate) fn decode_blocks(&self, bytes: &[u8], blocks: Range<usize>) -> Result<Buffer, ModelError> {
        let bytes = &bytes[self.get_byte_count(0..blocks.start)..self.get_byte_count(0..blocks.end)];
        let mut values = Buffer::allocate(blocks.len() * BLOCK_LENGTH);
        values
            .par_chunks_mut(BATCH_LENGTH)
            .zip(bytes.par_chunks(self.get_batch_byte_count()))
            .with_min_len(get_min_task_length(BATCH_LENGTH))
            .try_for_each(|(values, batch)| dequantize_rows(batch, BLOCK_LENGTH, self.bits, values))?;
        Ok(values)
    }

    fn get_batch_byte_count(&self) -> usize {
        self.get_byte_count(0..BATCH_BLOCK_COUNT)
    }

    fn get_batch_length(&self, batch: &[u8]) -> usize {
        batch.len() / self.get_byte_count(0..1) * BLOCK_LENGTH
    }

    fn split_batches<'a>(&self, bytes: &'a mut [u8]) -> impl ParallelIterator<Item = (usize, &'a mut [u8])> {
        bytes.par_chunks_mut(self.get_batch_byte_count()).enumerate().with_min_len(get_min_task_length(BATCH_LENGTH))
    }

    fn check_blocks(&self, blocks: &Range<usize>) -> Result<(), ModelError> {
        let block_count = self.get_block_count();
        let requirement = format!("must not exceed block_count {block_count}");
        ModelError::check_config(blocks.end <= block_count, "blocks.end", blocks.end, requirement)
    }

    pub(crate) fn check_length(&self, bytes: &[u8], blocks: &Range<usize>) -> Result<(), ModelError> {
        ModelError::check_length("encoded gradient", bytes.len(), self.get_byte_count(blocks.clone()))
    }
}
