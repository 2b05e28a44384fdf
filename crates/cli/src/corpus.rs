//! The corpus options of `prepare`, `local` and `reference`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use shapeshift_data::{
    DataError, Dataset, DatasetManifest, Format, PrepareOptions, Progress, prepare_dataset_with_progress,
};
use shapeshift_protocol::config::RunConfig;

/// The size of the final validation of `local` and `reference`, if the validation split is that large.
const VALIDATION_TOKEN_COUNT: usize = 1 << 16;

#[derive(Clone, clap::Args)]
pub struct CorpusOptions {
    /// Training file or directory: text, JSON Lines or Parquet; plain, gzip or zstd. Repeatable.
    /// [default: a built-in sample]
    #[arg(long, value_name = "PATH", num_args = 1..)]
    corpus: Vec<PathBuf>,
    /// Validation file or directory. Repeatable. [default: blocks held out from the corpus]
    #[arg(long, value_name = "PATH", num_args = 1..)]
    validation_corpus: Vec<PathBuf>,
    /// A Hugging Face tokenizer.json, or its directory. [default: byte tokens]
    #[arg(long, value_name = "PATH")]
    tokenizer: Option<PathBuf>,
    /// The JSON field or Parquet column that holds each document.
    #[arg(long, value_name = "NAME", default_value = "text")]
    text_field: String,
    /// The format of every file: text, jsonl or parquet. [default: from each file's extension]
    #[arg(long)]
    format: Option<Format>,
    /// Keep the blank lines of text files, such as paragraph breaks.
    #[arg(long)]
    keep_blank_lines: bool,
}

impl CorpusOptions {
    fn to_prepare_options(&self) -> PrepareOptions {
        let Self { corpus, validation_corpus, tokenizer, text_field, format, keep_blank_lines } = self.clone();
        PrepareOptions { corpus, validation_corpus, tokenizer, text_field, format, keep_blank_lines }
    }

    fn describe_paths(&self) -> String {
        let options = [("--corpus", &self.corpus), ("--validation-corpus", &self.validation_corpus)];
        let given_options = options.iter().filter(|(_, paths)| !paths.is_empty());
        let descriptions: Vec<_> = given_options.map(|(name, paths)| format!("{name} {paths:?}")).collect();
        if descriptions.is_empty() { "the built-in sample".into() } else { descriptions.join(" with ") }
    }

    /// Returns the options with `tokenizer` as the default of `--tokenizer`.
    pub fn with_default_tokenizer(&self, tokenizer: Option<PathBuf>) -> Self {
        Self { tokenizer: self.tokenizer.clone().or(tokenizer), ..self.clone() }
    }

    /// Returns whether any option was given.
    pub fn is_specified(&self) -> bool {
        self.to_prepare_options() != PrepareOptions::default()
    }

    /// Writes the dataset into `output_directory`, with a progress bar on a terminal.
    pub fn prepare_dataset(&self, output_directory: &Path) -> anyhow::Result<DatasetManifest> {
        let style = ProgressStyle::with_template("Preparing {wide_bar} {bytes}/{total_bytes}, {eta} left")?;
        let progress_bar = ProgressBar::no_length().with_style(style);
        let warning = std::sync::Once::new();
        let report_progress = |progress: Progress| {
            progress_bar.set_length(progress.total_byte_count);
            progress_bar.set_position(progress.read_byte_count);
            if let Some(path) = progress.invalid_utf8_path {
                let print_warning = || eprintln!("warning: {}: invalid UTF-8 was replaced with U+FFFD", path.display());
                warning.call_once(|| progress_bar.suspend(print_warning));
            }
        };
        let result = prepare_dataset_with_progress(&self.to_prepare_options(), output_directory, &report_progress);
        progress_bar.finish_and_clear();
        match result {
            Err(error @ DataError::TooFewTokens { .. }) => Err(error).context(self.describe_paths()),
            result => Ok(result?),
        }
    }

    /// Prepares and opens the dataset, and widens the model's vocabulary to the tokenizer's.
    pub fn prepare_for_run(&self, config: &mut RunConfig, output_directory: &Path) -> anyhow::Result<Dataset> {
        let manifest = self.prepare_dataset(output_directory)?;
        config.model.vocabulary_size = config.model.vocabulary_size.max(manifest.vocabulary_size);
        config.validate()?;
        let (token_count, sequence_length) = (manifest.get_training_token_count(), config.model.sequence_length);
        ensure!(
            token_count > sequence_length as u64,
            "{} has {token_count} training tokens, too few for model.sequence_length = {sequence_length}",
            self.describe_paths()
        );
        Ok(Dataset::open(output_directory)?)
    }
}

/// Returns the largest number of sequences in the final validation.
pub fn get_validation_sequence_count(config: &RunConfig) -> usize {
    VALIDATION_TOKEN_COUNT.div_ceil(config.model.sequence_length)
}
