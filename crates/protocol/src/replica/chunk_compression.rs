//! Lossless compression of snapshot chunks and gradient parts on the wire.
//!
//! A snapshot is mostly f32 and bf16 values, whose sign-and-exponent byte has about three bits of entropy. Splitting a
//! chunk into byte planes gives those bytes an entropy coder of their own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::CParameter;

use super::blob::CHUNK_SIZE;

const PLANE_COUNT: usize = size_of::<f32>();
/// Shorter matches in noise cost more than the literals that they replace.
const MIN_MATCH_LENGTH: u32 = 7;

fn compress_frame(bytes: &[u8]) -> Bytes {
    let frame = zstd::bulk::Compressor::new(1).and_then(|mut compressor| {
        compressor.set_parameter(CParameter::MinMatch(MIN_MATCH_LENGTH))?;
        compressor.compress(bytes)
    });
    frame.expect("the parameters are valid").into()
}

/// Returns a Zstandard frame if that is shorter than the quantized gradient `bytes`, and otherwise `bytes`.
pub(super) fn compress_part(bytes: Vec<u8>) -> Bytes {
    Some(compress_frame(&bytes)).filter(|frame| frame.len() < bytes.len()).unwrap_or_else(|| bytes.into())
}

/// Inverts [`compress_part`], and also accepts an uncompressed part. Returns `None` unless it has `byte_count` bytes.
pub(super) fn decompress_part(bytes: Bytes, byte_count: usize) -> Option<Bytes> {
    let part = if bytes.len() < byte_count { zstd::bulk::decompress(&bytes, byte_count).ok()?.into() } else { bytes };
    (part.len() == byte_count).then_some(part)
}

/// Plane `i` holds the bytes whose offset is `i` modulo the plane count, as a Zstandard frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompressedChunk([Bytes; PLANE_COUNT]);

impl CompressedChunk {
    pub fn compress(chunk: &[u8]) -> Self {
        let get_plane = |index| Vec::from_iter(chunk.iter().skip(index).step_by(PLANE_COUNT).copied());
        Self(std::array::from_fn(|index| compress_frame(&get_plane(index))))
    }

    /// Returns `None` unless the planes form a chunk of at most `CHUNK_SIZE` bytes.
    pub(super) fn decompress(&self) -> Option<Bytes> {
        let planes = self.0.iter().map(|frame| zstd::bulk::decompress(frame, CHUNK_SIZE / PLANE_COUNT).ok());
        let planes: Vec<_> = planes.collect::<Option<_>>()?;
        let mut chunk = vec![0; planes.iter().map(Vec::len).sum()];
        for (plane_index, plane) in planes.iter().enumerate() {
            let slots = chunk.iter_mut().skip(plane_index).step_by(PLANE_COUNT);
            if slots.len() != plane.len() {
                return None;
            }
            slots.zip(plane).for_each(|(slot, byte)| *slot = *byte);
        }
        Some(chunk.into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use shapeshift_model::{ModelConfig, Seed, StageState};

    use super::*;

    proptest! {
        #[test]
        fn restore_any_chunk(chunk: Vec<u8>) {
            prop_assert_eq!(CompressedChunk::compress(&chunk).decompress(), Some(chunk.into()));
        }

        #[test]
        fn restore_any_part(codes: Vec<u8>, zero_count in 0..200usize) {
            let part = [codes, vec![0; zero_count]].concat();
            let compressed = compress_part(part.clone());
            prop_assert!(compressed.len() <= part.len());
            prop_assert_eq!(decompress_part(compressed, part.len()), Some(part.into()));
        }
    }

    #[test]
    fn shrink_weights() {
        let snapshot =
            StageState::initialize(&ModelConfig::default(), 31, &Seed::from_bytes([1; 32])).to_safetensors(0, 0);
        let byte_count: usize = CompressedChunk::compress(&snapshot[..CHUNK_SIZE]).0.iter().map(Bytes::len).sum();
        assert!(byte_count < CHUNK_SIZE * 86 / 100, "{byte_count} of {CHUNK_SIZE} bytes");
    }

    #[test]
    fn refuse_a_part_of_another_length() {
        let frame = compress_part(vec![0; 1000]);
        for byte_count in [1, 999, 1001] {
            assert_eq!(decompress_part(frame.clone(), byte_count), None);
        }
        assert_eq!(decompress_part(frame.slice(1..), 1000), None);
    }

    #[test]
    fn refuse_an_oversized_chunk() {
        assert_eq!(CompressedChunk::compress(&vec![0; CHUNK_SIZE + 1]).decompress(), None);
    }
}
