//! The shard file format: a header, then little-endian tokens of 1, 2 or 4 bytes.

use std::path::Path;

use crate::block_hashes::{encode_block_hashes, get_hash_file_name};
use crate::error::DataError;
use crate::manifest::{FORMAT_VERSION, Shard, write_output_file};

/// The magic number, the format version and the token width take four bytes each.
const HEADER_BYTES: usize = 12;
const MAGIC_NUMBER: [u8; 4] = *b"SSTK";
/// The limit on a shard's token bytes. Every token width divides it.
const MAX_PAYLOAD_BYTES: usize = 8 << 20;

/// The width of the tokens of conversations, whose two highest bits are flags.
pub(crate) const FLAGGED_TOKEN_WIDTH: usize = 4;

/// Returns the number of bytes that one token takes.
pub(crate) fn get_token_width(vocabulary_size: usize) -> usize {
    match vocabulary_size {
        0..=0x100 => 1,
        0x101..=0x1_0000 => 2,
        _ => 4,
    }
}

/// Returns the file offset of the token at `token_index`.
pub(crate) fn get_byte_offset(token_index: u64, token_width: usize) -> u64 {
    token_index.saturating_mul(token_width as u64).saturating_add(HEADER_BYTES as u64)
}

/// Appends the stored form of `tokens` to `output`.
pub(crate) fn pack_tokens(tokens: &[u32], token_width: usize, output: &mut Vec<u8>) {
    for token in tokens {
        output.extend_from_slice(&token.to_le_bytes()[..token_width]);
    }
}

/// Inverts [`pack_tokens`].
pub(crate) fn unpack_tokens(packed: &[u8], token_width: usize, output: &mut [u32]) {
    for (token, stored) in output.iter_mut().zip(packed.chunks_exact(token_width)) {
        *token = stored.iter().rev().fold(0, |value, &byte| value << 8 | u32::from(byte));
    }
}

/// Returns the manifest entry and the contents of one shard that holds `tokens`.
pub fn encode_shard(tokens: &[u32], vocabulary_size: usize) -> (Shard, Vec<u8>) {
    let mut writer = ShardWriter::new(None, get_token_width(vocabulary_size));
    pack_tokens(tokens, writer.token_width, &mut writer.contents);
    (writer.describe_contents(), writer.contents)
}

/// Returns whether `directory` has a shard below the size limit. Only the last shard of a split is one.
pub(crate) fn has_last_shard(directory: &Path) -> bool {
    let is_last_shard = |entry: std::fs::DirEntry| {
        entry.path().extension().is_some_and(|extension| extension == "tokens")
            && entry.path().metadata().is_ok_and(|it| it.len() < (HEADER_BYTES + MAX_PAYLOAD_BYTES) as u64)
    };
    directory.read_dir().into_iter().flatten().flatten().any(is_last_shard)
}

/// Cuts a stream of packed tokens into shard files.
pub(crate) struct ShardWriter<'a> {
    /// `None` only computes the hashes.
    directory: Option<&'a Path>,
    token_width: usize,
    contents: Vec<u8>,
    shards: Vec<Shard>,
}

impl<'a> ShardWriter<'a> {
    pub(crate) fn new(directory: Option<&'a Path>, token_width: usize) -> Self {
        let contents = [MAGIC_NUMBER, FORMAT_VERSION.to_le_bytes(), (token_width as u32).to_le_bytes()].concat();
        Self { directory, token_width, contents, shards: Vec::new() }
    }

    pub(crate) fn append_tokens(&mut self, mut packed: &[u8]) -> Result<(), DataError> {
        while !packed.is_empty() {
            let free_byte_count = HEADER_BYTES + MAX_PAYLOAD_BYTES - self.contents.len();
            let (head, tail) = packed.split_at(packed.len().min(free_byte_count));
            self.contents.extend_from_slice(head);
            if head.len() == free_byte_count {
                self.write_shard()?;
            }
            packed = tail;
        }
        Ok(())
    }

    pub(crate) fn finish_shards(mut self) -> Result<Vec<Shard>, DataError> {
        if self.contents.len() > HEADER_BYTES {
            self.write_shard()?;
        }
        Ok(self.shards)
    }

    fn describe_contents(&self) -> Shard {
        let token_count = ((self.contents.len() - HEADER_BYTES) / self.token_width) as u64;
        Shard { hash: blake3::hash(&self.contents).into(), token_count }
    }

    fn write_shard(&mut self) -> Result<(), DataError> {
        let shard = self.describe_contents();
        if let Some(directory) = self.directory {
            write_output_file(directory, &shard.get_file_name(), &self.contents)?;
            write_output_file(directory, &get_hash_file_name(&shard.hash), &encode_block_hashes(&self.contents))?;
        }
        self.shards.push(shard);
        self.contents.truncate(HEADER_BYTES);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_token_of_each_width_round_trips() {
        for vocabulary_size in [256, 257, 65_536, 65_537, 200_000] {
            let directory = tempfile::tempdir().unwrap();
            let token_width = get_token_width(vocabulary_size);
            let mut packed = Vec::new();
            pack_tokens(&[7, vocabulary_size as u32 - 1, 0], token_width, &mut packed);
            let mut writer = ShardWriter::new(Some(directory.path()), token_width);
            writer.append_tokens(&packed).unwrap();
            let path = directory.path().join(writer.finish_shards().unwrap()[0].get_file_name());
            let mut tokens = [9; 2];
            unpack_tokens(&std::fs::read(path).unwrap()[HEADER_BYTES + token_width..], token_width, &mut tokens);
            assert_eq!(tokens, [vocabulary_size as u32 - 1, 0]);
        }
    }
}
