//! Large byte strings that are fetched in verified chunks.

use bytes::Bytes;

use crate::version::Digest;

pub(super) const CHUNK_SIZE: usize = 256 << 10;

/// A snapshot or an update. Replicas produce identical bytes, so any of them can supply any chunk.
#[derive(Clone)]
pub(crate) struct Blob {
    pub bytes: Bytes,
    pub id: Digest,
    pub chunk_digests: Vec<Digest>,
}

pub(super) fn compute_blob_id(chunk_digests: &[Digest]) -> Digest {
    Digest::from_content(&chunk_digests.iter().flat_map(|digest| digest.0).collect::<Vec<_>>())
}

impl Blob {
    pub fn new(bytes: Bytes) -> Self {
        let chunk_digests: Vec<_> = bytes.chunks(CHUNK_SIZE).map(Digest::from_content).collect();
        Self { bytes, id: compute_blob_id(&chunk_digests), chunk_digests }
    }

    pub fn get_chunk(&self, chunk_index: usize) -> Option<Bytes> {
        let start = (chunk_index < self.chunk_digests.len()).then(|| chunk_index * CHUNK_SIZE)?;
        Some(self.bytes.slice(start..self.bytes.len().min(start + CHUNK_SIZE)))
    }
}
