//! Quantization of a matrix in a whitened basis that is computed from the matrix itself.
//!
//! Each row is scaled to a root mean square of about 1, and the matrix is read as vectors along its longer dimension.
//! Gram-Schmidt with rounding inside the loop writes each vector as a combination of the earlier vectors' codes, plus a
//! remainder that is rounded with a step in proportion to its size. The codes are therefore uncorrelated and of equal
//! variance, and a vector's only error is the rounding of its remainder. Decoding is a triangular
//! product.
//!
//! A message is the largest row level as a little-endian `i16` and two Zstandard frames. The first holds each row's
//! level below the largest and then, for each vector, its step's level and its coefficient in each later vector of its
//! group. The second holds the codes. A level is a base-2 logarithm in quarters, and signed bytes are zigzag-coded.

use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, compute_dot_product, multiply_add_matrices, multiply_matrices, run_vectorized,
    transpose_matrix,
};

use super::quantize::ROUNDING_OFFSET;
use crate::ModelError;
use crate::compute::compression::{compress_frame, decompress_frames};
use crate::numeric::{are_all_finite, compute_squared_norm};

/// The most vectors that are whitened together. The work for each value is proportional to it.
const MAX_GROUP_SIZE: usize = 512;
/// The number of vectors whose codes one product removes from all later vectors.
const PANEL_SIZE: usize = 16;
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

#[inline(always)]
fn round_to_code(value: f32) -> f32 {
    value.clamp(-MAX_CODE, MAX_CODE).round_ties_even()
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

    /// Records and returns the coefficient in the next vector, from that vector's `product` with the codes.
    #[inline(always)]
    fn append_coefficient(&mut self, product: f32) -> f32 {
        let code = round_to_code(product * self.regression_factor);
        self.coefficients.push(encode_zigzag(code as i8));
        code * self.coefficient_step
    }
}

/// Subtracts from `vectors` what the `codes` of each of `pivots` in turn predict.
fn subtract_panel(vectors: &mut [f32], codes: MatrixView<f32>, pivots: &mut [Pivot]) {
    let (size, length) = (codes.get_row_count(), codes.get_column_count());
    let vector_count = vectors.len() / length;
    let [gram, mut products] = [codes, MatrixView::new(vectors, vector_count, length)].map(|rows| {
        let mut products = vec![0.0; rows.get_row_count() * size];
        multiply_matrices(MatrixViewMut::new(&mut products, rows.get_row_count(), size), rows, codes.transpose());
        transpose_values(&products, rows.get_row_count(), size)
    });
    for (index, pivot) in pivots.iter_mut().enumerate() {
        let (coefficients, later_rows) = products[index * vector_count..].split_at_mut(vector_count);
        run_vectorized(
            #[inline(always)]
            || {
                for value in &mut *coefficients {
                    *value = -pivot.append_coefficient(*value)
                }
            },
        );
        // The codes of nearly equal vectors are not orthogonal, so each subtraction changes the later products.
        for (row, overlap) in later_rows.chunks_exact_mut(vector_count).zip(&gram[index * size + index + 1..]) {
            zip_values(row, coefficients, |product, coefficient| *product += coefficient * overlap);
        }
    }
    let coefficients = MatrixView::new(&products, size, vector_count).transpose();
    multiply_add_matrices(MatrixViewMut::new(vectors, vector_count, length), coefficients, codes);
}

/// Replaces the `vectors` of one group by their codes, and appends their levels and coefficients to `header`.
fn whiten_group(mut vectors: &mut [f32], length: usize, bits: u8, header: &mut Vec<u8>) {
    while !vectors.is_empty() {
        let panel;
        (panel, vectors) = vectors.split_at_mut(vectors.len().min(PANEL_SIZE * length));
        let panel_size = panel.len() / length;
        let mut pivots = Vec::with_capacity(panel_size);
        for index in 0..panel_size {
            let (codes, later_vectors) = panel[index * length..].split_at_mut(length);
            let mut pivot = Pivot::quantize_vector(codes, bits);
            for vector in later_vectors.chunks_exact_mut(length) {
                let coefficient = pivot.append_coefficient(compute_dot_product(codes, vector));
                zip_values(vector, codes, |value, code| *value -= coefficient * code);
            }
            pivots.push(pivot);
        }
        if !vectors.is_empty() {
            subtract_panel(vectors, MatrixView::new(panel, panel_size, length), &mut pivots);
        }
        for pivot in pivots {
            header.push(encode_zigzag(pivot.step_level));
            header.extend(pivot.coefficients);
        }
    }
}

