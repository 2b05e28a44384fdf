//! Splits corpus files into records of bounded size, which can be parsed and tokenized in parallel.

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::mem;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::Type;

use crate::error::{DataError, WithPath};
use crate::prepare::PrepareOptions;
use crate::source::{self, Format};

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
    /// A part of a document.
    Text { is_first: bool, is_last: bool },
    /// A JSON object that holds a whole document.
    Json,
}

/// Receives the records of a file, in order.
pub(crate) type RecordSink<'a, 'b> = &'b mut dyn FnMut(Record<'a>) -> Result<(), DataError>;

/// Reads every record of the file at `path`.
pub(crate) fn read_file<'a>(
    path: &'a Path,
    options: &PrepareOptions,
    read_byte_count: &AtomicU64,
    sink: RecordSink<'a, '_>,
) -> Result<(), DataError> {
    let open_stream = || source::open_decompressed(path, read_byte_count).with_path(path);
    match options.format.unwrap_or_else(|| source::infer_format(path)) {
        Format::Text => read_text(path, source::decode_text(open_stream()?), options.keep_blank_lines, sink),
        Format::JsonLines => read_json_lines(path, source::decode_text(open_stream()?), sink),
        Format::Parquet => {
            let mut file = File::open(path).with_path(path)?;
            let mut magic_number = [0; 4];
            if file.read_exact(&mut magic_number).is_ok() && &magic_number == b"PAR1" {
                read_byte_count.fetch_add(file.metadata().with_path(path)?.len(), Ordering::Relaxed);
            } else {
                // Parquet needs random access, so a compressed file is expanded first.
                file = tempfile::tempfile().with_path(&std::env::temp_dir())?;
                io::copy(&mut open_stream()?, &mut file).with_path(path)?;
            }
            read_parquet(path, file, &options.text_field, sink)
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

/// Normalizes line endings, drops blank lines, and cuts the result into records. The cuts depend only on the normalized
/// text, so that every spelling of a file gives the same tokens.
pub(crate) fn read_text<'a>(
    path: &'a Path,
    reader: impl BufRead,
    keep_blank_lines: bool,
    sink: RecordSink<'a, '_>,
) -> Result<(), DataError> {
    let mut lines = LineReader::new(reader);
    let (mut text, mut line_end) = (Vec::new(), LineEnd::Newline);
    let (mut line_number, mut record_line_number, mut is_first) = (1, 1, true);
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
            let remainder = text.split_off(find_cut_index(&text[..=TEXT_RECORD_BYTES]));
            let kind = RecordKind::Text { is_first: mem::take(&mut is_first), is_last: false };
            let number = mem::replace(&mut record_line_number, line_number);
            sink(Record { path, number, kind, bytes: mem::replace(&mut text, remainder) })?;
        }
    }
    if text.is_empty() {
        return Ok(());
    }
    sink(Record { path, number: record_line_number, kind: RecordKind::Text { is_first, is_last: true }, bytes: text })
}

/// Returns an index in `1..text.len()`: before the last run of whitespace, or else before the last character.
pub(crate) fn find_cut_index(text: &[u8]) -> usize {
    let indices = || (1..text.len()).rev();
    indices()
        .find(|&index| text[index].is_ascii_whitespace() && !text[index - 1].is_ascii_whitespace())
        .or_else(|| indices().find(|&index| text[index] & 0xc0 != 0x80))
        .unwrap_or(text.len() - 1)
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

fn read_parquet<'a>(path: &'a Path, file: File, text_field: &str, sink: RecordSink<'a, '_>) -> Result<(), DataError> {
    let describe_error = |error| DataError::from_invalid_file(path, error);
    let reader = SerializedFileReader::new(file).map_err(describe_error)?;
    let schema = reader.metadata().file_metadata().schema();
    let Some(column) = schema.get_fields().iter().find(|column| column.name() == text_field) else {
        let names: Vec<&str> = schema.get_fields().iter().map(|column| column.name()).collect();
        return Err(DataError::from_invalid_file(path, describe_missing_field(text_field, &names)));
    };
    let projection = Type::group_type_builder(schema.name()).with_fields(vec![column.clone()]).build();
    let rows = reader.get_row_iter(Some(projection.map_err(describe_error)?)).map_err(describe_error)?;
    for (number, row) in (1..).zip(rows.with_batch_size(64)) {
        let row = row.map_err(|error| DataError::from_invalid_record(path, number, error))?;
        let bytes = match row.into_columns().pop().map_or(Field::Null, |(_, value)| value) {
            Field::Str(text) => text.into_bytes(),
            Field::Bytes(bytes) => bytes.data().to_vec(),
            value => return Err(DataError::from_invalid_record(path, number, describe_wrong_type(text_field, &value))),
        };
        sink(Record { path, number, kind: RecordKind::Text { is_first: true, is_last: true }, bytes })?;
    }
    Ok(())
}

/// Extracts the document from one line of JSON Lines.
pub(crate) fn parse_json_record(record: &Record, text_field: &str) -> Result<String, DataError> {
    let reason = match serde_json::from_slice(&record.bytes) {
        Ok(serde_json::Value::Object(mut fields)) => match fields.remove(text_field) {
            Some(serde_json::Value::String(text)) => return Ok(text),
            Some(value) => describe_wrong_type(text_field, &value),
            None => describe_missing_field(text_field, &fields.keys().map(String::as_str).collect::<Vec<_>>()),
        },
        Ok(value) => format!("the line is {:.40}, expected one JSON object on each line", value.to_string()),
        Err(error) => {
            let reason = error.to_string().replace(" at line 1 column ", " at column ");
            format!("{reason}; expected one JSON object on each line")
        }
    };
    Err(DataError::from_invalid_record(record.path, record.number, reason))
}

fn describe_missing_field(text_field: &str, names: &[&str]) -> String {
    format!("text_field {text_field:?} is missing; the fields are {names:?}")
}

fn describe_wrong_type(text_field: &str, value: &dyn ToString) -> String {
    format!("text_field {text_field:?} is {:.40}, expected a string", value.to_string())
}
