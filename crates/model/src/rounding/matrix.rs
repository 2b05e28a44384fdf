//! A matrix as entropy-coded multiples of a spacing.
//!
//! Its bytes are little-endian: a `u32` count of spacings, which is 1 or the row count; the f32 spacings; the `u32` length
//! of each block; and the blocks.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use shapeshift_kernels::run_vectorized;

use super::block::{Block, MAX_CODE};
use crate::numeric::Element;
use crate::{MatrixLayout, ModelError};

/// The number of codes in a block, which is the most that Zstandard codes with one Huffman table.
const BLOCK_LENGTH: usize = 1 << 17;
pub(super) const MIN_SPACING: f32 = 1.0 / (1u128 << 100) as f32;
/// Keeps the multiple of any `i32` finite.
pub(super) const MAX_SPACING: f32 = (1u128 << 90) as f32;
/// Adding this to an integer below 2²² puts that integer in the low bits.
const INTEGER_OFFSET: f32 = (3 << 22) as f32;

/// Clones share their memory.
#[derive(Clone)]
pub(crate) struct RoundedMatrix {
    bytes: Bytes,
    spacings: Arc<[f32]>,
    /// Slices of `bytes`.
    blocks: Arc<[Bytes]>,
    value_count: usize,
    digest: [u8; 32],
}

/// Returns a number in `0..1` that looks independent for each `key` and `index`.
#[inline(always)]
fn draw_threshold([first_key, second_key]: [u32; 2], index: u32) -> f32 {
    let bits = (index ^ first_key).wrapping_mul(0x9e37_79b1);
    let bits = ((bits ^ (bits >> 16)).wrapping_add(second_key)).wrapping_mul(0x85eb_ca6b);
    let bits = (bits ^ (bits >> 13)).wrapping_mul(0xc2b2_ae35);
    (bits >> 8) as i32 as f32 / (1 << 24) as f32
}

/// Lists the ranges of block `block_index`, of `length` values, that share a spacing, each with that spacing.
fn list_runs(
    spacings: &[f32],
    value_count: usize,
    block_index: usize,
    length: usize,
) -> impl Iterator<Item = (Range<usize>, f32)> {
    let (run_length, start) = (value_count / spacings.len(), block_index * BLOCK_LENGTH);
    (start / run_length..(start + length).div_ceil(run_length)).map(move |index| {
        ((index * run_length).saturating_sub(start)..length.min((index + 1) * run_length - start), spacings[index])
    })
}

fn combine_digests(spacings: &[f32], block_digests: &[[u8; 32]]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("shapeshift v1 rounded matrix");
    hasher.update(bytemuck::cast_slice(spacings)).update(block_digests.as_flattened()).finalize().into()
}

impl RoundedMatrix {
    /// Rounds each of `values` up or down to a multiple of its spacing, without bias, as `key` and its index determine.
    /// A multiple stays as it is. `spacings` divide `values` into equal runs.
    pub fn round_values<T: Element>(values: &[T], spacings: &[f32], key: u64) -> Self {
        let blocks = values.par_chunks(BLOCK_LENGTH).enumerate().map(|(block_index, block_values)| {
            let mut codes = vec![0; block_values.len()];
            for (run, spacing) in list_runs(spacings, values.len(), block_index, block_values.len()) {
                let first_index = (block_index * BLOCK_LENGTH + run.start) as u32;
                let (key, pairs) = (bytemuck::cast(key), codes[run.clone()].iter_mut().zip(&block_values[run]));
                run_vectorized(
                    #[inline(always)]
                    || {
                        for (index, (code, value)) in pairs.enumerate() {
                            let quotient = value.to_f64() as f32 / spacing;
                            // Unlike `clamp`, this gives a NaN a value.
                            let quotient = if quotient < MAX_CODE as f32 { quotient } else { MAX_CODE as f32 };
                            let quotient = quotient.max(-MAX_CODE as f32);
                            let (floor, threshold) =
                                (quotient.floor(), draw_threshold(key, first_index.wrapping_add(index as u32)));
                            let rounded = if quotient - floor > threshold { floor + 1.0 } else { floor };
                            *code = (rounded + INTEGER_OFFSET).to_bits().wrapping_sub(INTEGER_OFFSET.to_bits()) as i32;
                        }
                    },
                );
            }
            let block = Block::from_codes(&codes);
            (block.compute_digest(), block.into_bytes())
        });
        let (digests, blocks): (Vec<_>, Vec<_>) = blocks.unzip();
        let lengths = Vec::from_iter(blocks.iter().map(|block| block.len() as u32));
        let spacing_count = (spacings.len() as u32).to_le_bytes();
        let header = [&spacing_count[..], bytemuck::cast_slice(spacings), bytemuck::cast_slice(&lengths)];
        let bytes = Vec::from_iter(header.into_iter().chain(blocks.iter().map(Vec::as_slice))).concat();
        let matrix = Self::split_bytes(bytes.into(), values.len()).expect("the header describes the blocks");
        Self { digest: combine_digests(spacings, &digests), ..matrix }
    }

