//! Turns a corpus into token shards.

use std::fs;
use std::path::{Path, PathBuf};

use crate::encoder::{Encoder, EncoderStatistics};
use crate::error::{DataError, WithPath};
use crate::manifest::{
    CONVERSATION_FORMAT_VERSION, DatasetManifest, FORMAT_VERSION, HuggingFaceTokenizer, TOKENIZER_FILE_NAME,
    write_atomically,
};
use crate::reader::starts_with_conversation;
use crate::selection::select_files;
use crate::shard::{self, ShardWriter};
use crate::source::Format;
use crate::summary::CorpusSummary;
use crate::tokenizer::{Tokenizer, TokenizerConfig};
use crate::tokenizer_files::{read_tokenizer_files, resolve_tokenizer_path};
use crate::version_1::{self, Rules};

const VALIDATION_BLOCK_TOKENS: usize = 4096;
/// The last of every so many blocks is held out.
const VALIDATION_BLOCK_PERIOD: usize = 64;
/// A corpus shorter than one period holds out its last tenth.
const SMALL_CORPUS_VALIDATION_DIVISOR: usize = 10;

/// What to prepare.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrepareOptions {
    /// Training files and directories. Empty selects the built-in sample.
    pub corpus: Vec<PathBuf>,
    /// Validation files and directories. Empty holds out blocks of the training corpus.
    pub validation_corpus: Vec<PathBuf>,
    /// A Hugging Face `tokenizer.json` or its directory. `None` selects byte tokens.
    pub tokenizer: Option<PathBuf>,
    /// The JSON field or Parquet column that holds each document.
    pub text_field: String,
    /// The format of every file. `None` infers it from each file's name and first lines.
    pub format: Option<Format>,
    /// Whether the blank lines of text files, such as paragraph breaks, are kept. `None` keeps them.
    pub keep_blank_lines: Option<bool>,
}

impl Default for PrepareOptions {
    fn default() -> Self {
        Self {
            corpus: Vec::new(),
            validation_corpus: Vec::new(),
            tokenizer: None,
            text_field: "text".to_owned(),
            format: None,
            keep_blank_lines: None,
        }
    }
}

/// The state of a preparation after a batch of records.
#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    /// The file bytes read so far.
    pub read_byte_count: u64,
    /// The size of all corpus files.
    pub total_byte_count: u64,
    /// A file whose invalid UTF-8 was replaced with U+FFFD, which only a Hugging Face tokenizer requires.
    pub invalid_utf8_path: Option<&'a Path>,
}

/// Writes the token shards, the tokenizer and finally the manifest into `output_directory`. A different dataset or a
/// foreign file there is never replaced.
pub fn prepare_dataset(options: &PrepareOptions, output_directory: &Path) -> Result<DatasetManifest, DataError> {
    Ok(prepare_dataset_with_progress(options, output_directory, &|_| {})?.0)
}

/// Like [`prepare_dataset`], and calls `report_progress` after each batch of records.
pub fn prepare_dataset_with_progress(
    options: &PrepareOptions,
    output_directory: &Path,
    report_progress: &(dyn Fn(Progress) + Sync),
) -> Result<(DatasetManifest, CorpusSummary), DataError> {
    check_output_directory(options, output_directory)?;
    let preparation = Preparation::new(options, Rules::Current, read_tokenizer_files, report_progress)?;
    let refuse_file = |name: &str, reason: &str| {
        let reason = format!("{reason}; remove it or choose another output directory");
        DataError::from_invalid_file(&output_directory.join(name), reason)
    };
    if output_directory.join(DatasetManifest::FILE_NAME).exists() {
        let stored = DatasetManifest::read(output_directory)
            .map_err(|_| refuse_file(DatasetManifest::FILE_NAME, "the file exists and is not a dataset manifest"))?;
        let (manifest, summary) = preparation.encode_corpus(None)?;
        if manifest != stored {
            let digest = hex::encode(stored.get_digest());
            let reason = format!("the directory holds the different dataset {digest}, which a run may use");
            return Err(refuse_file(DatasetManifest::FILE_NAME, &reason));
        }
        if manifest.find_missing_files(output_directory).is_empty() {
            return Ok((manifest, summary));
        }
    } else if let Some(definition) = &preparation.tokenizer_definition
        && fs::read(output_directory.join(TOKENIZER_FILE_NAME)).is_ok_and(|stored| stored != definition.as_bytes())
    {
        return Err(refuse_file(TOKENIZER_FILE_NAME, "the file exists and differs from the dataset's tokenizer"));
    }
    let (manifest, summary) = preparation.encode_corpus(Some(output_directory))?;
    if let Some(definition) = &preparation.tokenizer_definition {
        write_atomically(output_directory, TOKENIZER_FILE_NAME, definition.as_bytes())?;
    }
    manifest.write(output_directory)?;
    Ok((manifest, summary))
}

