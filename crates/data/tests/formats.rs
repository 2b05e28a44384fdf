//! Every format and spelling of a corpus gives the same tokens, and a malformed one names its position.

mod common;

use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use common::Fixture;
use parquet::basic::Compression;
use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use shapeshift_data::{Format, PrepareOptions, is_prepared_from, prepare_dataset};

const TEXT: &str = "première ligne\nsecond line\n";
const JSON_LINES: &str = "{\"id\": 1, \"text\": \"premi\\u00e8re ligne\"}\n{\"text\": \"second line\"}\n";

fn read_corpus(name: &str, contents: impl AsRef<[u8]>, options: PrepareOptions) -> Result<Vec<u8>, String> {
    let fixture = Fixture::new();
    let tokens =
        fixture.read_tokens(&fixture.write_file(name, contents), options).map_err(|error| error.to_string())?;
    Ok(tokens.into_iter().map(|token| token as u8).collect())
}

fn assert_reads_as_text(name: &str, contents: impl AsRef<[u8]>) {
    let contents = contents.as_ref();
    assert_eq!(
        read_corpus(name, contents, PrepareOptions::default()).as_deref(),
        Ok(TEXT.as_bytes()),
        "{name}: {contents:?}"
    );
}

fn assert_error_contains(name: &str, contents: impl AsRef<[u8]>, expected: &str) {
    let error = read_corpus(name, contents, PrepareOptions::default()).unwrap_err();
    assert!(error.contains(expected), "error is {error:?}, expected it to contain {expected:?}");
}

fn compress_gzip(contents: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(contents).unwrap();
    encoder.finish().unwrap()
}

fn compress_zstd(contents: &[u8]) -> Vec<u8> {
    zstd::encode_all(contents, 1).unwrap()
}

/// Writes one row group for each row.
fn encode_parquet(column_name: &str, rows: &[Option<&str>], compression: Compression) -> Vec<u8> {
    let schema = parse_message_type(&format!("message corpus {{ optional binary {column_name} (UTF8); }}")).unwrap();
    let properties = WriterProperties::builder().set_compression(compression).build();
    let mut writer = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties)).unwrap();
    for row in rows {
        let mut row_group = writer.next_row_group().unwrap();
        let mut column = row_group.next_column().unwrap().unwrap();
        let value = row.map(ByteArray::from);
        column.typed::<ByteArrayType>().write_batch(value.as_slice(), Some(&[row.is_some().into()]), None).unwrap();
        column.close().unwrap();
        row_group.close().unwrap();
    }
    writer.into_inner().unwrap()
}

#[test]
fn byte_order_mark_and_line_endings_do_not_change_the_tokens() {
    for (name, clean) in [("corpus.txt", TEXT), ("corpus.jsonl", JSON_LINES)] {
        assert_reads_as_text(name, clean);
        assert_reads_as_text(name, format!("\u{feff}{clean}"));
        assert_reads_as_text(name, clean.replace('\n', "\r\n"));
        assert_reads_as_text(name, clean.replace('\n', "\r"));
        let with_blank_lines = format!("\n{}", clean.replace('\n', "\n\r\n \t\n"));
        let options = PrepareOptions { keep_blank_lines: (clean == TEXT).then_some(false), ..Default::default() };
        assert_eq!(read_corpus(name, with_blank_lines, options).as_deref(), Ok(TEXT.as_bytes()));
        assert_reads_as_text(name, clean.trim_end());
        assert_reads_as_text(
            name,
            format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>(),
        );
    }
}

