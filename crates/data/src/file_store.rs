//! The locations from which a dataset's files are read.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use shapeshift_platform::files::read_exact_at;

use crate::manifest::DatasetFile;

/// A location that may hold any of a dataset's files. Nothing that it returns is trusted.
pub trait FileStore: Send + Sync {
    /// Reads `range` of the file `name`. It blocks.
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Returns the path by which messages refer to the file `name`.
    fn get_path(&self, name: &str) -> PathBuf;

    /// Keeps a file of block hashes, if the store is writable. A failure costs only their recomputation.
    fn cache_hashes(&self, _name: &str, _contents: &[u8]) {}

    /// Called when the store has lacked a range or returned wrong bytes.
    fn record_failure(&self) {}

    /// Called when the store has returned wrong bytes within `range` of `file`.
    fn record_mismatch(&self, _file: &DatasetFile, _range: Range<u64>) {}
}

/// A local directory.
pub struct DirectoryStore {
    /// The directory, which need not exist.
    pub path: PathBuf,
    /// False for a directory of the user's.
    pub is_writable: bool,
}

impl FileStore for DirectoryStore {
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let file = File::open(self.get_path(name))?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        read_exact_at(&file, &mut bytes, range.start)?;
        Ok(bytes)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.path.join(name)
    }

    fn cache_hashes(&self, name: &str, contents: &[u8]) {
        if self.is_writable {
            let _ = crate::manifest::write_atomically(&self.path, name, contents);
        }
    }
}
