//! Reads training and validation sequences from a prepared dataset.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;

use crate::error::DataError;
use crate::file_store::DirectoryStore;
use crate::manifest::DatasetManifest;
use crate::permutation::Permutation;
use crate::prefetch::{Prefetcher, THREAD_COUNT, Window};
use crate::split::Split;
use crate::tokenizer::Tokenizer;
use crate::verified_reader::VerifiedReader;

const PREFETCHED_STEP_COUNT: u64 = 2;

/// Whole sequences, row-major. Each target is the token that follows its input.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sequences {
    /// The input tokens.
    pub inputs: Vec<u32>,
    /// The next token for each input.
    pub targets: Vec<u32>,
}

/// A dataset whose tokens are read on demand, and verified each time.
pub struct Dataset {
    training: Arc<Split>,
    validation: Arc<Split>,
    tokenizer: Arc<Tokenizer>,
    manifest: Option<Arc<DatasetManifest>>,
    prefetcher: Option<Prefetcher>,
}

impl Dataset {
    /// Opens the dataset in `directory`, and verifies the hash of every file.
    pub fn open(directory: &Path) -> Result<Self, DataError> {
        let manifest = DatasetManifest::read(directory)?;
        manifest.list_files().par_iter().try_for_each(|file| file.verify(directory))?;
        let store = Arc::new(DirectoryStore { path: directory.into(), is_writable: false });
        Self::from_reader(Arc::new(manifest), &Arc::new(VerifiedReader::new(vec![store], Box::new(Vec::new))))
    }

    /// Creates a dataset whose files come from `reader`. Only the tokenizer is read at once.
    pub fn from_reader(manifest: Arc<DatasetManifest>, reader: &Arc<VerifiedReader>) -> Result<Self, DataError> {
        let tokenizer = match manifest.get_tokenizer_file().zip(manifest.tokenizer.as_ref()) {
            Some((file, identity)) => {
                Tokenizer::parse_definition(file.name.as_ref(), &reader.read_file(&file)?, identity.config.clone())?
            }
            None => Tokenizer::for_bytes(),
        };
        let [training, validation] = [&manifest.training, &manifest.validation]
            .map(|shards| Arc::new(Split::from_shards(shards, manifest.vocabulary_size, reader.clone())));
        Ok(Self { training, validation, tokenizer: Arc::new(tokenizer), manifest: Some(manifest), prefetcher: None })
    }

    /// Makes each read of training sequences start those of the same microbatch in the next steps.
    pub fn enable_prefetching(&mut self, sequences_per_step: u64, sequence_length: usize) {
        self.prefetcher = Prefetcher::start(sequences_per_step, sequence_length);
    }

    /// Creates an in-memory dataset with the byte tokenizer.
    pub fn from_tokens(training: Vec<u32>, validation: Vec<u32>) -> Self {
        Self {
            training: Arc::new(Split::Memory(training)),
            validation: Arc::new(Split::Memory(validation)),
            tokenizer: Arc::new(Tokenizer::for_bytes()),
            manifest: None,
            prefetcher: None,
        }
    }

    /// Returns the manifest, or `None` for an in-memory dataset.
    pub fn get_manifest(&self) -> Option<&DatasetManifest> {
        self.manifest.as_deref()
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
        let locate_sequence = |sequence_index: u64| {
            let permutation = Permutation::new(data_seed, sequence_index / pass_length, pass_length);
            let start =
                permutation.permute_index(sequence_index % pass_length) * stride + permutation.get_offset(stride);
            Window { split: self.training.clone(), start, token_count: sequence_length + 1 }
        };
        let windows = Vec::from_iter(sequences.clone().map(locate_sequence));
        if let Some(prefetcher) = &self.prefetcher {
            // A miss means that the plan has given this replica a new share, whose microbatches are consecutive.
            let following_count = if self.prefetch_windows(&windows) { 0 } else { THREAD_COUNT as u64 };
            let later_steps = (1..=PREFETCHED_STEP_COUNT)
                .flat_map(|count| sequences.clone().map(move |index| index + count * prefetcher.sequences_per_step));
            for index in (sequences.end..sequences.end + following_count).chain(later_steps) {
                prefetcher.prefetch_window(locate_sequence(index));
            }
        }
        self.read_sequences(&windows)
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
        let create_window = |start| Window { split: self.validation.clone(), start, token_count: sequence_length + 1 };
        let windows = Vec::from_iter(starts.map(create_window));
        self.prefetch_windows(&windows);
        self.read_sequences(&windows)
    }

    /// Returns whether all `windows` were cached.
    fn prefetch_windows(&self, windows: &[Window]) -> bool {
        let Some(prefetcher) = &self.prefetcher else { return false };
        windows.iter().filter(|window| prefetcher.prefetch_window(Window::clone(window))).count() == windows.len()
    }

    fn read_sequences(&self, windows: &[Window]) -> Result<Sequences, DataError> {
        let mut sequences = Sequences::default();
        for window in windows {
            let tokens = self.prefetcher.as_ref().map_or_else(|| window.read_tokens(), |it| it.read_window(window))?;
            sequences.inputs.extend_from_slice(&tokens[..tokens.len() - 1]);
            sequences.targets.extend_from_slice(&tokens[1..]);
        }
        Ok(sequences)
    }
}
