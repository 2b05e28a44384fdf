//! The corpus options of `prepare`, `local` and `reference`.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use shapeshift_data::{
    CorpusSummary, DataError, Dataset, DatasetManifest, Format, PrepareOptions, Progress, SkipReason, Tokenizer,
    is_prepared_from, prepare_dataset_with_progress,
};
use shapeshift_protocol::config::RunConfig;
use shapeshift_protocol::ledger::serving::ServingConfig;

use crate::run_config::RunOptions;

/// The size of the final validation of `local` and `reference`, if the validation split is that large.
const VALIDATION_TOKEN_COUNT: usize = 1 << 16;
/// More passes over the dataset get a warning.
const MAX_USEFUL_PASS_COUNT: f64 = 4.0;
/// The number of paths that one line of the summary names.
const MAX_LISTED_PATH_COUNT: usize = 5;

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
    /// A Jinja template for conversations. [default: that of --tokenizer]
    #[arg(long, value_name = "FILE", requires = "tokenizer", value_parser = read_chat_template)]
    chat_template: Option<String>,
    /// The JSON field or Parquet column that holds each document.
    #[arg(long, value_name = "NAME", default_value = "text")]
    text_field: String,
    /// The format of every file: text, jsonl or parquet. [default: from each file's name and first lines]
    #[arg(long)]
    format: Option<Format>,
    /// Keep the blank lines of text files, such as paragraph breaks. This is the default.
    #[arg(long)]
    keep_blank_lines: bool,
    /// Remove the blank lines of text files.
    #[arg(long, conflicts_with = "keep_blank_lines")]
    drop_blank_lines: bool,
}

/// Parses the value of `--chat-template`.
pub fn read_chat_template(path: &str) -> anyhow::Result<String> {
    let limit = ServingConfig::MAX_CHAT_TEMPLATE_BYTES;
    // UTF-16 has a byte-order mark and at most two bytes for each byte of UTF-8, so a truncated file exceeds `limit`.
    let template = shapeshift_data::read_text(std::fs::File::open(path)?.take(2 * limit as u64 + 4))?;
    ensure!(template.len() <= limit, "the template exceeds {limit} bytes");
    Ok(template)
}

