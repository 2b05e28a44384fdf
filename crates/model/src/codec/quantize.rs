//! Uniform quantization of rows.
//!
//! A row is a bf16 scale followed by one offset-binary code per value, packed little-endian and padded to a multiple
//! of 32 codes. At 32 bits it is the plain little-endian values.

use shapeshift_kernels::run_vectorized;

use crate::ModelError;
use crate::numeric::{Bf16, are_all_finite, prevent_loop_vectorization};

/// The bit width that leaves values uncompressed.
pub(super) const UNCOMPRESSED_BITS: u8 = 32;
const CHUNK_LENGTH: usize = 32;
const SCALE_BYTE_COUNT: usize = 2;
/// Adding 1.5 * 2^23 rounds to the nearest integer and leaves that integer in the low mantissa bits.
pub(super) const ROUNDING_OFFSET: f32 = 12_582_912.0;

/// Returns whether `bits` is an implemented bit width.
pub(super) fn is_supported(bits: u8) -> bool {
    matches!(bits, 2..=8 | 16 | UNCOMPRESSED_BITS)
}

/// Returns the encoded size of one row.
#[inline(always)]
pub(super) fn get_row_byte_count(row_width: usize, bits: u8) -> usize {
    match bits {
        UNCOMPRESSED_BITS => 4 * row_width,
        _ => SCALE_BYTE_COUNT + row_width.div_ceil(CHUNK_LENGTH) * (CHUNK_LENGTH / 8) * usize::from(bits),
    }
}

