//! Turns a corpus into token shards.

use std::fs;
use std::path::{Path, PathBuf};

use crate::encoder::{Encoder, EncoderStatistics};
use crate::error::{DataError, WithPath};
use crate::holdout::{encode_with_block_holdout, encode_with_record_holdout};
use crate::manifest::{
    CONVERSATION_FORMAT_VERSION, DISJOINT_TARGETS_FORMAT_VERSION, DatasetManifest, FORMAT_VERSION,
    HuggingFaceTokenizer, TOKENIZER_FILE_NAME, write_output_file,
};
use crate::reader::starts_with_conversation;
use crate::selection::select_files;
use crate::shard::{self, ShardWriter};
use crate::source::Format;
use crate::summary::CorpusSummary;
use crate::template_environment::{RenderOptions, uses_time};
use crate::template_time::{
    TemplateTime, get_current_time, read_recorded_time, read_template_time, write_template_time,
};
use crate::tokenizer::Tokenizer;
use crate::tokenizer_files::{TokenizerFiles, read_tokenizer_files, resolve_tokenizer_path};
use crate::version_1::{self, Rules};

/// What to prepare.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrepareOptions {
    /// Training files and directories. Empty selects the built-in sample.
    pub corpus: Vec<PathBuf>,
    /// Validation files and directories. Empty holds out blocks of the training corpus.
    pub validation_corpus: Vec<PathBuf>,
    /// A Hugging Face `tokenizer.json` or its directory. `None`, or a dataset of byte tokens, selects byte tokens.
    pub tokenizer: Option<PathBuf>,
    /// Replaces the chat template of `tokenizer`, which must be a Hugging Face one.
    pub chat_template: Option<String>,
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
            chat_template: None,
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
    let refuse_file = |name: &str, reason: &str| {
        let reason = format!("{reason}; remove it or choose another output directory");
        DataError::from_invalid_file(&output_directory.join(name), reason)
    };
    if !output_directory.join(DatasetManifest::FILE_NAME).exists() {
        // A dataset that has lost only its manifest must get the same tokens again.
        let template_time = read_recorded_time(output_directory)?.unwrap_or_else(get_current_time);
        let create_preparation = |rules| Preparation::new(options, rules, template_time, None, report_progress);
        let preparation = match find_preparation_of_files(output_directory, options, create_preparation) {
            Some(preparation) => preparation,
            None => create_preparation(Rules::Current)?,
        };
        if let Some(definition) = &preparation.tokenizer_definition
            && fs::read(output_directory.join(TOKENIZER_FILE_NAME)).is_ok_and(|stored| stored != definition.as_bytes())
        {
            return Err(refuse_file(TOKENIZER_FILE_NAME, "the file exists and differs from the dataset's tokenizer"));
        }
        let (manifest, summary) = preparation.write_files(output_directory)?;
        write_output_file(output_directory, DatasetManifest::FILE_NAME, &manifest.to_json())?;
        return Ok((manifest, summary));
    }
    let stored = DatasetManifest::read(output_directory)
        .map_err(|_| refuse_file(DatasetManifest::FILE_NAME, "the file exists and is not a dataset manifest"))?;
    if let Some((preparation, summary)) = find_preparation(output_directory, &stored, options, report_progress)?
        && (stored.find_missing_files(output_directory).is_empty()
            || preparation.write_files(output_directory)?.0 == stored)
    {
        return Ok((stored, summary));
    }
    let digest = hex::encode(stored.get_digest());
    let reason = format!("the directory holds the different dataset {digest}, which a run may use");
    Err(refuse_file(DatasetManifest::FILE_NAME, &reason))
}

/// Returns whether this release or an earlier one prepares the dataset in `directory` from `options`. Nothing is written.
pub fn is_prepared_from(
    directory: &Path,
    options: &PrepareOptions,
    report_progress: &(dyn Fn(Progress) + Sync),
) -> Result<bool, DataError> {
    Ok(find_preparation(directory, &DatasetManifest::read(directory)?, options, report_progress)?.is_some())
}

