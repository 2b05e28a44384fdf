//! Detects the format, compression and text encoding of a file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::{Deserialize, Serialize};

const BUFFER_BYTES: usize = 256 << 10;
/// Admits files written with `zstd --long=31`, as large public corpora are.
const ZSTD_MAX_WINDOW_LOG: u32 = 31;

/// The format of a corpus file after decompression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    /// The file is one document.
    Text,
    /// Each line is a JSON object that holds one document.
    JsonLines,
    /// Each row holds one document.
    Parquet,
}

impl FromStr for Format {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name.to_ascii_lowercase().as_str() {
            "text" | "txt" => Ok(Self::Text),
            "jsonl" | "ndjson" | "json" => Ok(Self::JsonLines),
            "parquet" => Ok(Self::Parquet),
            _ => Err(format!("format is {name:?}, expected text, jsonl or parquet")),
        }
    }
}

/// Returns the lowercase extension without compression extensions and shard numbers: `jsonl` for `.jsonl.1` and
/// `.jsonl-00000-of-00010.gz`.
pub(crate) fn get_format_extension(path: &Path) -> Option<String> {
    let name = path.file_name()?.to_string_lossy().to_ascii_lowercase();
    let extensions = name.split_once('.')?.1.rsplit('.');
    let mut words = extensions.filter_map(|extension| extension.split(|letter: char| !letter.is_alphabetic()).next());
    words.find(|word| !["", "gz", "gzip", "zst", "zstd"].contains(word)).map(str::to_owned)
}

/// Returns the record format that the file's name declares.
pub(crate) fn infer_record_format(path: &Path) -> Option<Format> {
    match get_format_extension(path)?.as_str() {
        "jsonl" | "ndjson" | "json" | "jsonlines" | "ldjson" => Some(Format::JsonLines),
        "parquet" | "parq" | "pq" => Some(Format::Parquet),
        _ => None,
    }
}

/// Reads a UTF-8 file without its byte-order mark, or a UTF-16 file that has one.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    read_text(File::open(path)?)
}

/// Like [`read_text_file`], for a stream.
pub fn read_text(reader: impl Read) -> io::Result<String> {
    io::read_to_string(decode_text(reader))
}

/// Opens `path`, and decompresses it if it starts with a gzip or zstd magic number. File bytes are added to
/// `read_byte_count` as they are read.
pub(crate) fn open_decompressed<'a>(path: &Path, read_byte_count: &'a AtomicU64) -> io::Result<Box<dyn Read + 'a>> {
    let mut file = BufReader::with_capacity(BUFFER_BYTES, CountingReader { file: File::open(path)?, read_byte_count });
    Ok(match file.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(file)),
        // `pzstd` starts a file with a skippable frame.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            let mut decoder = zstd::Decoder::with_buffer(file)?;
            decoder.window_log_max(ZSTD_MAX_WINDOW_LOG)?;
            Box::new(decoder)
        }
        _ => Box::new(file),
    })
}

/// Removes a byte-order mark, and transcodes UTF-16 that starts with one. Other bytes pass unchanged.
pub(crate) fn decode_text(reader: impl Read) -> impl BufRead {
    let decoder = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(reader);
    BufReader::with_capacity(BUFFER_BYTES, decoder)
}

struct CountingReader<'a> {
    file: File,
    read_byte_count: &'a AtomicU64,
}

impl Read for CountingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read(buffer)?;
        self.read_byte_count.fetch_add(byte_count as u64, Ordering::Relaxed);
        Ok(byte_count)
    }
}
