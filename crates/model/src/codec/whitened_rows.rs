//! Quantization of a matrix in a whitened basis that is computed from the matrix itself.
//!
//! Each row is scaled to a root mean square of about 1, and the matrix is read as vectors along its longer dimension.
//! Gram-Schmidt with rounding inside the loop writes each vector as a combination of the earlier vectors' codes, plus a
//! remainder that is rounded with a step in proportion to its size. The codes are therefore uncorrelated and of equal
//! variance, and a vector's only error is the rounding of its remainder. Decoding is a triangular
//! product.
//!
//! A message is the largest row level as a little-endian `i16` and Zstandard frames. The first holds each row's
//! level below the largest and then, for each vector, its step's level and its coefficient in each later vector of its
//! group. The others hold the codes. A level is a base-2 logarithm in quarters, and signed bytes are zigzag-coded.

use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;
use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, PackedMatrix, Precision, WriteMode, compute_dot_product, multiply_matrices,
    multiply_packed, run_vectorized, transpose_matrix,
};

use super::quantize::ROUNDING_OFFSET;
use crate::ModelError;
use crate::compute::compression::{compress_frame, decompress_frames};
use crate::numeric::{are_all_finite, compute_squared_norm};

/// The most vectors that are whitened together. The work for each value is proportional to it.
const MAX_GROUP_SIZE: usize = 512;
/// The numbers of vectors whose codes one product removes from the later vectors of a group, and of such a panel.
const PANEL_SIZES: [usize; 2] = [64, 16];
/// The number of vectors that one thread processes at a time, so that they stay cached between two operations.
const CHUNK_SIZE: usize = 32;
/// The number of rows that one thread decodes at a time, for the same reason.
const BLOCK_ROW_COUNT: usize = 128;
/// The number of codes that one thread compresses at a time.
const MAX_FRAME_LENGTH: usize = 1 << 18;
/// The multiply-adds below which handing work to another thread costs more than it saves.
const MIN_TASK_WORK: usize = 1 << 22;
/// The multiply-adds that take as long as copying one value.
const COPY_WORK: usize = 32;
/// The number of vectors that one product restores. It skips the triangular factor's zeros beyond them.
const BAND_SIZE: usize = 96;
const MAX_CODE: f32 = i8::MAX as f32;
/// The square root of 2 pi e. A unit Gaussian that is rounded with a step of this over `2^bits` has `bits` of entropy.
const GAUSSIAN_RANGE: f32 = 4.133;
/// The step of a vector's coefficients, in standard errors of their estimates (`journal/row-codec.md`).
const COEFFICIENT_STEP: f32 = 4.0;
/// Steps do not shrink for smaller remainders.
const MIN_REMAINDER_RMS: f32 = 0.03;
/// Sparser codes predict nothing.
const MIN_MEAN_SQUARED_CODE: f32 = 0.1;
const LEVELS_PER_OCTAVE: f32 = 4.0;
/// Keeps scales and their reciprocals normal.
const MAX_LEVEL: i16 = 500;

fn convert_to_level(value: f32) -> i16 {
    ((libm::log2f(value) * LEVELS_PER_OCTAVE).round() as i16).clamp(-MAX_LEVEL, MAX_LEVEL)
}

fn convert_from_level(level: i16) -> f32 {
    libm::exp2f(f32::from(level) / LEVELS_PER_OCTAVE)
}

#[inline(always)]
fn encode_zigzag(value: i8) -> u8 {
    ((value << 1) ^ (value >> 7)) as u8
}

#[inline(always)]
fn decode_zigzag(byte: u8) -> i8 {
    ((byte >> 1) ^ (byte & 1).wrapping_neg()) as i8
}

/// `code` is a result of [`round_to_code`].
#[inline(always)]
fn encode_code(code: f32) -> u8 {
    encode_zigzag((code + ROUNDING_OFFSET).to_bits() as i8)
}

#[inline(always)]
fn round_to_code(value: f32) -> f32 {
    value.clamp(-MAX_CODE, MAX_CODE).round_ties_even()
}

