//! Verifies one block of a file against the BLAKE3 hash of the whole file.
//!
//! BLAKE3 is a Merkle tree, and a block is one of its subtrees, so a manifest needs no hashes besides those of its files.

use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use crate::manifest::DatasetFile;

/// The size of every block but a file's last. It is the smallest that BLAKE3 hashes at full speed with AVX-512.
pub(crate) const BLOCK_BYTES: u64 = 16 << 10;
const HASH_FILE_SUFFIX: &str = ".hashes";

/// The hashes of a file's blocks, which are known to lead to its hash in the manifest.
pub(crate) struct BlockHashes {
    file_hash: [u8; 32],
    /// Empty for a file of one block, which is the root of its tree.
    blocks: Vec<ChainingValue>,
}

fn hash_block(block_index: u64, bytes: &[u8]) -> ChainingValue {
    blake3::Hasher::new().set_input_offset(block_index * BLOCK_BYTES).update(bytes).finalize_non_root()
}

/// Returns the two children of the node above `blocks`, of which there are at least two.
fn merge_halves(blocks: &[ChainingValue]) -> [ChainingValue; 2] {
    <[_; 2]>::from(blocks.split_at(blocks.len().next_power_of_two() / 2)).map(|half| match half {
        [block] => *block,
        _ => {
            let [left, right] = merge_halves(half);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

/// Returns the stored form of the block hashes of `contents`.
pub(crate) fn encode_block_hashes(contents: &[u8]) -> Vec<u8> {
    (0..).zip(contents.chunks(BLOCK_BYTES as usize)).flat_map(|(index, block)| hash_block(index, block)).collect()
}

/// Returns the name of the file that holds the block hashes of the file with `file_hash`.
pub fn get_hash_file_name(file_hash: &[u8; 32]) -> String {
    format!("{}{HASH_FILE_SUFFIX}", hex::encode(file_hash))
}

/// Whether `name` is a result of [`get_hash_file_name`].
pub fn is_hash_file_name(name: &str) -> bool {
    name.ends_with(HASH_FILE_SUFFIX)
}

impl BlockHashes {
    /// Returns the size of the input of [`Self::decode`]. A file of one block needs none.
    pub fn count_encoded_bytes(file: &DatasetFile) -> u64 {
        match file.byte_count.div_ceil(BLOCK_BYTES) {
            ..=1 => 0,
            block_count => block_count * size_of::<ChainingValue>() as u64,
        }
    }

    /// Returns `None` unless `encoded` are the block hashes of `file`.
    pub fn decode(file: &DatasetFile, encoded: &[u8]) -> Option<Self> {
        let blocks = encoded.get(..Self::count_encoded_bytes(file) as usize)?.as_chunks().0.to_vec();
        let is_valid = blocks.is_empty() || {
            let [left, right] = merge_halves(&blocks);
            merge_subtrees_root(&left, &right, Mode::Hash) == file.hash
        };
        is_valid.then_some(Self { file_hash: file.hash, blocks })
    }

    pub fn encode(&self) -> Vec<u8> {
        self.blocks.concat()
    }

    pub fn verify_block(&self, block_index: u64, bytes: &[u8]) -> bool {
        match self.blocks.get(block_index as usize) {
            Some(expected) => hash_block(block_index, bytes) == *expected,
            None => block_index == 0 && blake3::hash(bytes) == self.file_hash,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_the_blocks_of_the_hashed_file() {
        for byte_count in [1, BLOCK_BYTES, BLOCK_BYTES + 1, 4 * BLOCK_BYTES, 4 * BLOCK_BYTES + 12, 7 * BLOCK_BYTES - 1]
        {
            let contents = Vec::from_iter((0..byte_count).map(|index| (index % 251) as u8));
            let file = DatasetFile { name: String::new(), hash: blake3::hash(&contents).into(), byte_count };
            let mut encoded = encode_block_hashes(&contents);
            let hashes = BlockHashes::decode(&file, &encoded).unwrap();
            for (index, block) in (0..).zip(contents.chunks(BLOCK_BYTES as usize)) {
                let corrupt_block = [&[block[0] ^ 1], &block[1..]].concat();
                assert!(hashes.verify_block(index, block));
                assert!(!hashes.verify_block(index + 1, block) && !hashes.verify_block(index, &corrupt_block));
            }
            encoded[0] ^= 1;
            assert_eq!(BlockHashes::decode(&file, &encoded).is_none(), byte_count > BLOCK_BYTES);
        }
    }
}
