//! Turns a corpus into token shards.
//!
//! One thread reads, the rayon pool parses and tokenizes, and one thread writes. The queues between them are bounded
//! and keep the corpus order, so memory does not depend on the corpus size and the output not on the thread count.

use std::borrow::Cow;
use std::fs;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread;

use rayon::prelude::*;

use crate::error::{DataError, WithPath};
use crate::manifest::{DatasetManifest, FORMAT_VERSION, HuggingFaceTokenizer, TOKENIZER_FILE_NAME, write_atomically};
use crate::reader::{self, Record, RecordKind};
use crate::sample;
use crate::shard::{self, ShardWriter};
use crate::source::{self, Format};
use crate::tokenizer::{self, Tokenizer};

/// The input bytes that are tokenized in parallel.
const BATCH_BYTES: usize = 8 << 20;
/// The limit on one call of a Hugging Face tokenizer, which needs over 100 bytes of memory for each input byte.
const MAX_ENCODE_BYTES: usize = 64 << 10;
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
    /// The format of every file. `None` infers it from each file's extension.
    pub format: Option<Format>,
    /// Keeps the blank lines of text files, which preserves paragraph breaks. It is off so that a file's tokens do not
    /// depend on its blank lines; turn it on for prose or code in text files. See `journal/data-preparation.md`.
    pub keep_blank_lines: bool,
}

