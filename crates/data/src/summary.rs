//! The record of what a preparation read and skipped.

use std::collections::BTreeMap;
use std::path::PathBuf;

use crate::source::Format;

/// What a preparation read and skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CorpusSummary {
    /// The training files with their detected formats. Empty for the built-in sample.
    pub training_files: Vec<(PathBuf, Format)>,
    /// The validation files with their detected formats.
    pub validation_files: Vec<(PathBuf, Format)>,
    /// The files and directories that were left out of a split.
    pub skipped_paths: BTreeMap<PathBuf, SkipReason>,
    /// The number of documents that were tokenized.
    pub document_count: u64,
    /// The number of documents that were null, empty or only whitespace.
    pub empty_document_count: u64,
    /// Whether both corpora name the same files, so that the validation split is trained on.
    pub has_identical_splits: bool,
    /// Whether the dataset has conversations, but neither its tokenizer nor its template has a token that can end a reply.
    pub has_endless_replies: bool,
}

/// Why a path was left out of a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SkipReason {
    /// The name starts with a dot.
    Hidden,
    /// Another program's metadata, such as `_SUCCESS`.
    Metadata,
    /// The corpus has already listed the file, possibly under another name.
    Duplicate,
    /// A file of the training corpus is in the validation split.
    UsedForValidation,
    /// A file of the validation corpus is in the training split.
    UsedForTraining,
}