/// Returns the `with_min_len` argument for a parallel iterator whose items each take `item_work` multiply-adds.
fn count_task_items(item_work: usize) -> usize {
    MIN_TASK_WORK.div_ceil(item_work.max(1))
}

fn compute_rms(values: &[f32]) -> f32 {
    (compute_squared_norm(values) / values.len() as f64).sqrt() as f32
}

fn map_values(values: &mut [f32], map_value: impl Fn(f32) -> f32) {
    run_vectorized(
        #[inline(always)]
        || {
            for value in values {
                *value = map_value(*value)
            }
        },
    );
}

fn zip_values<Output, Input: Copy>(outputs: &mut [Output], inputs: &[Input], update: impl Fn(&mut Output, Input)) {
    run_vectorized(
        #[inline(always)]
        || {
            for (output, input) in outputs.iter_mut().zip(inputs) {
                update(output, *input)
            }
        },
    );
}

fn transpose_values(values: &[f32], row_count: usize, column_count: usize) -> Buffer {
    let mut output = Buffer::allocate(values.len());
    let source = MatrixView::new(values, row_count, column_count);
    transpose_matrix(MatrixViewMut::new(&mut output, column_count, row_count), source);
    output
}

fn get_coefficient_step(step_level: i8, length: usize) -> f32 {
    convert_from_level(step_level.into()) * COEFFICIENT_STEP / (length as f32).sqrt()
}

/// A vector that has been replaced by its codes.
struct Pivot {
    step_level: i8,
    coefficient_step: f32,
    /// Maps a product with the codes to a coefficient, in steps.
    regression_factor: f32,
    /// One for each later vector that has been reduced so far.
    coefficients: Vec<u8>,
}

impl Pivot {
    /// Replaces `vector` by its codes.
    fn quantize_vector(vector: &mut [f32], bits: u8) -> Self {
        let step = GAUSSIAN_RANGE / f32::from(1u16 << bits) * compute_rms(vector).max(MIN_REMAINDER_RMS);
        let maximum = run_vectorized(
            #[inline(always)]
            || {
                let mut maximum = 0;
                for value in &*vector {
                    maximum = maximum.max(value.abs().to_bits());
                }
                f32::from_bits(maximum)
            },
        );
        let level = convert_to_level(step).max(convert_to_level(maximum / MAX_CODE) + 1);
        let inverse_step = convert_from_level(-level);
        map_values(vector, |value| round_to_code(value * inverse_step));
        let (step_level, squared_norm) = (level as i8, compute_dot_product(vector, vector));
        let coefficient_step = get_coefficient_step(step_level, vector.len());
        let is_dense = squared_norm > MIN_MEAN_SQUARED_CODE * vector.len() as f32;
        let regression_factor = if is_dense { 1.0 / (squared_norm * coefficient_step) } else { 0.0 };
        Self { step_level, coefficient_step, regression_factor, coefficients: Vec::new() }
    }

    /// Returns the encoded and the actual coefficient in a vector, from that vector's `product` with the codes.
    #[inline(always)]
    fn compute_coefficient(&self, product: f32) -> (u8, f32) {
        let code = round_to_code(product * self.regression_factor);
        (encode_code(code), code * self.coefficient_step)
    }
}

/// The codes of consecutive pivots, prepared for their products with all later vectors.
struct Panel<'a> {
    pivots: &'a [Pivot],
    codes: PackedMatrix,
    transposed_codes: PackedMatrix,
    gram: Vec<f32>,
}

impl<'a> Panel<'a> {
    fn new(codes: &[f32], pivots: &'a [Pivot]) -> Self {
        let size = pivots.len();
        let (view, mut gram) = (MatrixView::new(codes, size, codes.len() / size), vec![0.0; size * size]);
        let [codes, transposed_codes] = [view, view.transpose()].map(|it| PackedMatrix::new(it, Precision::EXACT));
        multiply_packed(MatrixViewMut::new(&mut gram, size, size), view, &transposed_codes, WriteMode::Overwrite);
        Self { pivots, codes, transposed_codes, gram }
    }