impl Default for PrepareOptions {
    fn default() -> Self {
        Self {
            corpus: Vec::new(),
            validation_corpus: Vec::new(),
            tokenizer: None,
            text_field: "text".to_owned(),
            format: None,
            keep_blank_lines: false,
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

/// Writes the token shards, the tokenizer and finally the manifest into `output_directory`.
pub fn prepare_dataset(options: &PrepareOptions, output_directory: &Path) -> Result<DatasetManifest, DataError> {
    prepare_dataset_with_progress(options, output_directory, &|_| {})
}

/// Like [`prepare_dataset`], and calls `report_progress` after each batch of records.
pub fn prepare_dataset_with_progress(
    options: &PrepareOptions,
    output_directory: &Path,
    report_progress: &(dyn Fn(Progress) + Sync),
) -> Result<DatasetManifest, DataError> {
    let training_files = source::list_files(&options.corpus)?;
    let validation_files = source::list_files(&options.validation_corpus)?;
    check_output_directory(options, output_directory)?;
    let file_sizes =
        training_files.iter().chain(&validation_files).map(|path| Ok(path.metadata().with_path(path)?.len()));
    let total_byte_count = file_sizes.sum::<Result<u64, DataError>>()?;
    let tokenizer = options.tokenizer.as_deref().map_or_else(|| Ok(Tokenizer::for_bytes()), Tokenizer::load)?;
    let token_width = shard::get_token_width(tokenizer.get_vocabulary_size());
    let encoder = Encoder {
        options,
        tokenizer: &tokenizer,
        token_width,
        read_byte_count: AtomicU64::new(0),
        total_byte_count,
        invalid_utf8_path: OnceLock::new(),
        report_progress,
    };

    let mut training = ShardWriter::new(output_directory, token_width);
    let mut validation = ShardWriter::new(output_directory, token_width);
    if validation_files.is_empty() {
        encode_with_holdout(&encoder, &training_files, &mut training, &mut validation)?;
    } else {
        encoder.encode_files(&training_files, &mut |packed| training.append_tokens(packed))?;
        encoder.encode_files(&validation_files, &mut |packed| validation.append_tokens(packed))?;
    }
    let store_tokenizer = |path: &PathBuf| store_tokenizer(path, &tokenizer, output_directory);
    let manifest = DatasetManifest {
        format_version: FORMAT_VERSION,
        vocabulary_size: tokenizer.get_vocabulary_size(),
        tokenizer: options.tokenizer.as_ref().map(store_tokenizer).transpose()?,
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
    manifest.write(output_directory)?;
    Ok(manifest)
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

fn store_tokenizer(
    path: &Path,
    tokenizer: &Tokenizer,
    output_directory: &Path,
) -> Result<HuggingFaceTokenizer, DataError> {
    let path = tokenizer::resolve_tokenizer_path(path);
    let contents = fs::read(&path).with_path(&path)?;
    write_atomically(output_directory, TOKENIZER_FILE_NAME, &contents)?;
    let config = tokenizer.get_config().clone();
    Ok(HuggingFaceTokenizer { hash: blake3::hash(&contents).into(), byte_count: contents.len() as u64, config })
}

fn encode_with_holdout(
    encoder: &Encoder,
    files: &[PathBuf],
    training: &mut ShardWriter,
    validation: &mut ShardWriter,
) -> Result<(), DataError> {
    let block_bytes = VALIDATION_BLOCK_TOKENS * encoder.token_width;
    let period_bytes = block_bytes * VALIDATION_BLOCK_PERIOD;
    let (mut pending, mut has_validation_block) = (Vec::new(), false);
    encoder.encode_files(files, &mut |packed| {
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
    validation.append_tokens(validation_part)
}

/// Receives packed tokens in corpus order.
type TokenSink<'a> = &'a mut (dyn FnMut(&[u8]) -> Result<(), DataError> + Send);

struct Encoder<'a> {
    options: &'a PrepareOptions,
    tokenizer: &'a Tokenizer,
    token_width: usize,
    read_byte_count: AtomicU64,
    total_byte_count: u64,
    invalid_utf8_path: OnceLock<PathBuf>,
    report_progress: &'a (dyn Fn(Progress) + Sync),
}

impl Encoder<'_> {
    /// Tokenizes `files`, or the built-in sample if there are none.
    fn encode_files(&self, files: &[PathBuf], sink: TokenSink) -> Result<(), DataError> {
        thread::scope(|scope| {
            let (record_sender, record_receiver) = sync_channel::<Vec<Record>>(1);
            let (token_sender, token_receiver) = sync_channel::<Vec<Vec<u8>>>(1);
            let reader = scope.spawn(move || self.read_batches(files, |batch| record_sender.send(batch).is_ok()));
            let writer = scope.spawn(move || token_receiver.iter().flatten().try_for_each(|packed| sink(&packed)));
            for batch in record_receiver {
                // Collecting the results before `?` reports the first malformed record, whichever thread found it.
                let results: Vec<_> = batch.par_iter().map(|record| self.encode_record(record)).collect();
                if token_sender.send(results.into_iter().collect::<Result<_, _>>()?).is_err() {
                    break;
                }
                (self.report_progress)(Progress {
                    read_byte_count: self.read_byte_count.load(Ordering::Relaxed),
                    total_byte_count: self.total_byte_count,
                    invalid_utf8_path: self.invalid_utf8_path.get().map(PathBuf::as_path),
                });
            }
            drop(token_sender);
            writer.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))?;
            reader.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
        })
    }

    /// Groups records into batches. `send_batch` returns false once a later stage has failed.
    fn read_batches<'a>(
        &self,
        files: &'a [PathBuf],
        send_batch: impl Fn(Vec<Record<'a>>) -> bool,
    ) -> Result<(), DataError> {
        let (mut batch, mut batch_byte_count) = (Vec::new(), 0);
        let mut add_record = |record: Record<'a>| {
            let path = record.path;
            batch_byte_count += record.bytes.len() + size_of::<Record>();
            batch.push(record);
            if batch_byte_count >= BATCH_BYTES {
                batch_byte_count = 0;
                if !send_batch(mem::take(&mut batch)) {
                    return Err(DataError::from_invalid_file(path, "reading stopped after an earlier error"));
                }
            }
            Ok(())
        };
        if files.is_empty() {
            reader::read_text(Path::new("sample"), sample::generate_sample().as_bytes(), false, &mut add_record)?;
        }
        let result = files
            .iter()
            .try_for_each(|path| reader::read_file(path, self.options, &self.read_byte_count, &mut add_record));
        send_batch(batch);
        result
    }

    /// Returns a record's packed tokens. A document ends with the end-of-sequence token, or else with a newline.
    fn encode_record(&self, record: &Record) -> Result<Vec<u8>, DataError> {
        let (mut text, is_first, is_last) = match record.kind {
            RecordKind::Text { is_first, is_last } => (Cow::Borrowed(record.bytes.as_slice()), is_first, is_last),
            RecordKind::Json => {
                (reader::parse_json_record(record, &self.options.text_field)?.into_bytes().into(), true, true)
            }
        };
        if is_first && is_last && text.trim_ascii().is_empty() {
            return Ok(Vec::new());
        }
        let eos_token = self.tokenizer.get_eos_token().filter(|_| is_last);
        if is_last && eos_token.is_none() && !text.ends_with(b"\n") {
            text.to_mut().push(b'\n');
        }
        if self.tokenizer.is_byte_tokenizer() {
            return Ok(text.into_owned());
        }
        let (mut packed, mut remainder, mut add_special_tokens) = (Vec::new(), &text[..], is_first);
        while !remainder.is_empty() {
            let cut_index = remainder.get(..MAX_ENCODE_BYTES).map_or(remainder.len(), reader::find_cut_index);
            let part = String::from_utf8_lossy(&remainder[..cut_index]);
            if matches!(part, Cow::Owned(_)) {
                self.invalid_utf8_path.get_or_init(|| record.path.to_owned());
            }
            let tokens = self.tokenizer.encode_text(&part, mem::take(&mut add_special_tokens));
            let tokens = tokens.map_err(|error| DataError::from_invalid_record(record.path, record.number, error))?;
            shard::pack_tokens(&tokens, self.token_width, &mut packed);
            remainder = &remainder[cut_index..];
        }
        shard::pack_tokens(eos_token.as_slice(), self.token_width, &mut packed);
        Ok(packed)
    }
}
