//! Reads training and validation sequences from a prepared dataset.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use shapeshift_kernels::IGNORED_TARGET;

use crate::conversation;
use crate::error::DataError;
use crate::file_store::DirectoryStore;
use crate::holdout::find_splice_periods;
use crate::manifest::{CONVERSATION_FORMAT_VERSION, DatasetManifest};
use crate::permutation::Permutation;
use crate::prefetch::{Prefetcher, THREAD_COUNT, Window};
use crate::split::Split;
use crate::tokenizer::Tokenizer;
use crate::verified_reader::VerifiedReader;
use crate::version_1::Rules;

/// Whole sequences, row-major. Each target is the token that follows its input.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sequences {
    /// The input tokens.
    pub inputs: Vec<u32>,
    /// The next token for each input, or `IGNORED_TARGET` outside the replies of a conversation.
    pub targets: Vec<u32>,
}

impl Sequences {
    /// Returns whether the loss includes any target.
    pub fn has_targets(&self) -> bool {
        self.targets.iter().any(|target| *target != IGNORED_TARGET)
    }
}

/// A dataset whose tokens are read on demand, and verified each time.
#[derive(Clone)]
pub struct Dataset {
    training: Arc<Split>,
    validation: Arc<Split>,
    tokenizer: Arc<Tokenizer>,
    manifest: Option<Arc<DatasetManifest>>,
    digest: Option<[u8; 32]>,
    prefetcher: Option<Arc<Prefetcher>>,
    document_separator: Option<u32>,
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
            Some((file, identity)) => Tokenizer::parse_definition(
                file.name.as_ref(),
                &reader.read_file(&file)?,
                identity.config.clone(),
                Rules::Current,
            )?,
            None => Tokenizer::for_bytes(),
        };
        let [training, validation] = [&manifest.training, &manifest.validation]
            .map(|shards| Arc::new(Split::from_shards(shards, manifest.get_token_width(), reader.clone())));
        Ok(Self {
            training,
            validation,
            tokenizer: Arc::new(tokenizer),
            digest: Some(manifest.get_digest()),
            manifest: Some(manifest),
            prefetcher: None,
            document_separator: None,
        })
    }

    fn has_released_conversations(&self) -> bool {
        self.get_manifest().is_some_and(|manifest| manifest.format_version == CONVERSATION_FORMAT_VERSION)
    }

    /// Makes reads parallel, and enables [`Self::prefetch_training_sequences`].
    pub fn set_prefetcher(&mut self, prefetcher: Option<Arc<Prefetcher>>) {
        self.prefetcher = prefetcher;
    }

    /// Puts the run's `model.document_separator` between conversations, which store none unless their template writes it.
    pub fn set_document_separator(&mut self, token: Option<u32>) {
        self.document_separator = token;
    }

    /// Replaces the tokenizer with an equal one, so that several datasets hold one copy in memory.
    pub fn share_tokenizer(&mut self, tokenizer: Arc<Tokenizer>) {
        self.tokenizer = tokenizer;
    }

    /// Creates an in-memory dataset with the byte tokenizer.
    pub fn from_tokens(training: Vec<u32>, validation: Vec<u32>) -> Self {
        Self {
            training: Arc::new(Split::Memory(training)),
            validation: Arc::new(Split::Memory(validation)),
            tokenizer: Arc::new(Tokenizer::for_bytes()),
            manifest: None,
            digest: None,
            prefetcher: None,
            document_separator: None,
        }
    }

    /// Returns the manifest, or `None` for an in-memory dataset.
    pub fn get_manifest(&self) -> Option<&DatasetManifest> {
        self.manifest.as_deref()
    }

    /// Returns the digest of the manifest, or `None` for an in-memory dataset.
    pub fn get_digest(&self) -> Option<[u8; 32]> {
        self.digest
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
        let windows = self.locate_training_windows(data_seed, sequences.clone(), sequence_length)?;
        if !self.prefetch_windows(&windows) {
            // A miss means that the plan has given this replica a new share, whose microbatches are consecutive.
            let following = sequences.end..sequences.end + THREAD_COUNT as u64;
            self.prefetch_training_sequences(data_seed, following, sequence_length);
        }
        self.read_sequences(&windows, sequence_length)
    }

    /// Starts the reads of a later [`Self::read_training_sequences`], if the dataset has a prefetcher.
    pub fn prefetch_training_sequences(&self, data_seed: &[u8; 32], sequences: Range<u64>, sequence_length: usize) {
        if self.prefetcher.is_some() {
            self.prefetch_windows(
                &self.locate_training_windows(data_seed, sequences, sequence_length).unwrap_or_default(),
            );
        }
    }

    fn locate_training_windows(
        &self,
        data_seed: &[u8; 32],
        sequences: Range<u64>,
        sequence_length: usize,
    ) -> Result<Vec<Window>, DataError> {
        let pass_length = self.training.count_sequences("training", sequence_length)?;
        let stride = sequence_length as u64;
        let locate_sequence = |sequence_index: u64| {
            let permutation = Permutation::new(data_seed, sequence_index / pass_length, pass_length);
            let window_index = permutation.permute_index(sequence_index % pass_length);
            let start = window_index * stride + permutation.get_offset(stride);
            // The split is circular, so the first window of a pass follows the last one.
            let previous_distance = match (pass_length, window_index) {
                (1, _) => 0,
                (_, 0) => self.training.get_token_count() - (pass_length - 1) * stride,
                _ => stride,
            };
            self.create_window(&self.training, start, previous_distance, sequence_length)
        };
        Ok(sequences.map(locate_sequence).collect())
    }

    fn has_conversations(&self) -> bool {
        self.get_manifest().is_some_and(DatasetManifest::has_conversations)
    }

    /// `previous_distance` is the distance from the start of the adjacent sequence's window, or 0 if there is none.
    fn create_window(&self, split: &Arc<Split>, start: u64, previous_distance: u64, sequence_length: usize) -> Window {
        let distance = if self.has_conversations() { previous_distance } else { 0 };
        let start = start.checked_sub(distance).unwrap_or_else(|| start + split.get_token_count() - distance);
        let token_count = if self.has_conversations() { 2 * sequence_length } else { sequence_length + 1 };
        Window { split: split.clone(), start, token_count: distance as usize + token_count }
    }

    /// Reads at most `max_sequence_count` disjoint sequences, spread evenly over the validation split. If none of them
    /// has a target, the result is the split's first sequence that has one.
    pub fn read_validation_sequences(
        &self,
        max_sequence_count: usize,
        sequence_length: usize,
    ) -> Result<Sequences, DataError> {
        let available_count = self.validation.count_sequences("validation", sequence_length)?;
        let sequence_count = available_count.min(max_sequence_count as u64);
        let stride = sequence_length as u64;
        let get_start = |index: u64| index * available_count / sequence_count * stride;
        let create_window = |index| {
            let is_adjacent = index > 0 && get_start(index - 1) + stride == get_start(index);
            self.create_window(
                &self.validation,
                get_start(index),
                if is_adjacent { stride } else { 0 },
                sequence_length,
            )
        };
        let windows = Vec::from_iter((0..sequence_count).map(create_window));
        self.prefetch_windows(&windows);
        let sequences = self.read_sequences(&windows, sequence_length)?;
        if windows.is_empty() || sequences.has_targets() {
            return Ok(sequences);
        }
        for index in 0..=available_count {
            let window = self.create_window(&self.validation, index * stride, 0, sequence_length);
            let sequence = self.read_sequences(&[window], sequence_length)?;
            if sequence.has_targets() {
                return Ok(sequence);
            }
        }
        Ok(sequences)
    }

    /// Returns whether all `windows` were cached.
    fn prefetch_windows(&self, windows: &[Window]) -> bool {
        let Some(prefetcher) = &self.prefetcher else { return false };
        windows.iter().filter(|window| prefetcher.prefetch_window(Window::clone(window))).count() == windows.len()
    }

    /// The holdout of release 0.3.0 cut conversations, and its manifest shows that only in the token counts.
    fn find_splice_period(&self, split: &Arc<Split>) -> Option<u64> {
        let [training, validation] =
            find_splice_periods(self.training.get_token_count(), self.validation.get_token_count())
                .filter(|_| self.has_released_conversations())?;
        Some(if Arc::ptr_eq(split, &self.training) { training } else { validation })
    }

    fn read_sequences(&self, windows: &[Window], sequence_length: usize) -> Result<Sequences, DataError> {
        let mut sequences = Sequences::default();
        for window in windows {
            let mut tokens =
                self.prefetcher.as_ref().map_or_else(|| window.read_tokens(), |it| it.read_window(window))?;
            if let Some(period) = self.find_splice_period(&window.split) {
                let follows_splice =
                    |index: u64| ((window.start + index) % window.split.get_token_count()).is_multiple_of(period);
                conversation::exclude_spliced_tokens(&mut tokens, follows_splice);
            }
            if self.has_conversations() {
                conversation::append_sequence(&tokens, sequence_length, self.document_separator, &mut sequences);
            } else {
                sequences.inputs.extend_from_slice(&tokens[..sequence_length]);
                sequences.targets.extend_from_slice(&tokens[1..]);
            }
        }
        Ok(sequences)
    }
}