    /// Subtracts from `vectors` what the codes of each pivot in turn predict. Returns each pivot's coefficients.
    fn subtract_from_vectors(&self, vectors: &mut [f32], length: usize) -> Vec<u8> {
        let (size, vector_count) = (self.pivots.len(), vectors.len() / length);
        let (mut products, mut bytes) = (vec![0.0; vector_count * size], vec![0; vector_count * size]);
        let (output, rows) =
            (MatrixViewMut::new(&mut products, vector_count, size), MatrixView::new(vectors, vector_count, length));
        multiply_packed(output, rows, &self.transposed_codes, WriteMode::Overwrite);
        let mut products = transpose_values(&products, vector_count, size);
        run_vectorized(
            #[inline(always)]
            || {
                for (index, (pivot, bytes)) in self.pivots.iter().zip(bytes.chunks_exact_mut(vector_count)).enumerate()
                {
                    let (coefficients, later_rows) = products[index * vector_count..].split_at_mut(vector_count);
                    for (value, byte) in coefficients.iter_mut().zip(bytes) {
                        let (code, coefficient) = pivot.compute_coefficient(*value);
                        (*byte, *value) = (code, -coefficient);
                    }
                    // The codes of nearly equal vectors are not orthogonal, so each subtraction changes the later products.
                    let overlaps = &self.gram[index * size + index + 1..];
                    for (row, overlap) in later_rows.chunks_exact_mut(vector_count).zip(overlaps) {
                        for (product, coefficient) in row.iter_mut().zip(&*coefficients) {
                            *product += coefficient * overlap;
                        }
                    }
                }
            },
        );
        let coefficients = MatrixView::new(&products, size, vector_count).transpose();
        multiply_packed(MatrixViewMut::new(vectors, vector_count, length), coefficients, &self.codes, WriteMode::Add);
        bytes
    }
}

/// Subtracts the `codes` of `pivots` from the later `vectors`, and appends the coefficients to `pivots`.
fn subtract_panel(vectors: &mut [f32], length: usize, codes: &[f32], pivots: &mut [Pivot]) {
    let (panel, size) = (Panel::new(codes, pivots), pivots.len());
    let chunks = vectors.par_chunks_mut(CHUNK_SIZE * length).with_min_len(count_task_items(CHUNK_SIZE * length * size));
    for bytes in chunks.map(|vectors| panel.subtract_from_vectors(vectors, length)).collect::<Vec<_>>() {
        let rows = bytes.chunks_exact(bytes.len() / size);
        pivots.iter_mut().zip(rows).for_each(|(pivot, row)| pivot.coefficients.extend_from_slice(row));
    }
}

/// Replaces `vectors` by their codes, in nested panels of `panel_sizes`.
fn whiten_vectors(mut vectors: &mut [f32], length: usize, bits: u8, panel_sizes: &[usize]) -> Vec<Pivot> {
    let mut pivots = Vec::with_capacity(vectors.len() / length);
    while !vectors.is_empty() {
        let codes;
        (codes, vectors) = vectors.split_at_mut(vectors.len().min(panel_sizes.first().unwrap_or(&1) * length));
        if let [_, inner_sizes @ ..] = panel_sizes {
            let mut panel_pivots = whiten_vectors(codes, length, bits, inner_sizes);
            if !vectors.is_empty() {
                subtract_panel(vectors, length, codes, &mut panel_pivots);
            }
            pivots.extend(panel_pivots);
            continue;
        }
        let mut pivot = Pivot::quantize_vector(codes, bits);
        for vector in vectors.chunks_exact_mut(length) {
            let (byte, coefficient) = pivot.compute_coefficient(compute_dot_product(codes, vector));
            pivot.coefficients.push(byte);
            zip_values(vector, codes, |value, code| *value -= coefficient * code);
        }
        pivots.push(pivot);
    }
    pivots
}

/// The triangular factor and the codes of the vectors that were whitened together.
struct Group<'a> {
    size: usize,
    factor: Vec<f32>,
    code_bytes: &'a [u8],
}

