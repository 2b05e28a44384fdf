//! Lossless compression of snapshot chunks on the wire.
//!
//! A snapshot is mostly f32 and bf16 values, whose sign-and-exponent byte has about three bits of entropy. Splitting a
//! chunk into byte planes gives those bytes an entropy coder of their own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_model::compute::compress_frame;

use super::CHUNK_SIZE;

const PLANE_COUNT: usize = size_of::<f32>();

/// Plane `i` holds the bytes whose offset is `i` modulo the plane count, as a Zstandard frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CompressedChunk([Bytes; PLANE_COUNT]);

impl CompressedChunk {
    pub fn compress(chunk: &[u8]) -> Self {
        let get_plane = |index| Vec::from_iter(chunk.iter().skip(index).step_by(PLANE_COUNT).copied());
        Self(std::array::from_fn(|index| compress_frame(&get_plane(index))))
    }

    /// Returns `None` unless the planes form a chunk of at most `CHUNK_SIZE` bytes.
    pub fn decompress(&self) -> Option<Bytes> {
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
    }

    #[test]
    fn shrink_weights() {
        let snapshot =
            StageState::initialize(&ModelConfig::default(), 31, &Seed::from_bytes([1; 32])).to_safetensors(0, 0);
        let byte_count: usize = CompressedChunk::compress(&snapshot[..CHUNK_SIZE]).0.iter().map(Bytes::len).sum();
        assert!(byte_count < CHUNK_SIZE * 86 / 100, "{byte_count} of {CHUNK_SIZE} bytes");
    }

    #[test]
    fn refuse_an_oversized_chunk() {
        assert_eq!(CompressedChunk::compress(&vec![0; CHUNK_SIZE + 1]).decompress(), None);
    }
}
