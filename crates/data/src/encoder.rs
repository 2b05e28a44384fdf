//! Turns corpus files into packed tokens.
//!
//! One thread reads, the rayon pool parses and tokenizes, and one thread writes. The queues between them are bounded
//! and keep the corpus order, so memory does not depend on the corpus size and the output not on the thread count.

use std::borrow::Cow;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread;

use rayon::prelude::*;
use serde_json::value::RawValue;

use crate::conversation::encode_conversation;
use crate::error::DataError;
use crate::json_record::{Document, parse_json_record};
use crate::prepare::{PrepareOptions, Progress};
use crate::reader::{self, Record, RecordKind};
use crate::source::Format;
use crate::tokenizer::Tokenizer;
use crate::tools::ToolDefinitions;
use crate::version_1::Rules;
use crate::{sample, shard};

/// The input bytes that are tokenized in parallel.
const BATCH_BYTES: usize = 8 << 20;
/// The limit on one call of a Hugging Face tokenizer, which needs over 100 bytes of memory for each input byte.
const MAX_ENCODE_BYTES: usize = 64 << 10;

/// Receives the packed tokens of each record, in corpus order.
type TokenSink<'a> = &'a mut (dyn FnMut(&[u8]) -> Result<(), DataError> + Send);

pub(crate) struct Encoder<'a> {
    pub(crate) options: &'a PrepareOptions,
    pub(crate) rules: Rules,
    pub(crate) tokenizer: &'a Tokenizer,
    pub(crate) has_conversations: bool,
    pub(crate) token_width: usize,
    pub(crate) total_byte_count: u64,
    pub(crate) statistics: EncoderStatistics,
    pub(crate) report_progress: &'a (dyn Fn(Progress) + Sync),
}

#[derive(Default)]
pub(crate) struct EncoderStatistics {
    read_byte_count: AtomicU64,
    invalid_utf8_path: OnceLock<PathBuf>,
    pub(crate) document_count: AtomicU64,
    pub(crate) empty_document_count: AtomicU64,
}

impl Encoder<'_> {
    /// Tokenizes `files`, or the built-in sample if there are none. Returns each file with its format.
    pub(crate) fn encode_files(&self, files: &[PathBuf], sink: TokenSink) -> Result<Vec<(PathBuf, Format)>, DataError> {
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
                    read_byte_count: self.statistics.read_byte_count.load(Ordering::Relaxed),
                    total_byte_count: self.total_byte_count,
                    invalid_utf8_path: self.statistics.invalid_utf8_path.get().map(PathBuf::as_path),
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
    ) -> Result<Vec<(PathBuf, Format)>, DataError> {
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
            reader::read_text(
                Path::new("sample"),
                sample::generate_sample().as_bytes(),
                false,
                self.rules,
                &mut add_record,
            )?;
        }
        let read_byte_count = &self.statistics.read_byte_count;
        let read_file = |path: &'a PathBuf| {
            Ok((path.clone(), reader::read_file(path, self.options, self.rules, read_byte_count, &mut add_record)?))
        };
        let result = files.iter().map(read_file).collect();
        send_batch(batch);
        result
    }

    fn check_record_kind(&self, record: &Record, is_conversation: bool) -> Result<(), DataError> {
        if is_conversation == self.has_conversations {
            return Ok(());
        }
        let reason =
            "the corpus has both text and messages; prepare them separately, and mix them with `propose dataset`";
        Err(DataError::from_invalid_record(record.path, record.number, reason))
    }

    /// Returns a conversation's packed tokens. One without a reply counts as empty.
    fn encode_messages(
        &self,
        record: &Record,
        messages: &[Box<RawValue>],
        tools: Option<&ToolDefinitions>,
    ) -> Result<Vec<u8>, DataError> {
        self.check_record_kind(record, true)?;
        let tokens = encode_conversation(self.tokenizer, messages, tools, self.rules)
            .map_err(|reason| DataError::from_invalid_record(record.path, record.number, reason))?;
        let EncoderStatistics { document_count, empty_document_count, .. } = &self.statistics;
        if tokens.is_empty() { empty_document_count } else { document_count }.fetch_add(1, Ordering::Relaxed);
        let mut packed = Vec::new();
        shard::pack_tokens(&tokens, self.token_width, &mut packed);
        Ok(packed)
    }

    /// Returns a record's packed tokens. A document ends with the end-of-sequence token, or else with a newline.
    fn encode_record(&self, record: &Record) -> Result<Vec<u8>, DataError> {
        let (mut text, mut previous_character, is_last) = match record.kind {
            RecordKind::Text { previous_character, is_last } => {
                (Cow::Borrowed(record.bytes.as_slice()), previous_character, is_last)
            }
            RecordKind::Json => match parse_json_record(record, &self.options.text_field, self.rules)? {
                Document::Text(text) => (text.into_bytes().into(), None, true),
                Document::Conversation { messages, tools } => {
                    return self.encode_messages(record, &messages, tools.as_ref());
                }
            },
        };
        if previous_character.is_none() && is_last && text.trim_ascii().is_empty() {
            self.statistics.empty_document_count.fetch_add(1, Ordering::Relaxed);
            return Ok(Vec::new());
        }
        self.check_record_kind(record, false)?;
        self.statistics.document_count.fetch_add(is_last.into(), Ordering::Relaxed);
        let eos_token = self.tokenizer.get_eos_token().filter(|_| is_last);
        if is_last && eos_token.is_none() && !text.ends_with(b"\n") {
            text.to_mut().push(b'\n');
        }
        if self.tokenizer.is_byte_tokenizer() {
            return Ok(text.into_owned());
        }
        let [prefix, suffix] = self.tokenizer.get_enclosing_tokens();
        let (mut tokens, mut remainder) = (Vec::new(), &text[..]);
        while !remainder.is_empty() {
            let find_cut_index = |text| reader::find_cut_index(text, self.rules);
            let cut_index = remainder.get(..MAX_ENCODE_BYTES).map_or(remainder.len(), find_cut_index);
            let part = String::from_utf8_lossy(&remainder[..cut_index]);
            if matches!(part, Cow::Owned(_)) {
                self.statistics.invalid_utf8_path.get_or_init(|| record.path.to_owned());
            }
            let result = match (self.rules, previous_character) {
                (Rules::Current | Rules::Version5 | Rules::Version3, None) => {
                    self.tokenizer.encode_text(&part, false).map(|body| [&prefix[..], &body].concat())
                }
                (Rules::Current | Rules::Version5, Some(character)) => {
                    self.tokenizer.encode_after_cut(character, &part)
                }
                (Rules::Version3, Some(_)) => self.tokenizer.encode_continuation(&part),
                (Rules::Version1, _) => self.tokenizer.encode_text(&part, previous_character.is_none()),
            };
            tokens.extend(result.map_err(|error| DataError::from_invalid_record(record.path, record.number, error))?);
            previous_character = part.chars().next_back();
            remainder = &remainder[cut_index..];
        }
        let suffix = if is_last && self.rules != Rules::Version1 { &suffix[..] } else { &[] };
        tokens.extend(suffix);
        tokens.extend(eos_token.filter(|token| !suffix.contains(token)));
        let mut packed = Vec::new();
        shard::pack_tokens(&tokens, self.token_width, &mut packed);
        Ok(packed)
    }
}