impl<'a> Group<'a> {
    /// Removes the group's part from the start of `header`.
    fn new(code_bytes: &'a [u8], length: usize, header: &mut &[u8]) -> Self {
        let size = code_bytes.len() / length;
        let mut factor = vec![0.0; size * size];
        for (index, row) in factor.chunks_exact_mut(size).enumerate() {
            let bytes;
            (bytes, *header) = header.split_at(size - index);
            let step_level = decode_zigzag(bytes[0]);
            let step = get_coefficient_step(step_level, length);
            zip_values(&mut row[index + 1..], &bytes[1..], |value, byte| {
                *value = f32::from(decode_zigzag(byte)) * step
            });
            row[index] = convert_from_level(step_level.into());
        }
        Self { size, factor, code_bytes }
    }

    /// Inverts [`whiten_vectors`] for the elements at `indices`. The vectors start `stride` apart in `values`.
    fn restore_vectors(&self, indices: Range<usize>, values: &mut [f32], stride: usize) {
        let (size, count) = (self.size, indices.len());
        let mut codes = Buffer::allocate(size * count);
        for (codes, bytes) in codes.chunks_exact_mut(count).zip(self.code_bytes.chunks(self.code_bytes.len() / size)) {
            zip_values(codes, &bytes[indices.clone()], |code, byte| *code = f32::from(decode_zigzag(byte)));
        }
        let (factor, codes) = (MatrixView::new(&self.factor, size, size), MatrixView::new(&codes, size, count));
        for (start, band) in (0..size).step_by(BAND_SIZE).zip(values.chunks_mut(BAND_SIZE * stride)) {
            let end = size.min(start + BAND_SIZE);
            let factor = factor.transpose().select_rows(start..end).select_columns(0..end);
            let output = MatrixViewMut::with_stride(band, end - start, count, stride);
            multiply_matrices(output, factor, codes.select_rows(0..end));
        }
    }
}

/// Returns the first `row_width` columns of `values` as vectors along the longer dimension, with each row times its scale.
fn gather_vectors(values: &[f32], row_width: usize, scales: &[f32]) -> Buffer {
    let (row_count, stride) = (scales.len(), values.len() / scales.len().max(1));
    let mut vectors = Buffer::allocate(row_count * row_width);
    if row_count <= row_width {
        for (index, (vector, scale)) in vectors.chunks_exact_mut(row_width).zip(scales).enumerate() {
            zip_values(vector, &values[index * stride..], |output, value| *output = value * scale);
        }
        return vectors;
    }
    let chunks = vectors.par_chunks_mut(CHUNK_SIZE * row_count).enumerate();
    chunks.with_min_len(count_task_items(COPY_WORK * CHUNK_SIZE * row_count)).for_each(|(index, chunk)| {
        let size = chunk.len() / row_count;
        let columns = MatrixView::with_stride(&values[index * CHUNK_SIZE..], row_count, size, stride);
        transpose_matrix(MatrixViewMut::new(chunk, size, row_count), columns);
        chunk.chunks_exact_mut(row_count).for_each(|vector| zip_values(vector, scales, |value, scale| *value *= scale));
    });
    vectors
}

/// Encodes the first `row_width` columns of a row-major matrix with `stride` columns, with codes of about `bits` bits, at
/// most 8. A non-finite value gives an empty result, which decoding refuses.
pub(super) fn encode_whitened(values: &[f32], row_width: usize, stride: usize, bits: u8) -> Vec<u8> {
    let rows = values.par_chunks_exact(stride).with_min_len(count_task_items(COPY_WORK * row_width));
    let levels =
        rows.map(|row| Some(compute_rms(&row[..row_width])).filter(|rms| rms.is_finite()).map(convert_to_level));
    let Some(levels) = levels.collect::<Vec<_>>().into_iter().collect::<Option<Vec<_>>>() else { return Vec::new() };
    let (length, max_level) = (levels.len().max(row_width), levels.iter().copied().max().unwrap_or(0));
    let mut header = Vec::from_iter(levels.iter().map(|level| u8::try_from(max_level - level).unwrap_or(u8::MAX)));
    let scales = Vec::from_iter(header.iter().map(|offset| convert_from_level(i16::from(*offset) - max_level)));
    let mut vectors = gather_vectors(values, row_width, &scales);
    let groups = vectors.chunks_mut(MAX_GROUP_SIZE * length);
    for pivot in groups.flat_map(|group| whiten_vectors(group, length, bits, &PANEL_SIZES)) {
        header.push(encode_zigzag(pivot.step_level));
        header.extend(pivot.coefficients);
    }
    let frames = vectors.par_chunks(MAX_FRAME_LENGTH).map(|codes| {
        let mut bytes = vec![0; codes.len()];
        zip_values(&mut bytes, codes, |byte, code| *byte = encode_code(code));
        compress_frame(&bytes)
    });
    let (prefix, frames) = (Bytes::copy_from_slice(&max_level.to_le_bytes()), frames.collect::<Vec<_>>());
    Vec::from_iter([prefix, compress_frame(&header)].into_iter().chain(frames)).concat()
}