    /// Returns the matrix without its digest.
    fn split_bytes(bytes: Bytes, value_count: usize) -> Option<Self> {
        let mut remaining_bytes = bytes.clone();
        let mut take_bytes = |length| (length <= remaining_bytes.len()).then(|| remaining_bytes.split_to(length));
        let spacing_count = bytemuck::pod_read_unaligned::<u32>(&take_bytes(4)?) as usize;
        let spacings = bytemuck::pod_collect_to_vec(&take_bytes(4 * spacing_count)?).into();
        let lengths: Vec<u32> = bytemuck::pod_collect_to_vec(&take_bytes(4 * value_count.div_ceil(BLOCK_LENGTH))?);
        let blocks = lengths.iter().map(|length| take_bytes(*length as usize)).collect::<Option<_>>()?;
        remaining_bytes.is_empty().then_some(Self { bytes, spacings, blocks, value_count, digest: [0; 32] })
    }

    /// Inverts [`Self::get_bytes`]. Refuses anything that does not decode to finite values in the shape of `layout`.
    pub fn from_bytes(bytes: Bytes, layout: &MatrixLayout) -> Result<Self, ModelError> {
        let decode_matrix = || {
            let matrix = Self::split_bytes(bytes, layout.get_range().len())?;
            let digests = (0..matrix.blocks.len()).into_par_iter();
            let digests: Option<Vec<_>> =
                digests.map(|index| Some(matrix.read_block(index)?.compute_digest())).collect();
            let has_spacings = [1, layout.row_count].contains(&matrix.spacings.len())
                && matrix.spacings.iter().all(|spacing| (MIN_SPACING..=MAX_SPACING).contains(spacing));
            has_spacings.then_some(Self { digest: combine_digests(&matrix.spacings, &digests?), ..matrix })
        };
        decode_matrix().ok_or_else(|| {
            let MatrixLayout { name, row_count, column_count, .. } = layout;
            let reason = format!("a tensor of {name} is no rounded matrix of {row_count} x {column_count} values");
            ModelError::InvalidSnapshot { reason }
        })
    }

    fn read_block(&self, index: usize) -> Option<Block> {
        Block::from_bytes(&self.blocks[index], BLOCK_LENGTH.min(self.value_count - index * BLOCK_LENGTH))
    }

    /// Decodes on the current Rayon pool. Panics unless `values` has the matrix's length.
    pub fn decode_in_parallel<T: Element>(&self, values: &mut [T]) {
        assert_eq!(values.len(), self.value_count, "the length of values differs from the matrix's");
        values.par_chunks_mut(BLOCK_LENGTH).enumerate().for_each(|(index, values)| self.decode_block(index, values));
    }

    /// Decodes on the calling thread, which may hold a lock that a Rayon task needs.
    pub fn decode_values<T: Element>(&self) -> Vec<T> {
        let mut values = bytemuck::zeroed_vec(self.value_count);
        values.chunks_mut(BLOCK_LENGTH).enumerate().for_each(|(index, values)| self.decode_block(index, values));
        values
    }

    fn decode_block<T: Element>(&self, block_index: usize, values: &mut [T]) {
        let codes = self.read_block(block_index).expect("every constructor checks the blocks").to_codes();
        for (run, spacing) in list_runs(&self.spacings, self.value_count, block_index, values.len()) {
            let pairs = values[run.clone()].iter_mut().zip(&codes[run]);
            run_vectorized(
                #[inline(always)]
                || {
                    for (value, code) in pairs {
                        *value = T::from_f64((*code as f32 * spacing).into());
                    }
                },
            );
        }
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_digest(&self) -> [u8; 32] {
        self.digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seed;
    use crate::seed::RandomStream;

    fn decode_values(matrix: &RoundedMatrix) -> Vec<f32> {
        matrix.decode_values()
    }

    #[test]
    fn code_a_gaussian_near_its_entropy_and_keep_multiples() {
        let mut stream = RandomStream::new(&Seed::from_bytes([1; 32]));
        let values = Vec::from_iter(stream.sample_normals().take(3 * 100_003).map(|sample| sample as f32));
        for deviation in [4.0, 16.0, 36.0, 40.0, 100.0, 5000.0] {
            let spacing = f32::from_bits((1.0_f32 / deviation).to_bits() & 0xfff0_0000);
            let matrix = RoundedMatrix::round_values(&values, &[spacing; 3], 1);
            let (bit_count, entropy) =
                (8.0 * matrix.bytes.len() as f32 / values.len() as f32, (4.133 / spacing).log2());
            assert!(bit_count < entropy + 0.1, "{bit_count} bits for an entropy of {entropy}");
            let rounded = decode_values(&matrix);
            assert!(rounded.iter().zip(&values).all(|(rounded, value)| (rounded - value).abs() <= spacing));
            assert!(decode_values(&RoundedMatrix::round_values(&rounded, &[spacing / 2.0], 2)) == rounded);
        }
    }

    /// An update far below the spacing must reach every value, at the rate of an independent draw.
    #[test]
    fn accumulate_small_updates_without_bias() {
        let mut values = vec![0.0_f32; 10_000];
        for step in 0..1000 {
            values.iter_mut().for_each(|value| *value += 0.05);
            values = decode_values(&RoundedMatrix::round_values(&values, &[1.0], crate::sampler::mix_bits(step)));
        }
        let compute_mean = |get_term: fn(f32) -> f32| values.iter().copied().map(get_term).sum::<f32>() / 10_000.0;
        let (mean, variance) = (compute_mean(|value| value), compute_mean(|value| (value - 50.0).powi(2)));
        assert!((mean - 50.0).abs() < 0.3 && (variance - 47.5).abs() < 3.0, "mean {mean}, variance {variance}");
    }
}