#[test]
fn every_format_reads_with_every_compression() {
    let rows: Vec<_> = TEXT.lines().map(Some).collect();
    for compression in [
        Compression::SNAPPY,
        Compression::GZIP(Default::default()),
        Compression::ZSTD(Default::default()),
        Compression::BROTLI(Default::default()),
    ] {
        assert_reads_as_text("corpus.parquet", encode_parquet("text", &rows, compression));
    }
    let parquet = encode_parquet("text", &rows, Compression::UNCOMPRESSED);
    for (name, contents) in [("a.txt", TEXT.as_bytes()), ("a.b.JSONL", JSON_LINES.as_bytes()), ("a.parquet", &parquet)]
    {
        // Parallel compressors concatenate several members.
        let (head, tail) = contents.split_at(7);
        assert_reads_as_text(&format!("{name}.gz"), [compress_gzip(head), compress_gzip(tail)].concat());
        assert_reads_as_text(&format!("{name}.zst"), [compress_zstd(head), compress_zstd(tail)].concat());
    }
}

#[test]
fn directory_is_read_in_name_order_without_hidden_files() {
    let fixture = Fixture::new();
    for (name, contents) in
        [("b.jsonl", "{\"text\": \"b\"}"), ("a/z.txt", "a"), (".git/x", "x"), ("_SUCCESS", "x"), ("c", "")]
    {
        fixture.write_file(&format!("corpus/{name}"), contents);
    }
    let tokens = fixture.read_tokens(&fixture.get_path("corpus"), PrepareOptions::default()).unwrap();
    assert_eq!(tokens, b"a\nb\n".map(u32::from));
}

#[test]
fn options_select_the_format_field_and_blank_lines() {
    let options = PrepareOptions { format: Some(Format::JsonLines), text_field: "body".into(), ..Default::default() };
    assert_eq!(read_corpus("corpus", "{\"body\": \"a\\n\\nb\"}", options).unwrap(), b"a\n\nb\n");
    assert_eq!(read_corpus("corpus", "a\r\n\r\nb\r\n", PrepareOptions::default()).unwrap(), b"a\n\nb\n");
}

#[test]
fn long_lines_and_invalid_utf8_pass_through_as_bytes() {
    // The lengths put CRLF on each side of a record boundary, and the last one spans two shards.
    for length in [32_767, 32_768, 32_769, 9 << 20] {
        let line: Vec<u8> = (0..length).map(|index| (33 + index % 211) as u8).collect();
        let tokens = read_corpus("corpus.txt", [&line[..], b"\r\nend"].concat(), PrepareOptions::default()).unwrap();
        assert!(tokens == [&line[..], b"\nend\n"].concat(), "length is {length}");
    }
}

#[test]
fn malformed_record_names_its_file_and_line() {
    for (line, expected) in [
        ("{\"text\": ", "corpus.jsonl:4: EOF while parsing a value at column 9"),
        ("{\"body\": \"x\"}", "corpus.jsonl:4: text_field \"text\" is missing; the fields are [\"body\"]"),
        ("{\"text\": 7}", "corpus.jsonl:4: text_field \"text\" is 7, expected a string"),
        ("[1]", "corpus.jsonl:4: the line is [1], expected one JSON object"),
    ] {
        assert_error_contains("corpus.jsonl", format!("{JSON_LINES}\r\n{line}\nlater error\n"), expected);
    }
    assert_error_contains("corpus.jl", format!("{{\"text\": \n{JSON_LINES}"), "corpus.jl:1: EOF while parsing");
    assert_error_contains("corpus.txt", "a\nb\0c\n", "corpus.txt:2: found a NUL byte");
    assert_error_contains("corpus.parquet", encode_parquet("body", &[Some("a")], Compression::SNAPPY), "[\"body\"]");
}

#[test]
fn truncated_or_empty_file_is_an_error() {
    let parquet = encode_parquet("text", &[Some(TEXT)], Compression::SNAPPY);
    for (name, contents) in
        [("a.gz", compress_gzip(TEXT.as_bytes())), ("a.zst", compress_zstd(TEXT.as_bytes())), ("a.parquet", parquet)]
    {
        assert_error_contains(name, &contents[..contents.len() - 5], &format!("{name}: "));
    }
    assert_error_contains("corpus.txt", "\n\n", "the training split has 0 tokens");
}

