//! Reads the text column of a Parquet file.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::Once;

use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::Type;
use shapeshift_platform::files::read_exact_at;

use crate::error::{DataError, WithPath};
use crate::reader::{Record, RecordKind, RecordSink, describe_missing_field, describe_wrong_type};
use crate::version_1::Rules;

/// The magic number that ends one file, and the one that starts the next.
const FILE_BOUNDARY: &[u8] = b"PAR1PAR1";
/// A file ends with the size of its footer and the magic number.
const TRAILER_BYTES: u64 = 8;
const SCAN_BUFFER_BYTES: u64 = 1 << 20;

thread_local! {
    static IS_DECODING: Cell<bool> = const { Cell::new(false) };
}

/// Passes each row's `text_field` to `sink`. A null value is an empty document.
pub(crate) fn read_parquet<'a>(
    path: &'a Path,
    file: File,
    text_field: &str,
    rules: Rules,
    sink: RecordSink<'a, '_>,
) -> Result<(), DataError> {
    let describe_error = |error| DataError::from_invalid_file(path, error);
    let reader = catch_decoder_panic(|| SerializedFileReader::new(file.try_clone()?)).map_err(describe_error)?;
    if rules >= Rules::Version5 && is_concatenation(&file, reader.metadata()).with_path(path)? {
        let reason = "found several concatenated Parquet files, expected one; pass them as separate files";
        return Err(DataError::from_invalid_file(path, reason));
    }
    let metadata = reader.metadata().file_metadata();
    let schema = metadata.schema();
    let columns = catch_decoder_panic(|| Ok(schema.get_fields())).map_err(describe_error)?;
    let Some(column) = columns.iter().find(|column| column.name() == text_field) else {
        let names: Vec<&str> = columns.iter().map(|column| column.name()).collect();
        return Err(DataError::from_invalid_file(path, describe_missing_field(text_field, &names)));
    };
    let projection = Type::group_type_builder(schema.name()).with_fields(vec![column.clone()]).build();
    let rows = catch_decoder_panic(|| reader.get_row_iter(Some(projection?))).map_err(describe_error)?;
    let (mut rows, mut row_count) = (rows.with_batch_size(64), 0);
    while let Some(row) = catch_decoder_panic(|| rows.next().transpose())
        .map_err(|error| DataError::from_invalid_record(path, row_count + 1, error))?
    {
        row_count += 1;
        let bytes = match row.into_columns().pop().map_or(Field::Null, |(_, value)| value) {
            Field::Str(text) => text.into_bytes(),
            Field::Bytes(bytes) => bytes.data().to_vec(),
            Field::Null => Vec::new(),
            value => {
                return Err(DataError::from_invalid_record(path, row_count, describe_wrong_type(text_field, &value)));
            }
        };
        sink(Record {
            path,
            number: row_count,
            kind: RecordKind::Text { previous_character: None, is_last: true },
            bytes,
        })?;
    }
    if i128::from(row_count) < metadata.num_rows().into() {
        let reason = format!("found {row_count} rows, but the footer declares {}", metadata.num_rows());
        return Err(DataError::from_invalid_file(path, reason));
    }
    Ok(())
}

/// The last footer of concatenated files describes only the last file, which therefore starts no later than at the
/// number of bytes that the footer does not account for.
fn is_concatenation(file: &File, metadata: &ParquetMetaData) -> io::Result<bool> {
    let get_end_offset = |column: &ColumnChunkMetaData| {
        let ranges = [
            Some((column.dictionary_page_offset().unwrap_or(column.data_page_offset()), column.compressed_size())),
            column.column_index_offset().zip(column.column_index_length().map(i64::from)),
            column.offset_index_offset().zip(column.offset_index_length().map(i64::from)),
            column.bloom_filter_offset().zip(column.bloom_filter_length().map(i64::from)),
        ];
        ranges.into_iter().flatten().filter_map(|(offset, size)| u64::try_from(offset.checked_add(size)?).ok()).max()
    };
    let data_end = metadata.row_groups().iter().flat_map(|group| group.columns()).filter_map(get_end_offset).max();
    let (trailer_offset, mut footer_size) = (file.metadata()?.len().saturating_sub(TRAILER_BYTES), [0; 4]);
    read_exact_at(file, &mut footer_size, trailer_offset)?;
    let footer_offset = trailer_offset.saturating_sub(u32::from_le_bytes(footer_size).into());
    let scan_end = footer_offset.saturating_sub(data_end.unwrap_or(0));
    for offset in (0..scan_end).step_by(SCAN_BUFFER_BYTES as usize) {
        let mut buffer = vec![0; (scan_end - offset).min(SCAN_BUFFER_BYTES) as usize + FILE_BOUNDARY.len()];
        read_exact_at(file, &mut buffer, offset)?;
        if memchr::memmem::find(&buffer, FILE_BOUNDARY).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Runs `decode`, and converts a panic, which the `parquet` crate raises for some corrupt files, to an error.
fn catch_decoder_panic<T>(decode: impl FnOnce() -> Result<T, ParquetError>) -> Result<T, ParquetError> {
    static HOOK_INSTALLATION: Once = Once::new();
    HOOK_INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            if !IS_DECODING.get() {
                previous_hook(information);
            }
        }));
    });
    IS_DECODING.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(false);
    result.unwrap_or_else(|_| Err(ParquetError::General("the file is corrupt".to_owned())))
}
