//! The wire format of consecutive units.
//!
//! A frame is five little-endian `u32`: the unit count, the remainder codes in a byte, and the lengths of three
//! sections. These hold the bf16 steps, the coefficient codes and the remainder codes, each as a Zstandard frame if that
//! is shorter. Zstandard's Huffman coder spends at least a bit on a byte, so small codes are packed in pairs.

use std::ops::Range;

use shapeshift_kernels::run_vectorized;

use super::quantizer::Codes;
use crate::ModelError;
use crate::compute::compression::{compress_part, decompress_slice};

type Header = [u32; 5];
pub(super) const HEADER_BYTE_COUNT: usize = size_of::<Header>();

pub(super) fn create_error(reason: String) -> ModelError {
    ModelError::InvalidGradient { reason }
}

/// Returns the header and the whole length of the frame at the start of `bytes`, if all of it is there.
fn read_header(bytes: &[u8]) -> Option<([usize; 5], usize)> {
    let header = bytemuck::pod_read_unaligned::<Header>(bytes.get(..HEADER_BYTE_COUNT)?).map(|field| field as usize);
    let length = header[2..].iter().fold(HEADER_BYTE_COUNT, |sum, length| sum.saturating_add(*length));
    (length <= bytes.len()).then_some((header, length))
}

/// Returns the blocks and the bytes of each whole frame in `bytes`, which starts at block 0.
pub(super) fn split_frames(mut bytes: &[u8]) -> impl Iterator<Item = (Range<usize>, &[u8])> {
    let mut blocks = 0..0usize;
    std::iter::from_fn(move || {
        let ([unit_count, ..], length) = read_header(bytes)?;
        blocks = blocks.end..blocks.end.checked_add(unit_count)?;
        Some((blocks.clone(), bytes.split_off(..length)?))
    })
}

impl Codes {
    pub fn into_frame(self) -> Vec<u8> {
        let packed = pack_pairs(&self.remainders);
        let (unit_count, codes_per_byte) = (self.steps.len(), 1 + usize::from(packed.is_some()));
        let remainders = packed.unwrap_or_else(|| bytemuck::cast_vec(self.remainders));
        let [steps, coefficients, remainders] =
            [bytemuck::cast_slice(&self.steps).to_vec(), bytemuck::cast_vec(self.coefficients), remainders]
                .map(compress_part);
        let header: Header = [unit_count, codes_per_byte, steps.len(), coefficients.len(), remainders.len()]
            .map(|field| u32::try_from(field).expect("a shard is smaller than 4 GiB"));
        [bytemuck::bytes_of(&header), &steps, &coefficients, &remainders].concat()
    }

    /// Refuses a `frame` that does not have the given numbers of steps, coefficient codes and remainder codes.
    pub fn from_frame(frame: &[u8], section_lengths: [usize; 3]) -> Result<Self, ModelError> {
        let [step_count, coefficient_count, remainder_count] = section_lengths;
        let header = read_header(frame).ok_or_else(|| create_error(format!("{} bytes are no frame", frame.len())))?;
        let ([unit_count, codes_per_byte, step_byte_count, coefficient_byte_count, _], length) = header;
        ModelError::check_length("gradient frame", frame.len(), length)?;
        ModelError::check_length("the gradient frame's unit list", unit_count, step_count)?;
        if !matches!(codes_per_byte, 1 | 2) {
            return Err(create_error(format!("codes_per_byte is {codes_per_byte}, expected 1 or 2")));
        }
        let (steps, rest) = frame[HEADER_BYTE_COUNT..].split_at(step_byte_count);
        let (coefficients, remainders) = rest.split_at(coefficient_byte_count);
        let read_section = |section, length| decompress_slice(section, length).map_err(create_error);
        let remainders = read_section(remainders, remainder_count.div_ceil(codes_per_byte))?;
        let codes = Self {
            steps: bytemuck::pod_collect_to_vec(&read_section(steps, 2 * step_count)?),
            coefficients: bytemuck::cast_vec(read_section(coefficients, coefficient_count)?),
            remainders: match codes_per_byte {
                1 => bytemuck::cast_vec(remainders),
                _ => unpack_pairs(&remainders, remainder_count),
            },
        };
        codes.check_steps().map(|()| codes)
    }
}

/// Puts the first half of `codes` in the low four bits of the bytes and the second half in the high ones, if they fit.
fn pack_pairs(codes: &[i8]) -> Option<Vec<u8>> {
    run_vectorized(
        #[inline(always)]
        || {
            let mut used_bits = 0;
            for code in codes {
                used_bits |= code.wrapping_add(8) as u8;
            }
            if used_bits > 15 {
                return None;
            }
            let (low_codes, high_codes) = codes.split_at(codes.len().div_ceil(2));
            let mut bytes = vec![0; low_codes.len()];
            for (byte, code) in bytes.iter_mut().zip(low_codes) {
                *byte = *code as u8 & 15;
            }
            for (byte, code) in bytes.iter_mut().zip(high_codes) {
                *byte |= (*code as u8) << 4;
            }
            Some(bytes)
        },
    )
}

fn unpack_pairs(bytes: &[u8], code_count: usize) -> Vec<i8> {
    let mut codes = Vec::with_capacity(2 * bytes.len());
    codes.extend(bytes.iter().map(|byte| (byte << 4) as i8 >> 4));
    codes.extend(bytes.iter().map(|byte| *byte as i8 >> 4));
    codes.truncate(code_count);
    codes
}
