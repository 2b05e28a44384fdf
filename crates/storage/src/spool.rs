//! Temporary files for data that would otherwise stay in memory. They are not synced, and do not outlive a restart.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use shapeshift_platform::files::read_exact_at;
use tempfile::{NamedTempFile, TempPath};

/// Stores immutable byte strings. Every call blocks.
pub trait Spool: Send + Sync {
    /// Copies the concatenation of `parts` to a new file.
    fn store_bytes(&self, parts: &[Bytes]) -> io::Result<Box<dyn SpooledFile>>;
}

/// A file that is deleted when this value is dropped.
pub trait SpooledFile: Send + Sync {
    /// Fails if `range` ends after the file.
    fn read_range(&self, range: Range<usize>) -> io::Result<Bytes>;
}

impl SpooledFile for Bytes {
    fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        Ok(self.slice_ref(self.get(range).ok_or(io::ErrorKind::UnexpectedEof)?))
    }
}

/// Opens the file for each read, so that the number of files is not bounded by that of descriptors.
impl SpooledFile for TempPath {
    fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        read_file_range(self, range)
    }
}

/// Reads `range` of the file at `path`.
pub fn read_file_range(path: &Path, range: Range<usize>) -> io::Result<Bytes> {
    let mut bytes = vec![0; range.len()];
    read_exact_at(&File::open(path)?, &mut bytes, range.start as u64)?;
    Ok(bytes.into())
}

/// A spool that owns one directory, which exists from its first file on.
pub struct DirectorySpool(PathBuf);

impl DirectorySpool {
    /// Deletes what an earlier process has left in `directory`.
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        match fs::remove_dir_all(&directory) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(Self(directory)),
        }
    }

    /// Returns the total size of the files.
    pub fn count_bytes(&self) -> u64 {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum()
    }
}

impl Spool for DirectorySpool {
    fn store_bytes(&self, parts: &[Bytes]) -> io::Result<Box<dyn SpooledFile>> {
        fs::create_dir_all(&self.0)?;
        let mut file = NamedTempFile::new_in(&self.0)?;
        parts.iter().try_for_each(|part| file.write_all(part))?;
        Ok(Box::new(file.into_temp_path()))
    }
}
