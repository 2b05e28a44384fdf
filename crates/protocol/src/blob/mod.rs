//! Large byte strings that are fetched in chunks, each of which proves that it belongs to the blob.

mod compression;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_storage::{Spool, SpooledFile};

use self::compression::CompressedChunk;
use crate::identity::compute_digest;
use crate::merkle::{MerkleTree, compute_root};
use crate::version::{Digest, Version};

/// The size of every chunk but a blob's last.
pub const CHUNK_SIZE: usize = 256 << 10;

/// Names the snapshot of `version`, or the update that produces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobId {
    pub version: Version,
    /// The Merkle root of the chunks.
    pub root: Digest,
}

/// A chunk on the wire.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvenChunk {
    planes: CompressedChunk,
    proof: Vec<Digest>,
}

/// A snapshot or an update. Replicas produce identical bytes, so any of them can supply any chunk.
#[derive(Clone)]
pub struct Blob {
    pub id: BlobId,
    pub byte_count: usize,
    tree: Arc<MerkleTree>,
    content: Content,
}

#[derive(Clone)]
enum Content {
    /// Consecutive parts.
    Memory(Arc<[Bytes]>),
    Disk(Arc<dyn SpooledFile>),
}

fn compute_leaf(chunk_index: usize, chunk_digest: Digest) -> [u8; 32] {
    compute_digest("shapeshift blob chunk v1", &(chunk_index, chunk_digest.0))
}

pub(crate) fn build_tree(chunk_digests: impl Iterator<Item = Digest>) -> MerkleTree {
    MerkleTree::new(chunk_digests.enumerate().map(|(index, digest)| compute_leaf(index, digest)).collect())
}

/// Returns the bytes of the concatenation of `parts` that lie in `range`. It copies them only if they span parts.
fn slice_parts(parts: &[Bytes], mut range: Range<usize>) -> Bytes {
    let mut slices = Vec::new();
    for part in parts {
        let end = range.end.min(part.len());
        slices.extend((range.start < end).then(|| part.slice(range.start..end)));
        range = range.start.saturating_sub(part.len())..range.end - end;
    }
    if slices.len() == 1 { slices.remove(0) } else { slices.concat().into() }
}

impl Blob {
    /// Hashes `bytes`.
    pub fn new(version: Version, bytes: Bytes) -> Self {
        Self::from_parts(version, vec![bytes])
    }

    /// Hashes the concatenation of `parts`.
    pub(crate) fn from_parts(version: Version, parts: Vec<Bytes>) -> Self {
        let byte_count = parts.iter().map(Bytes::len).sum();
        let chunks = (0..byte_count).step_by(CHUNK_SIZE).map(|start| slice_parts(&parts, start..start + CHUNK_SIZE));
        let tree = Arc::new(build_tree(chunks.map(|chunk| Digest::from_content(&chunk))));
        let id = BlobId { version, root: Digest(tree.get_root()) };
        Self { id, byte_count, tree, content: Content::Memory(parts.into()) }
    }

    /// Returns the content, if it is one part in memory, as a new update is.
    pub(crate) fn get_bytes(&self) -> Option<&Bytes> {
        match &self.content {
            Content::Memory(parts) => parts.first().filter(|_| parts.len() == 1),
            Content::Disk(_) => None,
        }
    }

    pub(crate) fn count_memory_bytes(&self) -> usize {
        if matches!(self.content, Content::Memory(_)) { self.byte_count } else { 0 }
    }

    /// Returns the same blob with its content in `spool`. It blocks.
    pub(crate) fn move_to_disk(self, spool: &dyn Spool) -> Option<Self> {
        let Content::Memory(parts) = &self.content else { return None };
        Some(Self { content: Content::Disk(spool.store_bytes(parts).ok()?.into()), ..self })
    }

    pub(crate) fn count_chunks(&self) -> usize {
        self.byte_count.div_ceil(CHUNK_SIZE)
    }

    /// Reads, verifies and compresses a chunk. Returns `None` if `chunk_index` is out of range, or the content is
    /// unreadable or corrupt. It blocks.
    pub fn read_chunk(&self, chunk_index: usize) -> Option<ProvenChunk> {
        let start = chunk_index.checked_mul(CHUNK_SIZE).filter(|start| *start < self.byte_count)?;
        let range = start..self.byte_count.min(start + CHUNK_SIZE);
        let bytes = match &self.content {
            Content::Memory(parts) => slice_parts(parts, range),
            Content::Disk(file) => file.read_range(range).ok()?,
        };
        if self.tree.get_leaf(chunk_index)? != compute_leaf(chunk_index, Digest::from_content(&bytes)) {
            return None;
        }
        let proof = self.tree.get_proof(chunk_index).into_iter().map(Digest).collect();
        Some(ProvenChunk { planes: CompressedChunk::compress(&bytes), proof })
    }
}

impl ProvenChunk {
    /// Returns the bytes if they are chunk `chunk_index` of the blob.
    pub(crate) fn verify_bytes(&self, blob_id: BlobId, chunk_index: usize) -> Option<Bytes> {
        let (bytes, proof) = (self.planes.decompress()?, Vec::from_iter(self.proof.iter().map(|digest| digest.0)));
        let root = compute_root(compute_leaf(chunk_index, Digest::from_content(&bytes)), &proof);
        (root == blob_id.root.0).then_some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::version::Position;

    #[test]
    fn accept_a_chunk_only_at_its_index_in_its_blob() {
        let version = Version { position: Position { step: 0, epoch: 0 }, digest: Digest([0; 32]) };
        let bytes = Bytes::from_iter((0..2 * CHUNK_SIZE + 1).map(|index| (index % 251) as u8));
        let (blob, other_blob) = (Blob::new(version, bytes.clone()), Blob::new(version, bytes.slice(1..)));
        let parts = [0..7, 7..7, 7..CHUNK_SIZE + 9, CHUNK_SIZE + 9..bytes.len()].map(|range| bytes.slice(range));
        let divided_blob = Blob::from_parts(version, parts.into());
        assert_eq!(divided_blob.id, blob.id);
        for (chunk_index, expected) in bytes.chunks(CHUNK_SIZE).enumerate() {
            assert_eq!(
                divided_blob.read_chunk(chunk_index).unwrap().verify_bytes(blob.id, chunk_index).unwrap(),
                expected
            );
            let chunk = blob.read_chunk(chunk_index).unwrap();
            assert_eq!(chunk.verify_bytes(blob.id, chunk_index).unwrap(), expected);
            assert_eq!(chunk.verify_bytes(blob.id, chunk_index ^ 1), None);
            assert_eq!(chunk.verify_bytes(other_blob.id, chunk_index), None);
        }
        assert!(blob.read_chunk(3).is_none() && blob.read_chunk(usize::MAX).is_none());
    }
}
