//! The time that a chat template prints in a dataset's conversations. Preparing the dataset again needs the same one.

use std::fs;
use std::path::Path;

use chrono::{DateTime, FixedOffset, Local};

use crate::error::{DataError, WithPath};
use crate::manifest::{DatasetManifest, write_output_file};

const FILE_NAME: &str = "template-time.txt";

pub(crate) type TemplateTime = DateTime<FixedOffset>;

pub(crate) fn get_current_time() -> TemplateTime {
    Local::now().fixed_offset()
}

pub(crate) fn write_template_time(directory: &Path, time: TemplateTime) -> Result<(), DataError> {
    write_output_file(directory, FILE_NAME, time.to_rfc3339().as_bytes())
}

pub(crate) fn read_recorded_time(directory: &Path) -> Result<Option<TemplateTime>, DataError> {
    let path = directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(None);
    }
    let text = fs::read_to_string(&path).with_path(&path)?;
    DateTime::parse_from_rfc3339(text.trim()).map(Some).map_err(|error| DataError::from_invalid_file(&path, error))
}

/// Returns the recorded time. Release 0.3.0 recorded none, but wrote the manifest right after the last conversation.
pub(crate) fn read_template_time(directory: &Path) -> Result<TemplateTime, DataError> {
    if let Some(time) = read_recorded_time(directory)? {
        return Ok(time);
    }
    let path = directory.join(DatasetManifest::FILE_NAME);
    let modification_time = path.metadata().and_then(|metadata| metadata.modified()).with_path(&path)?;
    Ok(DateTime::<Local>::from(modification_time).fixed_offset())
}
