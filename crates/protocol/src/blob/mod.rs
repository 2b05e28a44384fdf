//! Large byte strings that are fetched in chunks, each of which proves that it belongs to the blob.

mod compression;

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
    Memory(Bytes),
    Disk(Arc<dyn SpooledFile>),
}

fn compute_leaf(chunk_index: usize, chunk_digest: Digest) -> [u8; 32] {
    compute_digest("shapeshift blob chunk v1", &(chunk_index, chunk_digest.0))
}

pub(crate) fn build_tree(chunk_digests: impl Iterator<Item = Digest>) -> MerkleTree {
    MerkleTree::new(chunk_digests.enumerate().map(|(index, digest)| compute_leaf(index, digest)).collect())
}

impl Blob {
    /// Hashes `bytes`.
    pub fn new(version: Version, bytes: Bytes) -> Self {
        let tree = Arc::new(build_tree(bytes.chunks(CHUNK_SIZE).map(Digest::from_content)));
        let id = BlobId { version, root: Digest(tree.get_root()) };
        Self { id, byte_count: bytes.len(), tree, content: Content::Memory(bytes) }
    }

    /// Returns the content, unless it is on disk.
    pub(crate) fn get_bytes(&self) -> Option<&Bytes> {
        match &self.content {
            Content::Memory(bytes) => Some(bytes),
            Content::Disk(_) => None,
        }
    }

    pub(crate) fn count_memory_bytes(&self) -> usize {
        self.get_bytes().map_or(0, Bytes::len)
    }

    /// Returns the same blob with its content in `spool`. It blocks.
    pub(crate) fn move_to_disk(self, spool: &dyn Spool) -> Option<Self> {
        Some(Self { content: Content::Disk(spool.store_bytes(self.get_bytes()?).ok()?.into()), ..self })
    }

    /// Reads and compresses a chunk. Returns `None` if `chunk_index` is out of range or the disk fails. It blocks.
    pub fn read_chunk(&self, chunk_index: usize) -> Option<ProvenChunk> {
        let start = chunk_index.checked_mul(CHUNK_SIZE).filter(|start| *start < self.byte_count)?;
        let file: &dyn SpooledFile = match &self.content {
            Content::Memory(bytes) => bytes,
            Content::Disk(file) => &**file,
        };
        let bytes = file.read_range(start..self.byte_count.min(start + CHUNK_SIZE)).ok()?;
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
        for (chunk_index, expected) in bytes.chunks(CHUNK_SIZE).enumerate() {
            let chunk = blob.read_chunk(chunk_index).unwrap();
            assert_eq!(chunk.verify_bytes(blob.id, chunk_index).unwrap(), expected);
            assert_eq!(chunk.verify_bytes(blob.id, chunk_index ^ 1), None);
            assert_eq!(chunk.verify_bytes(other_blob.id, chunk_index), None);
        }
        assert!(blob.read_chunk(3).is_none() && blob.read_chunk(usize::MAX).is_none());
    }
}
