//! Splits corpus files into records of bounded size, which can be parsed and tokenized in parallel.

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use regex::bytes::Regex;

use crate::conversation::MESSAGES_FIELD;
use crate::error::{DataError, WithPath};
use crate::json_record::{Document, parse_json_record, parse_lenient_object};
use crate::parquet_reader::read_parquet;
use crate::prepare::PrepareOptions;
use crate::source::{self, Format};
use crate::version_1::{self, Rules};

/// The size at which a text file is cut into records.
const TEXT_RECORD_BYTES: usize = 32 << 10;
/// The limit on one line of JSON Lines.
const MAX_JSON_LINE_BYTES: usize = 64 << 20;

/// A unit of tokenization work.
pub(crate) struct Record<'a> {
    pub(crate) path: &'a Path,
    /// The 1-based line or row at which the record starts.
    pub(crate) number: u64,
    pub(crate) kind: RecordKind,
    pub(crate) bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
pub(crate) enum RecordKind {
    /// A part of a document. The first part has no `previous_character`.
    Text { previous_character: Option<char>, is_last: bool },
    /// A JSON object that holds a whole document.
    Json,
}

/// Receives the records of a file, in order.
pub(crate) type RecordSink<'a, 'b> = &'b mut dyn FnMut(Record<'a>) -> Result<(), DataError>;

/// Reads every record of the file at `path`, and returns its format.
pub(crate) fn read_file<'a>(
    path: &'a Path,
    options: &PrepareOptions,
    rules: Rules,
    read_byte_count: &AtomicU64,
    sink: RecordSink<'a, '_>,
) -> Result<Format, DataError> {
    let open_stream = || source::open_decompressed(path, read_byte_count).with_path(path);
    let declared_format = options.format.or_else(|| match rules {
        Rules::Current | Rules::Version5 | Rules::Version3 => source::infer_record_format(path),
        Rules::Version1 => Some(version_1::infer_format(path)),
    });
    if declared_format == Some(Format::Parquet) {
        let mut file = File::open(path).with_path(path)?;
        let mut magic_number = [0; 4];
        if file.read_exact(&mut magic_number).is_ok() && &magic_number == b"PAR1" {
            read_byte_count.fetch_add(file.metadata().with_path(path)?.len(), Ordering::Relaxed);
        } else {
            // Parquet needs random access, so a compressed file is expanded first.
            file = tempfile::tempfile().with_path(&std::env::temp_dir())?;
            io::copy(&mut open_stream()?, &mut file).with_path(path)?;
        }
        return read_parquet(path, file, &options.text_field, rules, sink).map(|()| Format::Parquet);
    }
    let (mut reader, mut first_lines) = (source::decode_text(open_stream()?), Vec::new());
    let format = match declared_format {
        Some(format) => format,
        None => detect_format(path, &mut reader, &options.text_field, rules, &mut first_lines).with_path(path)?,
    };
    let reader = first_lines.as_slice().chain(reader);
    if format == Format::JsonLines {
        read_json_lines(path, reader, sink)?;
    } else {
        read_text(path, reader, options.keep_blank_lines.unwrap_or(rules != Rules::Version1), rules, sink)?;
    }
    Ok(format)
}

/// Recognizes JSON Lines by a first line that is an object with `text_field`, or by two lines that are objects. In a
/// `.jl` file an opening brace suffices, because Julia source never starts with one. The bytes that are consumed are
/// appended to `first_lines`.
fn detect_format(
    path: &Path,
    reader: impl BufRead,
    text_field: &str,
    rules: Rules,
    first_lines: &mut Vec<u8>,
) -> io::Result<Format> {
    let (mut reader, mut object_count) = (reader.take(MAX_JSON_LINE_BYTES as u64), 0);
    loop {
        let line_start = first_lines.len();
        if reader.read_until(b'\n', first_lines)? == 0 {
            return Ok(Format::Text);
        }
        let lines = first_lines[line_start..].split(|&byte| byte == b'\r');
        for line in lines.filter(|line| !line.trim_ascii().is_empty()) {
            if line.trim_ascii_start().starts_with(b"{")
                && source::get_format_extension(path).is_some_and(|extension| extension == "jl")
            {
                return Ok(Format::JsonLines);
            }
            let fields =
                if rules == Rules::Current { parse_lenient_object(line) } else { serde_json::from_slice(line).ok() };
            let Some(fields) = fields else { return Ok(Format::Text) };
            object_count += 1;
            if fields.contains_key(text_field)
                || fields.get(MESSAGES_FIELD).is_some_and(|value| value.is_array())
                || object_count == 2
            {
                return Ok(Format::JsonLines);
            }
        }
    }
}

