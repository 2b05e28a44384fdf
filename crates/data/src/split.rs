//! The tokens of the training or the validation split.

use std::sync::Arc;

use crate::error::DataError;
use crate::manifest::Shard;
use crate::shard;
use crate::verified_reader::VerifiedReader;

/// A circular sequence of tokens.
pub(crate) enum Split {
    Memory(Vec<u32>),
    /// Each shard follows the index of its first token.
    Files {
        shards: Vec<(u64, Shard)>,
        token_width: usize,
        reader: Arc<VerifiedReader>,
    },
}

impl Split {
    pub fn from_shards(shards: &[Shard], token_width: usize, reader: Arc<VerifiedReader>) -> Self {
        let mut end = 0;
        let shards = shards.iter().map(|shard| {
            end += shard.token_count;
            (end - shard.token_count, shard.clone())
        });
        Self::Files { shards: shards.collect(), token_width, reader }
    }

    pub fn get_token_count(&self) -> u64 {
        match self {
            Self::Memory(tokens) => tokens.len() as u64,
            Self::Files { shards, .. } => shards.last().map_or(0, |(start, shard)| start + shard.token_count),
        }
    }

    /// Counts the disjoint sequences. A split shorter than one sequence repeats to fill one.
    pub fn count_sequences(&self, split: &'static str, sequence_length: usize) -> Result<u64, DataError> {
        let token_count = self.get_token_count();
        if token_count < 2 {
            return Err(DataError::TooFewTokens { split, token_count });
        }
        Ok((token_count - 1).checked_div(sequence_length as u64).ok_or(DataError::ZeroSequenceLength)?.max(1))
    }

    /// Reads `token_count` consecutive tokens.
    pub fn read_tokens(&self, start: u64, token_count: usize) -> Result<Vec<u32>, DataError> {
        let (mut tokens, mut filled_count) = (vec![0; token_count], 0);
        while filled_count < token_count {
            let token_index = (start + filled_count as u64) % self.get_token_count();
            filled_count += self.read_contiguous_tokens(token_index, &mut tokens[filled_count..])?;
        }
        Ok(tokens)
    }

    /// Reads from `token_index` until `output` is full or the shard ends, and returns the token count.
    fn read_contiguous_tokens(&self, token_index: u64, output: &mut [u32]) -> Result<usize, DataError> {
        match self {
            Self::Memory(tokens) => {
                let available = &tokens[token_index as usize..];
                let token_count = available.len().min(output.len());
                output[..token_count].copy_from_slice(&available[..token_count]);
                Ok(token_count)
            }
            Self::Files { shards, token_width, reader } => {
                let (first_index, shard) = &shards[shards.partition_point(|(start, _)| *start <= token_index) - 1];
                let offset = token_index - first_index;
                let token_count = (shard.token_count - offset).min(output.len() as u64) as usize;
                let start = shard::get_byte_offset(offset, *token_width);
                let range = start..start + (token_count * token_width) as u64;
                shard::unpack_tokens(&reader.read_range(&shard.get_file(*token_width), range)?, *token_width, output);
                Ok(token_count)
            }
        }
    }
}