impl CorpusOptions {
    fn to_prepare_options(&self) -> PrepareOptions {
        let Self {
            corpus,
            validation_corpus,
            tokenizer,
            chat_template,
            text_field,
            format,
            keep_blank_lines,
            drop_blank_lines,
        } = self.clone();
        let keep_blank_lines = (keep_blank_lines || drop_blank_lines).then_some(keep_blank_lines);
        PrepareOptions { corpus, validation_corpus, tokenizer, chat_template, text_field, format, keep_blank_lines }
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

    /// Writes the dataset into `output_directory`, and prints what was read and skipped.
    pub fn prepare_dataset(&self, output_directory: &Path) -> anyhow::Result<DatasetManifest> {
        let (manifest, summary) = self.read_corpus(|options, report_progress| {
            prepare_dataset_with_progress(options, output_directory, report_progress)
        })?;
        print_summary(&summary);
        Ok(manifest)
    }

    /// Returns whether the dataset in `directory` was prepared with these options.
    pub fn matches_dataset(&self, directory: &Path) -> anyhow::Result<bool> {
        self.read_corpus(|options, report_progress| is_prepared_from(directory, options, report_progress))
    }

    /// Runs `operation` with a progress bar on a terminal.
    fn read_corpus<T>(
        &self,
        operation: impl FnOnce(&PrepareOptions, &(dyn Fn(Progress) + Sync)) -> Result<T, DataError>,
    ) -> anyhow::Result<T> {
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
        let result = operation(&self.to_prepare_options(), &report_progress);
        progress_bar.finish_and_clear();
        match result {
            Err(error @ DataError::TooFewTokens { .. }) => Err(error).context(self.describe_paths()),
            result => Ok(result?),
        }
    }

    /// Prepares and opens the dataset, and fits the model's vocabulary and document separator to the tokenizer.
    pub fn prepare_for_run(
        &self,
        run: &RunOptions,
        config: &mut RunConfig,
        output_directory: &Path,
    ) -> anyhow::Result<Dataset> {
        shapeshift_node::create_private_directory(output_directory)?;
        let manifest = self.prepare_dataset(output_directory)?;
        fit_config_to_dataset(config, &manifest, &self.describe_paths())?;
        if self.corpus.is_empty() && !config.imported_digests.is_empty() && config.training.steps > 0 {
            eprintln!("warning: without --corpus, the imported model is fine-tuned on the built-in sample");
        }
        let mut dataset = Dataset::open(output_directory)?;
        run.resolve_document_separator(config, &dataset.get_tokenizer())?;
        dataset.set_document_separator(config.model.document_separator);
        warn_of_split_conversations(config, &manifest, output_directory);
        Ok(dataset)
    }
}

/// Warns if the dataset in `directory` has conversations whose messages `model.document_separator` hides from each other.
pub fn warn_of_split_conversations(config: &RunConfig, manifest: &DatasetManifest, directory: &Path) {
    if let Some(separator) = config.model.document_separator.filter(|_| manifest.has_conversations())
        && Tokenizer::load_from_dataset(directory, manifest).is_ok_and(|it| it.splits_conversations(separator))
    {
        eprintln!(
            "warning: the chat template writes model.document_separator = {separator} between messages, so a reply is \
             trained without the messages before that token; use another --chat-template"
        );
    }
}

/// Widens the model's vocabulary to the dataset's. That of an imported model is fixed by its embedding.
/// Fails unless the dataset has a whole sequence.
pub fn fit_config_to_dataset(
    config: &mut RunConfig,
    manifest: &DatasetManifest,
    dataset_name: &str,
) -> anyhow::Result<()> {
    let (model_size, tokenizer_size) = (config.model.vocabulary_size, manifest.vocabulary_size);
    ensure!(
        config.imported_digests.is_empty() || tokenizer_size <= model_size,
        "the tokenizer has {tokenizer_size} tokens, but the imported model's vocab_size is {model_size}"
    );
    config.model.vocabulary_size = model_size.max(tokenizer_size);
    config.validate()?;
    let (token_count, sequence_length) = (manifest.get_training_token_count(), config.model.sequence_length);
    ensure!(
        token_count > sequence_length as u64,
        "{dataset_name} has {token_count} training tokens, too few for model.sequence_length = {sequence_length}"
    );
    Ok(())
}

/// Prints how often the run reads its dataset, and warns of repetition and of embedding rows that no token uses.
pub fn print_dataset_use(config: &RunConfig, manifest: &DatasetManifest) {
    let token_count = config.training.steps.saturating_mul(config.training.batch_tokens as u64);
    let dataset_token_count = manifest.get_training_token_count();
    let pass_count = token_count as f64 / dataset_token_count as f64;
    println!(
        "The run trains on {token_count} tokens: {pass_count:.2} passes over the dataset's {dataset_token_count}."
    );
    if pass_count > MAX_USEFUL_PASS_COUNT {
        eprintln!(
            "warning: with more than {MAX_USEFUL_PASS_COUNT} passes, a model tends to memorize its data; use a larger \
             dataset, or lower training.steps or training.batch_tokens"
        );
    }
    let (model_size, tokenizer_size) = (config.model.vocabulary_size, manifest.vocabulary_size);
    if model_size > tokenizer_size && config.imported_digests.is_empty() {
        eprintln!(
            "warning: model.vocabulary_size is {model_size}, but the tokenizer has {tokenizer_size} tokens, so {} rows \
             of the embedding and the head are unused",
            model_size - tokenizer_size
        );
    }
}

/// Prints to standard error, so that standard output can be JSON.
fn print_summary(summary: &CorpusSummary) {
    let mut groups: BTreeMap<String, Vec<&Path>> = BTreeMap::new();
    for (split, files) in [("training", &summary.training_files), ("validation", &summary.validation_files)] {
        for (path, format) in files {
            let format = match format {
                Format::Text => "text",
                Format::JsonLines => "JSON Lines",
                Format::Parquet => "Parquet",
            };
            groups.entry(format!("Read for {split} as {format}")).or_default().push(path);
        }
    }
    if groups.is_empty() {
        return;
    }
    for (path, reason) in &summary.skipped_paths {
        let heading = match reason {
            SkipReason::Hidden => "Skipped as hidden",
            SkipReason::Metadata => "Skipped as metadata",
            SkipReason::Duplicate => "Skipped as a duplicate",
            SkipReason::UsedForValidation => "Skipped in --corpus as validation data",
            SkipReason::UsedForTraining => "Skipped in --validation-corpus as training data",
        };
        groups.entry(heading.to_owned()).or_default().push(path);
    }
    for (heading, paths) in groups {
        let names: Vec<_> = paths.iter().take(MAX_LISTED_PATH_COUNT).map(|path| format!("{path:?}")).collect();
        let omitted_count = paths.len() - names.len();
        let remainder = if omitted_count > 0 { format!(" and {omitted_count} more") } else { String::new() };
        eprintln!("{heading}: {}{remainder}", names.join(", "));
    }
    eprintln!("Documents: {} read, {} skipped as null or empty", summary.document_count, summary.empty_document_count);
    if summary.has_endless_replies {
        eprintln!(
            "warning: the tokenizer has no eos_token, and the chat template ends a reply with no special token, so \
             answers will not stop; name an eos_token in tokenizer_config.json"
        );
    }
    if summary.has_identical_splits {
        eprintln!("warning: --validation-corpus names the same files as --corpus, so it is also trained on");
    }
}

/// Returns the largest number of sequences in the final validation.
pub fn get_validation_sequence_count(config: &RunConfig) -> usize {
    VALIDATION_TOKEN_COUNT.div_ceil(config.model.sequence_length)
}