/// Inverts [`encode_whitened`], and leaves arbitrary values in the further columns. Refuses malformed frames, a wrong
/// length and non-finite values.
pub(super) fn decode_whitened(
    bytes: &[u8],
    row_count: usize,
    row_width: usize,
    stride: usize,
) -> Result<Buffer, ModelError> {
    let (vector_count, length) = (row_count.min(row_width), row_count.max(row_width));
    let group_sizes = (0..vector_count).step_by(MAX_GROUP_SIZE).map(|start| MAX_GROUP_SIZE.min(vector_count - start));
    let factor_length: usize = group_sizes.map(|size| size * (size + 1) / 2).sum();
    let expected_length = row_count + factor_length + row_count * row_width;
    let create_error = |reason: String| ModelError::InvalidEncoding { row_count, row_width, reason };
    let (max_level, frames) =
        bytes.split_first_chunk().ok_or_else(|| create_error(format!("its length is {}", bytes.len())))?;
    let contents = decompress_frames(frames, expected_length).map_err(|error| create_error(error.to_string()))?;
    ModelError::check_length("decompressed rows", contents.len(), expected_length)?;
    let (row_offsets, contents) = contents.split_at(row_count);
    let (mut header, code_bytes) = contents.split_at(factor_length);

    let groups = code_bytes.chunks(MAX_GROUP_SIZE * length).map(|codes| Group::new(codes, length, &mut header));
    let (groups, mut values) = (Vec::from_iter(groups), Buffer::allocate(row_count * stride));
    let scale_rows = |rows: &mut [f32], first_row_index: usize| {
        rows.chunks_exact_mut(stride).zip(&row_offsets[first_row_index..]).all(|(row, &offset)| {
            let scale = convert_from_level(i16::from_le_bytes(*max_level).saturating_sub(offset.into()));
            map_values(&mut row[..row_width], |value| value * scale);
            are_all_finite(&row[..row_width])
        })
    };
    let is_finite = if row_count > row_width {
        let blocks = values.par_chunks_mut(BLOCK_ROW_COUNT * stride).enumerate();
        blocks.with_min_len(count_task_items(BLOCK_ROW_COUNT * factor_length)).all(|(index, rows)| {
            let (start, count) = (index * BLOCK_ROW_COUNT, rows.len() / stride);
            for (first_column, group) in (0..).step_by(MAX_GROUP_SIZE).zip(&groups) {
                let mut vectors = Buffer::allocate(group.size * count);
                group.restore_vectors(start..start + count, &mut vectors, count);
                let output = MatrixViewMut::with_stride(&mut rows[first_column..], count, group.size, stride);
                transpose_matrix(output, MatrixView::new(&vectors, group.size, count));
            }
            scale_rows(rows, start)
        })
    } else {
        let group_rows = values.chunks_mut(MAX_GROUP_SIZE * stride);
        groups.iter().zip(group_rows).for_each(|(group, rows)| group.restore_vectors(0..length, rows, stride));
        scale_rows(&mut values, 0)
    };
    if is_finite { Ok(values) } else { Err(ModelError::NonFinite { name: "encoded tensor".into() }) }
}