/// Returns the preparation that gives `manifest`. If there is none, an error under the current rules is returned.
fn find_preparation<'a>(
    directory: &Path,
    manifest: &DatasetManifest,
    options: &'a PrepareOptions,
    report_progress: &'a (dyn Fn(Progress) + Sync),
) -> Result<Option<(Preparation<'a>, CorpusSummary)>, DataError> {
    let template_time = read_template_time(directory)?;
    let try_rules = |rules| {
        let preparation = Preparation::new(options, rules, template_time, Some(manifest), report_progress)?;
        let (prepared, summary) = preparation.encode_corpus(None)?;
        Ok((prepared == *manifest).then_some((preparation, summary)))
    };
    match try_rules(Rules::Current) {
        Ok(Some(found)) => Ok(Some(found)),
        result => {
            let found = [Rules::Version5, Rules::Version3, Rules::Version1]
                .into_iter()
                .find_map(|rules| try_rules(rules).ok()?);
            found.map_or(result, |found| Ok(Some(found)))
        }
    }
}

/// Returns the preparation under the newest rules whose files are all in `directory`, which has no manifest.
fn find_preparation_of_files<'a>(
    directory: &Path,
    options: &PrepareOptions,
    create_preparation: impl Fn(Rules) -> Result<Preparation<'a>, DataError>,
) -> Option<Preparation<'a>> {
    // An interrupted preparation must not cost a pass over the corpus for each of the rules.
    if !shard::has_last_shard(directory) {
        return None;
    }
    let has_all_files = |preparation: &Preparation| {
        let has_definition = |definition: &String| {
            fs::read(directory.join(TOKENIZER_FILE_NAME)).is_ok_and(|stored| stored == definition.as_bytes())
        };
        preparation.tokenizer_definition.as_ref().is_none_or(has_definition)
            && (preparation.encode_corpus(None))
                .is_ok_and(|(manifest, _)| manifest.iterate_files().all(|file| directory.join(file.name).exists()))
    };
    // Under the first rules, only the manifest had a tokenizer's settings.
    let first_rules = options.tokenizer.is_none().then_some(Rules::Version1);
    let rules = [Rules::Current, Rules::Version5, Rules::Version3].into_iter().chain(first_rules);
    rules.filter_map(|rules| create_preparation(rules).ok()).find(has_all_files)
}

/// Whether `path` is the directory of a dataset of byte tokens, without a `tokenizer.json` that it could refer to instead.
fn is_byte_dataset(path: &Path) -> bool {
    !resolve_tokenizer_path(path).exists() && DatasetManifest::read(path).is_ok_and(|it| it.tokenizer.is_none())
}

struct Preparation<'a> {
    options: &'a PrepareOptions,
    rules: Rules,
    tokenizer: Tokenizer,
    /// The contents of the dataset's `tokenizer.json`.
    tokenizer_definition: Option<String>,
    template_time: TemplateTime,
    uses_released_format: bool,
    report_progress: &'a (dyn Fn(Progress) + Sync),
}