#[test]
fn concatenated_parquet_files_are_refused() {
    let encode_rows = |rows: &[&str]| {
        encode_parquet("text", &Vec::from_iter(rows.iter().copied().map(Some)), Compression::UNCOMPRESSED)
    };
    for files in
        [&[&["ab"][..], &["cd"]][..], &[&["ab", "cd"], &["ef"], &["gh"]], &[&["ab"], &["cd"; 20]], &[&["ab"], &[]]]
    {
        let contents = Vec::from_iter(files.iter().flat_map(|rows| encode_rows(rows)));
        assert_error_contains("all.parquet", contents, "all.parquet: found several concatenated Parquet files");
    }
    let tokens = read_corpus("a.parquet", encode_rows(&["PAR1PAR1"]), PrepareOptions::default());
    assert_eq!(tokens.unwrap(), b"PAR1PAR1\n");
}

#[test]
fn pipe_is_refused() {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(TEXT.as_bytes()).unwrap();
    drop(writer);
    let path = format!("/dev/fd/{}", reader.as_raw_fd());
    let error = Fixture::new().read_tokens(path.as_ref(), PrepareOptions::default()).unwrap_err().to_string();
    assert!(error.starts_with(&format!("{path}: found a pipe")), "{error}");
}

#[test]
fn file_with_several_names_is_read_once() {
    let fixture = Fixture::new();
    let path = fixture.write_file("corpus/2026/a.txt", "ab\n");
    std::os::unix::fs::symlink("2026", fixture.get_path("corpus/latest")).unwrap();
    std::fs::hard_link(path, fixture.get_path("corpus/b.txt")).unwrap();
    let tokens = fixture.read_tokens(&fixture.get_path("corpus"), PrepareOptions::default()).unwrap();
    assert_eq!(tokens, b"ab\n".map(u32::from));
}

#[test]
fn null_text_is_skipped() {
    assert_reads_as_text("corpus.jsonl", format!("{{\"text\": null}}\n{JSON_LINES}"));
    let rows: Vec<_> = TEXT.lines().flat_map(|line| [None, Some(line)]).collect();
    assert_reads_as_text("corpus.parquet", encode_parquet("text", &rows, Compression::SNAPPY));
}

#[test]
fn corrupt_parquet_never_panics() {
    let parquet = encode_parquet("text", &[Some("ab"), None], Compression::UNCOMPRESSED);
    let fixture = Fixture::new();
    let corpus = vec![fixture.write_file("corpus.parquet", &parquet)];
    let options = PrepareOptions { validation_corpus: corpus.clone(), corpus, ..Default::default() };
    let directory = fixture.get_path("dataset");
    prepare_dataset(&options, &directory).unwrap();
    let mut panic_count = 0;
    for (offset, mask) in (0..parquet.len()).flat_map(|offset| [1, 2, 0x40, 0xff].map(|mask| (offset, mask))) {
        let mut contents = parquet.clone();
        contents[offset] ^= mask;
        fixture.write_file("corpus.parquet", contents);
        // Parquet has no mandatory checksum, so some changes leave a valid file.
        if let Err(error) = is_prepared_from(&directory, &options, &|_| {}).map_err(|error| error.to_string()) {
            assert!(error.contains("corpus.parquet") || error.contains("split has"), "offset {offset}: {error}");
            panic_count += usize::from(error.contains("the file is corrupt"));
        }
    }
    assert!(panic_count > 0, "the parquet crate no longer panics, so catch_decoder_panic is untested");
}

#[test]
fn non_finite_numbers_are_accepted_only_in_unused_fields() {
    let line = r#"{"score": NaN, "text": "a \"NaN\" Infinity", "range": [-Infinity, Infinity]}"#;
    assert_eq!(read_corpus("a.jsonl", line, PrepareOptions::default()).unwrap(), b"a \"NaN\" Infinity\n");
    assert_error_contains("a.jsonl", r#"{"text": NaN}"#, "is NaN");
    assert_error_contains("a.jsonl", r#"{"messages": [{"role": "user", "content": NaN}]}"#, "has NaN");
}