/// Calls `function::<BITS>` with the constant that equals `bits`, compiled for the best instruction set.
macro_rules! dispatch_bits {
    ($bits:expr, $function:ident $arguments:tt) => {
        dispatch_bits!($bits, $function $arguments, 2 3 4 5 6 7 8 16)
    };
    ($bits:expr, $function:ident $arguments:tt, $($constant:literal)*) => {
        match $bits {
            $($constant => run_vectorized(#[inline(always)] || $function::<$constant> $arguments),)*
            bits => panic!("bits = {bits} is not supported; CodecConfig::validate refuses it"),
        }
    };
}

/// Encodes whole rows into `bytes`. A row with a non-finite value gets a scale that decoding refuses.
pub(super) fn quantize_rows(values: &[f32], row_width: usize, bits: u8, bytes: &mut [u8]) {
    match bits {
        UNCOMPRESSED_BITS => bytes.copy_from_slice(bytemuck::cast_slice(values)),
        _ => dispatch_bits!(bits, quantize_rows_with(values, row_width, bytes)),
    }
}

/// Decodes whole rows into `values`. Fails unless every decoded value is finite.
pub(super) fn dequantize_rows(bytes: &[u8], row_width: usize, bits: u8, values: &mut [f32]) -> Result<(), ModelError> {
    let is_finite = if bits == UNCOMPRESSED_BITS {
        bytemuck::cast_slice_mut(values).copy_from_slice(bytes);
        are_all_finite(values)
    } else {
        dispatch_bits!(bits, dequantize_rows_with(bytes, row_width, values))
    };
    if is_finite { Ok(()) } else { Err(ModelError::NonFinite { name: "encoded tensor".into() }) }
}

#[inline(always)]
fn quantize_rows_with<const BITS: usize>(values: &[f32], row_width: usize, bytes: &mut [u8]) {
    let max_code = ((1 << (BITS - 1)) - 1) as f32;
    let encoded_rows = bytes.chunks_exact_mut(get_row_byte_count(row_width, BITS as u8));
    for (row, encoded_row) in values.chunks_exact(row_width).zip(encoded_rows) {
        let (chunks, remainder) = row.as_chunks::<CHUNK_LENGTH>();
        // Integer order equals magnitude order, with NaN above infinity.
        let mut maximum = 0;
        for value in row {
            maximum = maximum.max(value.to_bits() & 0x7fff_ffff);
        }
        let maximum = f32::from_bits(maximum.min(f32::INFINITY.to_bits()));
        // Rounding the scale up keeps every code in range.
        let scale = Bf16((((maximum / max_code).to_bits() + 0xffff) >> 16) as u16);
        let inverse_scale = if scale.to_f32().is_normal() { 1.0 / scale.to_f32() } else { 0.0 };
        let (header, codes) = encoded_row.split_at_mut(SCALE_BYTE_COUNT);
        header.copy_from_slice(&scale.0.to_le_bytes());
        let (chunk_codes, remainder_codes) = codes.split_at_mut(chunks.len() * 4 * BITS);
        for (chunk, packed) in chunks.iter().zip(chunk_codes.chunks_exact_mut(4 * BITS)) {
            prevent_loop_vectorization();
            pack_chunk::<BITS>(chunk, inverse_scale, packed);
        }
        if !remainder.is_empty() {
            let mut padded = [0.0; CHUNK_LENGTH];
            padded[..remainder.len()].copy_from_slice(remainder);
            pack_chunk::<BITS>(&padded, inverse_scale, remainder_codes);
        }
    }
}

#[inline(always)]
fn dequantize_rows_with<const BITS: usize>(bytes: &[u8], row_width: usize, values: &mut [f32]) -> bool {
    let mut is_finite = true;
    let encoded_rows = bytes.chunks_exact(get_row_byte_count(row_width, BITS as u8));
    for (row, encoded_row) in values.chunks_exact_mut(row_width).zip(encoded_rows) {
        let (header, codes) = encoded_row.split_at(SCALE_BYTE_COUNT);
        let scale = Bf16(u16::from_le_bytes([header[0], header[1]])).to_f32();
        is_finite &= (scale * (1 << (BITS - 1)) as f32).is_finite();
        let (chunks, remainder) = row.as_chunks_mut::<CHUNK_LENGTH>();
        let (chunk_codes, remainder_codes) = codes.split_at(chunks.len() * 4 * BITS);
        for (chunk, packed) in chunks.iter_mut().zip(chunk_codes.chunks_exact(4 * BITS)) {
            prevent_loop_vectorization();
            *chunk = unpack_chunk::<BITS>(packed, scale);
        }
        if !remainder.is_empty() {
            remainder.copy_from_slice(&unpack_chunk::<BITS>(remainder_codes, scale)[..remainder.len()]);
        }
    }
    is_finite
}

/// For fields of 8, 16 and 32 bits: the field width, and a 1 at the lowest bit of every second field of a `u64`.
const PACKING_ROUNDS: [(usize, u64); 3] = [(8, 0x0001_0001_0001_0001), (16, 0x0000_0001_0000_0001), (32, 1)];

#[inline(always)]
fn pack_chunk<const BITS: usize>(chunk: &[f32; CHUNK_LENGTH], inverse_scale: f32, packed: &mut [u8]) {
    let offset = ROUNDING_OFFSET + (1 << (BITS - 1)) as f32;
    let mut codes = [0u16; CHUNK_LENGTH];
    for (code, value) in codes.iter_mut().zip(chunk) {
        *code = (value * inverse_scale + offset).to_bits() as u16;
    }
    if BITS == 16 {
        return packed.copy_from_slice(bytemuck::cast_slice(&codes));
    }
    let mut narrow_codes = [0u8; CHUNK_LENGTH];
    for (narrow_code, code) in narrow_codes.iter_mut().zip(codes) {
        *narrow_code = code as u8;
    }
    let mut words: [u64; 4] = bytemuck::cast(narrow_codes);
    for (field_width, lowest_bits) in PACKING_ROUNDS {
        let used_width = BITS * field_width / 8;
        let mask = lowest_bits * ((1 << used_width) - 1);
        for word in &mut words {
            *word = (*word & mask) | ((*word >> field_width) & mask) << used_width;
        }
    }
    for (word, bytes) in words.iter().zip(packed.as_chunks_mut::<BITS>().0) {
        bytes.copy_from_slice(&word.to_le_bytes()[..BITS]);
    }
}

#[inline(always)]
fn unpack_chunk<const BITS: usize>(packed: &[u8], scale: f32) -> [f32; CHUNK_LENGTH] {
    let mut codes = [0u16; CHUNK_LENGTH];
    if BITS == 16 {
        bytemuck::cast_slice_mut(&mut codes).copy_from_slice(packed);
    } else {
        let mut words = [0u64; 4];
        for (index, word) in words.iter_mut().enumerate() {
            bytemuck::bytes_of_mut(word)[..BITS].copy_from_slice(&packed[index * BITS..][..BITS]);
        }
        for round in [2, 1, 0] {
            let (field_width, lowest_bits) = PACKING_ROUNDS[round];
            let used_width = BITS * field_width / 8;
            let mask = lowest_bits * ((1 << used_width) - 1);
            for word in &mut words {
                *word = (*word & mask) | ((*word >> used_width) & mask) << field_width;
            }
        }
        for (code, &narrow_code) in codes.iter_mut().zip(bytemuck::cast_slice::<u64, u8>(&words)) {
            *code = u16::from(narrow_code);
        }
    }
    let mut chunk = [0.0; CHUNK_LENGTH];
    for (value, code) in chunk.iter_mut().zip(codes) {
        *value = (i32::from(code) - (1 << (BITS - 1))) as f32 * scale;
    }
    chunk
}
