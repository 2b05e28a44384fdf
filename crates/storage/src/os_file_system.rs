//! The operating system's file system.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use shapeshift_platform::files;

use crate::{FileSystem, StorageError};

/// A directory on disk, locked against other processes until this value is dropped.
#[derive(Debug)]
pub struct OsFileSystem {
    directory: PathBuf,
    _lock: File,
}

impl OsFileSystem {
    /// Opens and locks `directory`, creating it and its missing ancestors for only this user.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, StorageError> {
        let directory = directory.as_ref().to_path_buf();
        let describe_error = |operation, source| StorageError::Io { operation, path: directory.clone(), source };
        create_directory(&directory).map_err(|source| describe_error("create directory", source))?;
        match files::try_lock_directory(&directory).map_err(|source| describe_error("lock", source))? {
            Some(_lock) => Ok(Self { directory, _lock }),
            None => Err(StorageError::Locked { directory }),
        }
    }
}

/// Creates `directory` and syncs the parent of each directory that was missing.
fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    files::create_private_directory(&directory)?;
    files::check_file_system(&directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(files::sync_directory)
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
                names.extend(entry.file_name().into_string().ok().filter(|name| !files::is_internal_name(name)));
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
        files::create_private_options().append(true).create(true).open(self.directory.join(name))?.write_all(bytes)
    }

    fn overwrite_file(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).open(self.directory.join(name))?;
        file.seek(io::SeekFrom::Start(offset))?;
        file.write_all(bytes)
    }

    fn truncate_file(&self, name: &str, byte_count: u64) -> io::Result<()> {
        OpenOptions::new().write(true).open(self.directory.join(name))?.set_len(byte_count)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        files::sync_file(&self.directory.join(name))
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
        files::sync_directory(&self.directory)
    }
}