/// Returns whether this release or the first one prepares `manifest` from `options`. Nothing is written.
pub fn is_prepared_from(
    manifest: &DatasetManifest,
    options: &PrepareOptions,
    report_progress: &(dyn Fn(Progress) + Sync),
) -> Result<bool, DataError> {
    let compare_manifest = |preparation: Preparation| Ok(preparation.encode_corpus(None)?.0 == *manifest);
    let result =
        Preparation::new(options, Rules::Current, read_tokenizer_files, report_progress).and_then(compare_manifest);
    if matches!(result, Ok(true)) {
        return result;
    }
    let stored_config = manifest.tokenizer.as_ref().map(|tokenizer| tokenizer.config.clone()).unwrap_or_default();
    let read_tokenizer = |path: &Path| Ok((fs::read_to_string(path).with_path(path)?, stored_config));
    match Preparation::new(options, Rules::Version1, read_tokenizer, report_progress).and_then(compare_manifest) {
        Ok(true) => Ok(true),
        _ => result,
    }
}

struct Preparation<'a> {
    options: &'a PrepareOptions,
    rules: Rules,
    tokenizer: Tokenizer,
    /// The contents of the dataset's `tokenizer.json`.
    tokenizer_definition: Option<String>,
    report_progress: &'a (dyn Fn(Progress) + Sync),
}