/// Reads lines that end in LF, CRLF or CR.
struct LineReader<R> {
    reader: R,
    follows_carriage_return: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum LineEnd {
    Newline,
    LengthLimit,
    EndOfFile,
}

impl<R: BufRead> LineReader<R> {
    fn new(reader: R) -> Self {
        Self { reader, follows_carriage_return: false }
    }

    /// Appends at most `limit` bytes of the current line to `output`, without the line ending.
    fn read_line(&mut self, output: &mut Vec<u8>, mut limit: usize) -> io::Result<LineEnd> {
        if mem::take(&mut self.follows_carriage_return) && self.reader.fill_buf()?.first() == Some(&b'\n') {
            self.reader.consume(1);
        }
        while limit > 0 {
            let buffer = self.reader.fill_buf()?;
            let buffer = &buffer[..buffer.len().min(limit)];
            if buffer.is_empty() {
                return Ok(LineEnd::EndOfFile);
            }
            if let Some(index) = memchr::memchr2(b'\n', b'\r', buffer) {
                output.extend_from_slice(&buffer[..index]);
                self.follows_carriage_return = buffer[index] == b'\r';
                self.reader.consume(index + 1);
                return Ok(LineEnd::Newline);
            }
            output.extend_from_slice(buffer);
            let byte_count = buffer.len();
            self.reader.consume(byte_count);
            limit -= byte_count;
        }
        Ok(LineEnd::LengthLimit)
    }
}

/// Normalizes line endings, and cuts the result into records. The cuts depend only on the normalized text,
/// so that every spelling of a file gives the same tokens.
pub(crate) fn read_text<'a>(
    path: &'a Path,
    reader: impl BufRead,
    keep_blank_lines: bool,
    rules: Rules,
    sink: RecordSink<'a, '_>,
) -> Result<(), DataError> {
    let mut lines = LineReader::new(reader);
    let (mut text, mut line_end) = (Vec::new(), LineEnd::Newline);
    let (mut line_number, mut record_line_number, mut previous_character) = (1, 1, None);
    while line_end != LineEnd::EndOfFile {
        let (line_start, is_continuation) = (text.len(), line_end == LineEnd::LengthLimit);
        line_end = lines.read_line(&mut text, TEXT_RECORD_BYTES).with_path(path)?;
        let line = &text[line_start..];
        if memchr::memchr(0, line).is_some() {
            let reason =
                "found a NUL byte, expected text, JSON Lines (.jsonl) or Parquet (.parquet), plain, gzip or zstd";
            return Err(DataError::from_invalid_record(path, line_number, reason));
        }
        if line_end != LineEnd::LengthLimit {
            line_number += 1;
            let is_kept_blank = keep_blank_lines && line_end == LineEnd::Newline;
            if is_continuation || is_kept_blank || !line.trim_ascii().is_empty() {
                text.push(b'\n');
            } else {
                text.truncate(line_start);
            }
        }
        while text.len() > TEXT_RECORD_BYTES {
            let remainder = text.split_off(find_cut_index(&text[..=TEXT_RECORD_BYTES], rules));
            let kind = RecordKind::Text { previous_character, is_last: false };
            previous_character = decode_last_character(&text);
            let number = mem::replace(&mut record_line_number, line_number);
            sink(Record { path, number, kind, bytes: mem::replace(&mut text, remainder) })?;
        }
    }
    if text.is_empty() {
        return Ok(());
    }
    sink(Record {
        path,
        number: record_line_number,
        kind: RecordKind::Text { previous_character, is_last: true },
        bytes: text,
    })
}

/// Returns `None` only if `text` is empty.
pub(crate) fn decode_last_character(text: &[u8]) -> Option<char> {
    String::from_utf8_lossy(&text[text.len().saturating_sub(char::MAX_LEN_UTF8)..]).chars().next_back()
}

