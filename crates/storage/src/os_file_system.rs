//! The operating system's file system.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::{FileSystem, StorageError};

/// A directory on disk, locked against other processes until this value is dropped.
#[derive(Debug)]
pub struct OsFileSystem {
    directory: PathBuf,
    /// Holds the `flock`.
    directory_handle: File,
}

impl OsFileSystem {
    /// Opens and locks `directory`, creating it and its missing ancestors with mode 0700.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, StorageError> {
        let directory = directory.as_ref().to_path_buf();
        let describe_error = |operation, source| StorageError::Io { operation, path: directory.clone(), source };
        create_directory(&directory).map_err(|source| describe_error("create directory", source))?;
        let directory_handle = File::open(&directory).map_err(|source| describe_error("open", source))?;
        match directory_handle.try_lock() {
            Ok(()) => Ok(Self { directory, directory_handle }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { directory }),
            Err(TryLockError::Error(source)) => Err(describe_error("lock", source)),
        }
    }
}

/// Creates `directory` and syncs the parent of each directory that was missing.
fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(|parent| File::open(parent)?.sync_all())
}

impl FileSystem for OsFileSystem {
    fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        Ok(names)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        fs::read(self.directory.join(name))
    }

    fn count_file_bytes(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.directory.join(name))?.len())
    }

    fn append_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        OpenOptions::new().append(true).create(true).mode(0o600).open(self.directory.join(name))?.write_all(bytes)
    }

    fn truncate_file(&self, name: &str, byte_count: u64) -> io::Result<()> {
        OpenOptions::new().write(true).open(self.directory.join(name))?.set_len(byte_count)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        File::open(self.directory.join(name))?.sync_data()
    }

    fn rename_file(&self, source_name: &str, target_name: &str) -> io::Result<()> {
        fs::rename(self.directory.join(source_name), self.directory.join(target_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory_handle.sync_all()
    }
}
