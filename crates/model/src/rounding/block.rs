//! The entropy coding of consecutive integer codes.
//!
//! A block is a byte with the count of low bits, a little-endian `u32` with the length of the next section, and three
//! sections. The first has a byte for each code without its low bits, as a Zstandard frame if that is shorter. The
//! second has the low bits, which are noise, plane by plane. The third has an `i32` for each [`ESCAPE_SYMBOL`].

use shapeshift_kernels::run_vectorized;

use crate::compute::compression::{compress_part, decompress_slice};

/// No code has a larger magnitude.
pub(super) const MAX_CODE: i32 = 1 << 21;
const MAX_LOW_BIT_COUNT: u32 = MAX_CODE.ilog2();
/// Replaces the high bits of a code that do not fit in a byte.
const ESCAPE_SYMBOL: i8 = i8::MIN;
/// Low bits are split off until nine tenths of the symbols are below this. A Gaussian then has under 0.1% of escapes.
const MAX_TYPICAL_SYMBOL: u32 = 60;
/// A prime, so that the sample covers all columns of a matrix.
const SAMPLE_STRIDE: usize = 61;

/// A block whose symbols are decompressed.
pub(super) struct Block {
    low_bit_count: u8,
    symbols: Vec<u8>,
    /// The second and the third section.
    raw_bytes: Vec<u8>,
}

fn choose_low_bit_count(codes: &[i32]) -> u8 {
    let mut sample = Vec::from_iter(codes.iter().step_by(SAMPLE_STRIDE).map(|code| code.unsigned_abs()));
    let index = sample.len() * 9 / 10;
    let magnitude = *sample.select_nth_unstable(index).1;
    (u32::BITS - (magnitude / MAX_TYPICAL_SYMBOL).leading_zeros()) as u8
}

fn list_escape_indices(symbols: &[u8]) -> impl Iterator<Item = usize> {
    memchr::memchr_iter(ESCAPE_SYMBOL as u8, symbols)
}

impl Block {
    /// `codes` must not be empty.
    pub fn from_codes(codes: &[i32]) -> Self {
        let (low_bit_count, plane_length) = (choose_low_bit_count(codes), codes.len().div_ceil(8));
        let (mut symbols, mut raw_bytes) = (vec![0; codes.len()], vec![0; usize::from(low_bit_count) * plane_length]);
        run_vectorized(
            #[inline(always)]
            || {
                for (symbol, code) in symbols.iter_mut().zip(codes) {
                    let high_bits = code.wrapping_shr(low_bit_count.into());
                    *symbol =
                        if high_bits == i32::from(high_bits as i8) { high_bits as i8 } else { ESCAPE_SYMBOL } as u8;
                }
                for (bit_index, plane) in (0..).zip(raw_bytes.chunks_exact_mut(plane_length)) {
                    for (shift, codes) in (0..).zip(codes.chunks(plane_length)) {
                        for (byte, code) in plane.iter_mut().zip(codes) {
                            *byte |= (code.wrapping_shr(bit_index) & 1).wrapping_shl(shift) as u8;
                        }
                    }
                }
            },
        );
        raw_bytes.extend(list_escape_indices(&symbols).flat_map(|index| codes[index].to_le_bytes()));
        Self { low_bit_count, symbols, raw_bytes }
    }

    fn split_raw_bytes(&self) -> Option<(&[u8], &[u8])> {
        self.raw_bytes.split_at_checked(usize::from(self.low_bit_count) * self.symbols.len().div_ceil(8))
    }

    pub fn to_codes(&self) -> Vec<i32> {
        let (planes, escapes) = self.split_raw_bytes().expect("a block has all its planes");
        let (mut codes, plane_length) = (vec![0; self.symbols.len()], self.symbols.len().div_ceil(8));
        run_vectorized(
            #[inline(always)]
            || {
                for (code, symbol) in codes.iter_mut().zip(&self.symbols) {
                    *code = i32::from(*symbol as i8).wrapping_shl(self.low_bit_count.into());
                }
                for (bit_index, plane) in (0..).zip(planes.chunks_exact(plane_length)) {
                    for (shift, codes) in (0..).zip(codes.chunks_mut(plane_length)) {
                        for (code, byte) in codes.iter_mut().zip(plane) {
                            *code |= (i32::from(*byte).wrapping_shr(shift) & 1).wrapping_shl(bit_index);
                        }
                    }
                }
            },
        );
        for (index, bytes) in list_escape_indices(&self.symbols).zip(escapes.as_chunks().0) {
            codes[index] = i32::from_le_bytes(*bytes);
        }
        codes
    }

    /// Does not cover the output of Zstandard, which may differ between its versions.
    pub fn compute_digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.symbols).update(&self.raw_bytes).update(&[self.low_bit_count]).finalize().into()
    }

    pub fn into_bytes(self) -> Vec<u8> {
        let frame = compress_part(self.symbols);
        [&[self.low_bit_count][..], &(frame.len() as u32).to_le_bytes(), &frame, &self.raw_bytes].concat()
    }

    /// Returns `None` unless `bytes` holds exactly `code_count` codes, which must be positive.
    pub fn from_bytes(bytes: &[u8], code_count: usize) -> Option<Self> {
        let (&[low_bit_count, ref frame_length @ ..], sections) = bytes.split_first_chunk::<5>()?;
        let (frame, raw_bytes) = sections.split_at_checked(u32::from_le_bytes(*frame_length) as usize)?;
        let symbols = decompress_slice(frame, code_count).ok()?;
        let block = Self { low_bit_count, symbols, raw_bytes: raw_bytes.to_vec() };
        let escape_byte_count = size_of::<i32>() * list_escape_indices(&block.symbols).count();
        (u32::from(low_bit_count) <= MAX_LOW_BIT_COUNT && block.split_raw_bytes()?.1.len() == escape_byte_count)
            .then_some(block)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn restore_any_codes(terms in prop::collection::vec((-MAX_CODE..=MAX_CODE, 0..22_u32), 1..300), min_shift in 0..22_u32) {
            let codes = Vec::from_iter(terms.iter().map(|(code, shift)| code >> shift.max(&min_shift)));
            let bytes = Block::from_codes(&codes).into_bytes();
            prop_assert!(Block::from_bytes(&bytes[..bytes.len() - 1], codes.len()).is_none());
            prop_assert_eq!(Block::from_bytes(&bytes, codes.len()).unwrap().to_codes(), codes);
        }
    }
}