impl<'a> Preparation<'a> {
    fn new(
        options: &'a PrepareOptions,
        rules: Rules,
        read_tokenizer: impl FnOnce(&Path) -> Result<(String, TokenizerConfig), DataError>,
        report_progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Result<Self, DataError> {
        let (tokenizer, tokenizer_definition) = match options.tokenizer.as_deref().map(resolve_tokenizer_path) {
            Some(path) => {
                let (definition, config) = read_tokenizer(&path)?;
                (Tokenizer::parse_definition(&path, definition.as_bytes(), config)?, Some(definition))
            }
            None => (Tokenizer::for_bytes(), None),
        };
        Ok(Self { options, rules, tokenizer, tokenizer_definition, report_progress })
    }

    /// Tokenizes both splits, and writes their shards if there is a `shard_directory`.
    fn encode_corpus(&self, shard_directory: Option<&Path>) -> Result<(DatasetManifest, CorpusSummary), DataError> {
        let Self { options, rules, ref tokenizer, report_progress, .. } = *self;
        let mut summary = CorpusSummary::default();
        let files = match rules {
            Rules::Current => select_files(options, &mut summary)?,
            Rules::Version1 => version_1::select_files(options)?,
        };
        let file_sizes =
            files.training.iter().chain(&files.validation).map(|path| Ok(path.metadata().with_path(path)?.len()));
        let total_byte_count = file_sizes.sum::<Result<u64, DataError>>()?;
        let has_conversations = rules == Rules::Current && starts_with_conversation(&files.training, options);
        let (format_version, token_width) = match has_conversations {
            true => (CONVERSATION_FORMAT_VERSION, shard::FLAGGED_TOKEN_WIDTH),
            false => (FORMAT_VERSION, shard::get_token_width(tokenizer.get_vocabulary_size())),
        };
        let statistics = EncoderStatistics::default();
        let encoder = Encoder {
            options,
            rules,
            tokenizer,
            has_conversations,
            token_width,
            total_byte_count,
            statistics,
            report_progress,
        };

        let mut training = ShardWriter::new(shard_directory, token_width);
        let mut validation = ShardWriter::new(shard_directory, token_width);
        if files.validation.is_empty() {
            summary.training_files = encode_with_holdout(&encoder, &files.training, &mut training, &mut validation)?;
        } else {
            summary.training_files =
                encoder.encode_files(&files.training, &mut |packed| training.append_tokens(packed))?;
            summary.validation_files =
                encoder.encode_files(&files.validation, &mut |packed| validation.append_tokens(packed))?;
        }
        summary.document_count = encoder.statistics.document_count.into_inner();
        summary.empty_document_count = encoder.statistics.empty_document_count.into_inner();
        let manifest = DatasetManifest {
            format_version,
            vocabulary_size: tokenizer.get_vocabulary_size(),
            tokenizer: self.tokenizer_definition.as_ref().map(|definition| HuggingFaceTokenizer {
                hash: blake3::hash(definition.as_bytes()).into(),
                byte_count: definition.len() as u64,
                config: tokenizer.get_config().clone(),
            }),
            training: training.finish_shards()?,
            validation: validation.finish_shards()?,
        };
        for (split, token_count) in
            [("training", manifest.get_training_token_count()), ("validation", manifest.get_validation_token_count())]
        {
            if token_count < 2 {
                return Err(DataError::TooFewTokens { split, token_count });
            }
        }
        Ok((manifest, summary))
    }
}

/// Refuses an output directory inside the corpus, where a later run would read the shards as text.
fn check_output_directory(options: &PrepareOptions, output_directory: &Path) -> Result<(), DataError> {
    let absolute_path = std::path::absolute(output_directory).with_path(output_directory)?;
    let existing_path = absolute_path.ancestors().find_map(|path| path.canonicalize().ok()).unwrap_or_default();
    for corpus in options.corpus.iter().chain(&options.validation_corpus) {
        if corpus.canonicalize().is_ok_and(|corpus| existing_path.starts_with(corpus)) {
            let reason = format!("output_directory is inside the corpus {}", corpus.display());
            return Err(DataError::from_invalid_file(output_directory, reason));
        }
    }
    Ok(())
}

fn encode_with_holdout(
    encoder: &Encoder,
    files: &[PathBuf],
    training: &mut ShardWriter,
    validation: &mut ShardWriter,
) -> Result<Vec<(PathBuf, Format)>, DataError> {
    let block_bytes = VALIDATION_BLOCK_TOKENS * encoder.token_width;
    let period_bytes = block_bytes * VALIDATION_BLOCK_PERIOD;
    let (mut pending, mut has_validation_block) = (Vec::new(), false);
    let formats = encoder.encode_files(files, &mut |packed| {
        pending.extend_from_slice(packed);
        for period in pending.chunks_exact(period_bytes) {
            training.append_tokens(&period[..period_bytes - block_bytes])?;
            validation.append_tokens(&period[period_bytes - block_bytes..])?;
            has_validation_block = true;
        }
        pending.drain(..pending.len() / period_bytes * period_bytes);
        Ok(())
    })?;
    let token_count = pending.len() / encoder.token_width;
    let held_out_count = if has_validation_block { 0 } else { token_count / SMALL_CORPUS_VALIDATION_DIVISOR };
    let (training_part, validation_part) = pending.split_at((token_count - held_out_count) * encoder.token_width);
    training.append_tokens(training_part)?;
    validation.append_tokens(validation_part)?;
    Ok(formats)
}