impl<'a> Preparation<'a> {
    /// `stored_manifest` determines the format version. It also has the tokenizer's settings under [`Rules::Version1`], and
    /// under [`Rules::Version3`] if `options.tokenizer` is that dataset's own copy.
    fn new(
        options: &'a PrepareOptions,
        rules: Rules,
        template_time: TemplateTime,
        stored_manifest: Option<&DatasetManifest>,
        report_progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Result<Self, DataError> {
        let (tokenizer, tokenizer_definition) = match options.tokenizer.as_ref().filter(|path| !is_byte_dataset(path)) {
            Some(path) => {
                let path = resolve_tokenizer_path(path);
                let is_stored_copy = || {
                    let manifest = path.parent().and_then(|parent| DatasetManifest::read(parent).ok());
                    manifest.is_some() && manifest.as_ref() == stored_manifest
                };
                let files = if rules == Rules::Version1 || (rules == Rules::Version3 && is_stored_copy()) {
                    let stored = stored_manifest.and_then(|manifest| manifest.tokenizer.as_ref());
                    let config = stored.map(|tokenizer| tokenizer.config.clone()).unwrap_or_default();
                    TokenizerFiles::from_definition(fs::read_to_string(&path).with_path(&path)?, config)
                } else {
                    read_tokenizer_files(&path, rules)?
                };
                // The releases ignored missing tokens and unknown classes, and their datasets must still be recognized.
                if stored_manifest.is_none() && rules == Rules::Current {
                    files.check_settings(&path)?;
                }
                let TokenizerFiles { definition, mut config, .. } = files;
                config.chat_template = options.chat_template.clone().or(config.chat_template);
                (Tokenizer::parse_definition(&path, definition.as_bytes(), config, rules)?, Some(definition))
            }
            None if options.chat_template.is_some() => {
                return Err(DataError::ChatTemplate("a dataset of byte tokens cannot record a template".into()));
            }
            None => (Tokenizer::for_bytes(), None),
        };
        let tokenizer = tokenizer.with_render_options(RenderOptions { rules, time: Some(template_time) });
        Ok(Self {
            options,
            rules,
            tokenizer,
            tokenizer_definition,
            template_time,
            uses_released_format: stored_manifest
                .is_some_and(|manifest| manifest.format_version == CONVERSATION_FORMAT_VERSION),
            report_progress,
        })
    }

    /// Writes every file of the dataset except the manifest.
    fn write_files(&self, directory: &Path) -> Result<(DatasetManifest, CorpusSummary), DataError> {
        let (manifest, summary) = self.encode_corpus(Some(directory))?;
        if let Some(definition) = &self.tokenizer_definition {
            write_output_file(directory, TOKENIZER_FILE_NAME, definition.as_bytes())?;
        }
        if manifest.has_conversations() && self.tokenizer.get_config().chat_template.as_deref().is_some_and(uses_time) {
            write_template_time(directory, self.template_time)?;
        }
        Ok((manifest, summary))
    }

    /// Tokenizes both splits, and writes their shards if there is a `shard_directory`.
    fn encode_corpus(&self, shard_directory: Option<&Path>) -> Result<(DatasetManifest, CorpusSummary), DataError> {
        let Self { options, rules, ref tokenizer, report_progress, .. } = *self;
        let mut summary = CorpusSummary::default();
        let files = match rules {
            Rules::Current | Rules::Version5 | Rules::Version3 => select_files(options, rules, &mut summary)?,
            Rules::Version1 => version_1::select_files(options)?,
        };
        let file_sizes =
            files.training.iter().chain(&files.validation).map(|path| Ok(path.metadata().with_path(path)?.len()));
        let total_byte_count = file_sizes.sum::<Result<u64, DataError>>()?;
        let has_conversations = rules != Rules::Version1 && starts_with_conversation(&files.training, options, rules);
        let (format_version, token_width) = match has_conversations {
            true if rules >= Rules::Version5 && !self.uses_released_format => {
                (DISJOINT_TARGETS_FORMAT_VERSION, shard::FLAGGED_TOKEN_WIDTH)
            }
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
            let holds_out_records = has_conversations && rules >= Rules::Version5;
            let encode_with_holdout =
                if holds_out_records { encode_with_record_holdout } else { encode_with_block_holdout };
            summary.training_files = encode_with_holdout(&encoder, &files.training, &mut training, &mut validation)?;
        } else {
            summary.training_files =
                encoder.encode_files(&files.training, &mut |packed| training.append_tokens(packed))?;
            summary.validation_files =
                encoder.encode_files(&files.validation, &mut |packed| validation.append_tokens(packed))?;
        }
        summary.has_endless_replies = has_conversations && !tokenizer.can_end_reply();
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
