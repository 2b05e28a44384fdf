//! Entropy coding of bytes on the wire.

use std::cell::RefCell;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

/// Shorter matches in noise cost more than the literals that they replace.
const MIN_MATCH_LENGTH: u32 = 7;
/// The smallest table still finds runs. A larger one finds chance matches in noise, which only take time.
const MATCH_TABLE_BITS: u32 = 6;

thread_local! {
    // Creating a context executes CPUID, which in a virtual machine takes longer than coding a small frame.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new({
        let mut compressor = Compressor::new(1).expect("level 1 is valid");
        compressor.set_parameter(CParameter::MinMatch(MIN_MATCH_LENGTH)).expect("MIN_MATCH_LENGTH is valid");
        compressor.set_parameter(CParameter::HashLog(MATCH_TABLE_BITS)).expect("MATCH_TABLE_BITS is valid");
        compressor
    });
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Returns `bytes` as one Zstandard frame.
pub fn compress_frame(bytes: &[u8]) -> Bytes {
    let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(bytes));
    frame.expect("compression into a new buffer does not fail").into()
}

/// Decodes consecutive Zstandard `frames` that hold at most `max_byte_count` bytes.
pub(crate) fn decompress_frames(frames: &[u8], max_byte_count: usize) -> std::io::Result<Vec<u8>> {
    DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(frames, max_byte_count))
}

/// Returns a Zstandard frame if that is shorter than the quantized gradient `bytes`, and otherwise `bytes`.
pub(crate) fn compress_part(bytes: Vec<u8>) -> Bytes {
    Some(compress_frame(&bytes)).filter(|frame| frame.len() < bytes.len()).unwrap_or_else(|| bytes.into())
}

/// Inverts [`compress_part`], and also accepts an uncompressed part. The result must have `byte_count` bytes.
pub(super) fn decompress_part(bytes: Bytes, byte_count: usize) -> Result<Bytes, String> {
    if bytes.len() == byte_count { Ok(bytes) } else { decompress_slice(&bytes, byte_count).map(Bytes::from) }
}

/// Like [`decompress_part`], into a new vector.
pub(crate) fn decompress_slice(bytes: &[u8], byte_count: usize) -> Result<Vec<u8>, String> {
    let received_count = bytes.len();
    let is_compressed = received_count < byte_count;
    let part = if is_compressed { decompress_frames(bytes, byte_count).ok() } else { Some(bytes.to_vec()) };
    part.filter(|part| part.len() == byte_count)
        .ok_or_else(|| format!("a gradient part of {received_count} bytes does not decode to {byte_count} bytes"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn restore_any_part(codes: Vec<u8>, zero_count in 0..200usize) {
            let part = [codes, vec![0; zero_count]].concat();
            let compressed = compress_part(part.clone());
            prop_assert!(compressed.len() <= part.len());
            prop_assert_eq!(decompress_part(compressed, part.len()), Ok(part.into()));
        }
    }

    #[test]
    fn refuse_a_part_of_another_length() {
        let frame = compress_part(vec![0; 1000]);
        for byte_count in [1, 999, 1001] {
            assert_eq!(decompress_part(frame.clone(), byte_count).ok(), None);
        }
        assert_eq!(decompress_part(frame.slice(1..), 1000).ok(), None);
    }
}
