//! Reads training and validation sequences from a prepared dataset.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;

use crate::error::DataError;
use crate::manifest::{DatasetManifest, Shard, TOKENIZER_FILE_NAME};
use crate::permutation::Permutation;
use crate::shard;
use crate::tokenizer::Tokenizer;

/// Whole sequences, row-major. Each target is the token that follows its input.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sequences {
    /// The input tokens.
    pub inputs: Vec<u32>,
    /// The next token for each input.
    pub targets: Vec<u32>,
}

/// A verified dataset. Tokens stay on disk and are read on demand.
pub struct Dataset {
    training: Split,
    validation: Split,
    tokenizer: Arc<Tokenizer>,
    manifest: Option<DatasetManifest>,
}

impl Dataset {
    /// Opens the dataset in `directory`, and verifies the hash of every file.
    pub fn open(directory: &Path) -> Result<Self, DataError> {
        let manifest = DatasetManifest::read(directory)?;
        manifest.list_files().par_iter().try_for_each(|file| file.verify(directory))?;
        let tokenizer = match &manifest.tokenizer {
            Some(identity) => {
                Tokenizer::load_with_config(&directory.join(TOKENIZER_FILE_NAME), identity.config.clone())?
            }
            None => Tokenizer::for_bytes(),
        };
        let token_width = shard::get_token_width(manifest.vocabulary_size);
        Ok(Self {
            training: Split::from_shards(directory, &manifest.training, token_width),
            validation: Split::from_shards(directory, &manifest.validation, token_width),
            tokenizer: Arc::new(tokenizer),
            manifest: Some(manifest),
        })
    }

    /// Creates an in-memory dataset with the byte tokenizer.
    pub fn from_tokens(training: Vec<u32>, validation: Vec<u32>) -> Self {
        Self {
            training: Split::Memory(training),
            validation: Split::Memory(validation),
            tokenizer: Arc::new(Tokenizer::for_bytes()),
            manifest: None,
        }
    }

    /// Returns the manifest, or `None` for an in-memory dataset.
    pub fn get_manifest(&self) -> Option<&DatasetManifest> {
        self.manifest.as_ref()
    }

    /// Returns the tokenizer that produced the tokens.
    pub fn get_tokenizer(&self) -> Arc<Tokenizer> {
        Arc::clone(&self.tokenizer)
    }

    /// Reads the training sequences with the given indices in the run.
    ///
    /// A sequence depends only on `data_seed`, its index and `sequence_length`. Each pass cuts the corpus into disjoint
    /// sequences at a new offset and visits them in a new order, so no token repeats before the pass ends.
    pub fn read_training_sequences(
        &self,
        data_seed: &[u8; 32],
        sequences: Range<u64>,
        sequence_length: usize,
    ) -> Result<Sequences, DataError> {
        let pass_length = self.training.count_sequences("training", sequence_length)?;
        let stride = sequence_length as u64;
        let starts = sequences.map(|sequence_index| {
            let permutation = Permutation::new(data_seed, sequence_index / pass_length, pass_length);
            permutation.permute_index(sequence_index % pass_length) * stride + permutation.get_offset(stride)
        });
        self.training.read_sequences(starts, sequence_length)
    }

    /// Reads at most `max_sequence_count` disjoint sequences, spread evenly over the validation split.
    pub fn read_validation_sequences(
        &self,
        max_sequence_count: usize,
        sequence_length: usize,
    ) -> Result<Sequences, DataError> {
        let available_count = self.validation.count_sequences("validation", sequence_length)?;
        let sequence_count = available_count.min(max_sequence_count as u64);
        let starts = (0..sequence_count).map(|index| index * available_count / sequence_count * sequence_length as u64);
        self.validation.read_sequences(starts, sequence_length)
    }
}

/// A circular sequence of tokens.
enum Split {
    Memory(Vec<u32>),
    Disk { shards: Vec<(Range<u64>, PathBuf)>, token_width: usize },
}

impl Split {
    fn from_shards(directory: &Path, shards: &[Shard], token_width: usize) -> Self {
        let mut end = 0;
        let shards = shards.iter().map(|shard| {
            end += shard.token_count;
            (end - shard.token_count..end, directory.join(shard.get_file_name()))
        });
        Self::Disk { shards: shards.collect(), token_width }
    }

    fn get_token_count(&self) -> u64 {
        match self {
            Self::Memory(tokens) => tokens.len() as u64,
            Self::Disk { shards, .. } => shards.last().map_or(0, |(range, _)| range.end),
        }
    }

    /// Counts the disjoint sequences. A split shorter than one sequence repeats to fill one.
    fn count_sequences(&self, split: &'static str, sequence_length: usize) -> Result<u64, DataError> {
        let token_count = self.get_token_count();
        if token_count < 2 {
            return Err(DataError::TooFewTokens { split, token_count });
        }
        Ok((token_count - 1).checked_div(sequence_length as u64).ok_or(DataError::ZeroSequenceLength)?.max(1))
    }

    fn read_sequences(
        &self,
        starts: impl Iterator<Item = u64>,
        sequence_length: usize,
    ) -> Result<Sequences, DataError> {
        let mut sequences = Sequences::default();
        let mut window = vec![0; sequence_length + 1];
        for start in starts {
            let mut filled_count = 0;
            while filled_count < window.len() {
                let token_index = (start + filled_count as u64) % self.get_token_count();
                filled_count += self.read_contiguous_tokens(token_index, &mut window[filled_count..])?;
            }
            sequences.inputs.extend_from_slice(&window[..sequence_length]);
            sequences.targets.extend_from_slice(&window[1..]);
        }
        Ok(sequences)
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
            Self::Disk { shards, token_width } => {
                let (range, path) = &shards[shards.partition_point(|(range, _)| range.end <= token_index)];
                let token_count = (range.end - token_index).min(output.len() as u64) as usize;
                shard::read_tokens(path, *token_width, token_index - range.start, &mut output[..token_count])?;
                Ok(token_count)
            }
        }
    }
}
