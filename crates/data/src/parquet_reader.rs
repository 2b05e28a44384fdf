//! Reads the text column of a Parquet file.

use std::cell::Cell;
use std::fs::File;
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::Once;

use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::Type;

use crate::error::DataError;
use crate::reader::{Record, RecordKind, RecordSink, describe_missing_field, describe_wrong_type};

thread_local! {
    static IS_DECODING: Cell<bool> = const { Cell::new(false) };
}

/// Passes each row's `text_field` to `sink`. A null value is an empty document.
pub(crate) fn read_parquet<'a>(
    path: &'a Path,
    file: File,
    text_field: &str,
    sink: RecordSink<'a, '_>,
) -> Result<(), DataError> {
    let describe_error = |error| DataError::from_invalid_file(path, error);
    let reader = catch_decoder_panic(|| SerializedFileReader::new(file)).map_err(describe_error)?;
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
        sink(Record { path, number: row_count, kind: RecordKind::Text { is_first: true, is_last: true }, bytes })?;
    }
    if i128::from(row_count) < metadata.num_rows().into() {
        let reason = format!("found {row_count} rows, but the footer declares {}", metadata.num_rows());
        return Err(DataError::from_invalid_file(path, reason));
    }
    Ok(())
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