/// Returns an index in `1..text.len()` that no token is likely to span: before the last space between two words, after
/// the last single line break, after the last letter that precedes whitespace or punctuation, before the last run of
/// whitespace, or else before the last character.
pub(crate) fn find_cut_index(text: &[u8], rules: Rules) -> usize {
    static WORD_END: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\p{L}([<\s\p{P}--'])").expect("the pattern is valid"));
    let indices = || (1..text.len()).rev();
    let is_word_byte = |byte: u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
    // A run of whitespace may continue with a character outside ASCII, such as U+3000. A part that starts with
    // punctuation is encoded as if it followed a letter.
    let is_isolated = |index: usize| {
        let after = text[index + 1..text.len().min(index + 1 + char::MAX_LEN_UTF8)].utf8_chunks().next();
        let after = after.map_or("", |chunk| chunk.valid());
        !decode_last_character(&text[..index]).is_some_and(char::is_whitespace)
            && after.starts_with(|character: char| !character.is_whitespace())
            && !starts_with_punctuation(after)
    };
    let find_separator = |separator: u8, is_valid_before: &dyn Fn(u8) -> bool| {
        (1..text.len() - 1).rev().find(|&index| {
            text[index] == separator
                && is_valid_before(text[index - 1])
                && is_word_byte(text[index + 1])
                && (rules < Rules::Version5 || is_isolated(index))
        })
    };
    let find_word_end = || {
        let word_ends = Vec::from_iter(WORD_END.captures_iter(text).filter_map(|found| Some(found.get(1)?.start())));
        word_ends.iter().rfind(|index| !ends_inside_brackets(&text[..**index])).or(word_ends.last()).copied()
    };
    find_separator(b' ', &is_word_byte)
        .or_else(|| find_separator(b'\n', &|byte| !byte.is_ascii_whitespace()).map(|index| index + 1))
        .filter(|_| rules != Rules::Version1)
        .or_else(|| (rules >= Rules::Version5).then(find_word_end)?)
        .or_else(|| {
            indices().find(|&index| text[index].is_ascii_whitespace() && !text[index - 1].is_ascii_whitespace())
        })
        .or_else(|| indices().find(|&index| text[index] & 0xc0 != 0x80))
        .unwrap_or(text.len() - 1)
}

/// Returns whether `text` may end inside an added token such as `<extra_id_0>` or `[INST]`.
fn ends_inside_brackets(text: &[u8]) -> bool {
    const MAX_ADDED_TOKEN_BYTES: usize = 64;
    let last_bracket = text.iter().rev().take(MAX_ADDED_TOKEN_BYTES).find(|byte| b"<>[]".contains(byte));
    matches!(last_bracket, Some(b'<' | b'['))
}

pub(crate) fn starts_with_punctuation(text: &str) -> bool {
    static PUNCTUATION: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"^[<\p{P}]").expect("the pattern is valid"));
    PUNCTUATION.is_match(text.as_bytes())
}

fn read_json_lines<'a>(path: &'a Path, reader: impl BufRead, sink: RecordSink<'a, '_>) -> Result<(), DataError> {
    let mut lines = LineReader::new(reader);
    for number in 1.. {
        let mut bytes = Vec::new();
        let line_end = lines.read_line(&mut bytes, MAX_JSON_LINE_BYTES).with_path(path)?;
        if line_end == LineEnd::LengthLimit {
            let reason = format!("the line exceeds the limit of {MAX_JSON_LINE_BYTES} bytes");
            return Err(DataError::from_invalid_record(path, number, reason));
        }
        if !bytes.trim_ascii().is_empty() {
            sink(Record { path, number, kind: RecordKind::Json, bytes })?;
        }
        if line_end == LineEnd::EndOfFile {
            break;
        }
    }
    Ok(())
}

/// Returns whether the first record in `files` is a conversation. The encoder reports any error.
pub(crate) fn starts_with_conversation(files: &[PathBuf], options: &PrepareOptions, rules: Rules) -> bool {
    let inspect_file = |path: &PathBuf| {
        let mut is_conversation = None;
        let _ = read_file(path, options, rules, &AtomicU64::new(0), &mut |record| {
            let document =
                matches!(record.kind, RecordKind::Json).then(|| parse_json_record(&record, &options.text_field, rules));
            is_conversation = Some(matches!(document, Some(Ok(Document::Conversation { .. }))));
            Err(DataError::from_invalid_file(path, "reading stopped after the first record"))
        });
        is_conversation
    };
    files.iter().find_map(inspect_file).unwrap_or(false)
}

pub(crate) fn describe_missing_field(text_field: &str, names: &[&str]) -> String {
    format!("text_field {text_field:?} is missing; the fields are {names:?}")
}

pub(crate) fn describe_wrong_type(text_field: &str, value: &dyn ToString) -> String {
    format!("text_field {text_field:?} is {:.40}, expected a string", value.to_string())
}
