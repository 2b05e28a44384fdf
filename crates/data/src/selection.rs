//! Finds the files of the training and validation corpora.

use std::collections::BTreeSet;
use std::path::PathBuf;

use shapeshift_platform::files::read_path_id;
use walkdir::{DirEntry, WalkDir};

use crate::error::{DataError, WithPath};
use crate::prepare::PrepareOptions;
use crate::summary::{CorpusSummary, SkipReason};
use crate::version_1::Rules;

/// The name prefixes of the metadata that Spark, Hadoop, Delta Lake, macOS and Python write beside data.
const METADATA_PREFIXES: [&str; 10] = [
    "_SUCCESS",
    "_metadata",
    "_common_metadata",
    "_started_",
    "_committed_",
    "_temporary",
    "_spark_metadata",
    "_delta_log",
    "__MACOSX",
    "__pycache__",
];

/// The files of each split, in reading order.
pub(crate) struct CorpusFiles {
    pub(crate) training: Vec<PathBuf>,
    pub(crate) validation: Vec<PathBuf>,
}

/// Lists both splits, and records the skipped paths in `summary`. A file in both corpora is used only for validation,
/// unless that would leave nothing to train on.
pub(crate) fn select_files(
    options: &PrepareOptions,
    rules: Rules,
    summary: &mut CorpusSummary,
) -> Result<CorpusFiles, DataError> {
    let mut is_included = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        let is_metadata = METADATA_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
        let reason =
            name.starts_with('.').then_some(SkipReason::Hidden).or(is_metadata.then_some(SkipReason::Metadata));
        summary.skipped_paths.extend(reason.map(|reason| (entry.path().to_owned(), reason)));
        reason.is_none()
    };
    let mut training = list_files(&options.corpus, &mut is_included)?;
    let mut validation = list_files(&options.validation_corpus, &mut is_included)?;
    if rules >= Rules::Version5 {
        training = select_distinct_files(training, summary)?;
        validation = select_distinct_files(validation, summary)?;
    }
    let (shared, training_only) = partition_files(&training, &validation);
    if !training_only.is_empty() {
        summary.skipped_paths.extend(shared.into_iter().map(|path| (path, SkipReason::UsedForValidation)));
        return Ok(CorpusFiles { training: training_only, validation });
    }
    let (shared, validation_only) = partition_files(&validation, &training);
    if !validation_only.is_empty() {
        summary.skipped_paths.extend(shared.into_iter().map(|path| (path, SkipReason::UsedForTraining)));
        return Ok(CorpusFiles { training, validation: validation_only });
    }
    summary.has_identical_splits = !shared.is_empty();
    Ok(CorpusFiles { training, validation })
}

/// Keeps the first name of each file, because a second copy would put held-out tokens into the training split. Refuses
/// pipes and devices, because a file is opened several times.
fn select_distinct_files(files: Vec<PathBuf>, summary: &mut CorpusSummary) -> Result<Vec<PathBuf>, DataError> {
    let (mut inodes, mut distinct_files) = (BTreeSet::new(), Vec::new());
    for path in files {
        let metadata = path.metadata().with_path(&path)?;
        if !metadata.is_file() {
            let reason = "found a pipe, socket or device, expected a regular file; write the corpus to a file first";
            return Err(DataError::from_invalid_file(&path, reason));
        }
        if inodes.insert(read_path_id(&path).with_path(&path)?) {
            distinct_files.push(path);
        } else {
            summary.skipped_paths.insert(path, SkipReason::Duplicate);
        }
    }
    Ok(distinct_files)
}

/// Divides `files` into those that are also among `other_files`, under any name, and the rest.
fn partition_files(files: &[PathBuf], other_files: &[PathBuf]) -> (Vec<PathBuf>, Vec<PathBuf>) {
    let get_inode = |path: &PathBuf| read_path_id(path).ok();
    let other_inodes: BTreeSet<_> = other_files.iter().filter_map(get_inode).collect();
    files.iter().cloned().partition(|path| get_inode(path).is_some_and(|inode| other_inodes.contains(&inode)))
}

/// Expands directories recursively, in name order, through the entries that satisfy `is_included`.
pub(crate) fn list_files(
    paths: &[PathBuf],
    mut is_included: impl FnMut(&DirEntry) -> bool,
) -> Result<Vec<PathBuf>, DataError> {
    let mut files = Vec::new();
    for path in paths {
        let previous_count = files.len();
        path.metadata().with_path(path)?;
        let walker = WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter();
        for entry in walker.filter_entry(|entry| entry.depth() == 0 || is_included(entry)) {
            let entry = entry.map_err(|error| DataError::from_invalid_file(path, error))?;
            if !entry.file_type().is_dir() {
                files.push(entry.into_path());
            }
        }
        if files.len() == previous_count {
            return Err(DataError::from_invalid_file(path, "the directory holds no corpus files"));
        }
    }
    Ok(files)
}