/// Inverts [`whiten_group`], and removes the group's part from the start of `header`.
fn restore_group(values: &mut [f32], code_bytes: &[u8], length: usize, header: &mut &[u8]) {
    let size = values.len() / length;
    let (mut factor, mut codes) = (vec![0.0; size * size], Buffer::allocate(values.len()));
    for (index, row) in factor.chunks_exact_mut(size).enumerate() {
        let bytes;
        (bytes, *header) = header.split_at(size - index);
        let step_level = decode_zigzag(bytes[0]);
        let step = get_coefficient_step(step_level, length);
        zip_values(&mut row[index + 1..], &bytes[1..], |value, byte| *value = f32::from(decode_zigzag(byte)) * step);
        row[index] = convert_from_level(step_level.into());
    }
    zip_values(&mut codes, code_bytes, |code, byte| *code = f32::from(decode_zigzag(byte)));
    let (factor, codes) = (MatrixView::new(&factor, size, size), MatrixView::new(&codes, size, length));
    for (start, band) in (0..size).step_by(BAND_SIZE).zip(values.chunks_mut(BAND_SIZE * length)) {
        let end = size.min(start + BAND_SIZE);
        let factor = factor.transpose().select_rows(start..end).select_columns(0..end);
        multiply_matrices(MatrixViewMut::new(band, end - start, length), factor, codes.select_rows(0..end));
    }
}

/// Encodes a row-major matrix with codes of about `bits` bits, at most 8. A non-finite value gives an empty result,
/// which decoding refuses.
pub(super) fn encode_whitened(values: &[f32], row_width: usize, bits: u8) -> Vec<u8> {
    if !are_all_finite(values) {
        return Vec::new();
    }
    let levels = Vec::from_iter(values.chunks_exact(row_width).map(|row| convert_to_level(compute_rms(row))));
    let (row_count, max_level) = (levels.len(), levels.iter().copied().max().unwrap_or(0));
    let mut header = Vec::from_iter(levels.iter().map(|level| u8::try_from(max_level - level).unwrap_or(u8::MAX)));
    let mut vectors = Buffer::copy_from(values);
    for (row, &offset) in vectors.chunks_exact_mut(row_width).zip(&header) {
        let scale = convert_from_level(i16::from(offset) - max_level);
        map_values(row, |value| value * scale);
    }
    if row_count > row_width {
        vectors = transpose_values(&vectors, row_count, row_width);
    }
    let length = row_count.max(row_width);
    vectors.chunks_mut(MAX_GROUP_SIZE * length).for_each(|group| whiten_group(group, length, bits, &mut header));
    let mut code_bytes = vec![0; values.len()];
    zip_values(&mut code_bytes, &vectors, |byte, code| *byte = encode_zigzag((code + ROUNDING_OFFSET).to_bits() as i8));
    [&max_level.to_le_bytes()[..], &compress_frame(&header), &compress_frame(&code_bytes)].concat()
}

/// Inverts [`encode_whitened`]. Refuses malformed frames, a wrong length and non-finite values.
pub(super) fn decode_whitened(bytes: &[u8], row_count: usize, row_width: usize) -> Result<Buffer, ModelError> {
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

    let (mut values, group_length) = (Buffer::allocate(code_bytes.len()), MAX_GROUP_SIZE * length);
    for (values, code_bytes) in values.chunks_mut(group_length).zip(code_bytes.chunks(group_length)) {
        restore_group(values, code_bytes, length, &mut header);
    }
    if row_count > row_width {
        values = transpose_values(&values, row_width, row_count);
    }
    for (row, &offset) in values.chunks_exact_mut(row_width).zip(row_offsets) {
        let scale = convert_from_level(i16::from_le_bytes(*max_level).saturating_sub(offset.into()));
        map_values(row, |value| value * scale);
    }
    if are_all_finite(&values) { Ok(values) } else { Err(ModelError::NonFinite { name: "encoded tensor".into() }) }
}
