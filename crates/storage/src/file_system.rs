//! The interface between a store and a disk.

use std::io;
use std::path::Path;

/// The regular files of one directory, with POSIX durability rules.
///
/// File contents survive a power loss only after [`sync_file`](Self::sync_file). Creations, renames and removals
/// survive only after [`sync_directory`](Self::sync_directory).
pub trait FileSystem: Send + 'static {
    /// Returns the directory's path, for error messages.
    fn get_directory(&self) -> &Path;
    /// Returns the names of the regular files.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Returns a file's contents.
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>>;
    /// Returns a file's size without reading it.
    fn count_file_bytes(&self, name: &str) -> io::Result<u64>;
    /// Appends `bytes`, creating the file if necessary. A failed call may have appended a prefix of `bytes`.
    fn append_file(&self, name: &str, bytes: &[u8]) -> io::Result<()>;
    /// Replaces the bytes at `offset`, which must exist. That needs no free space, unless the file system copies on write.
    fn overwrite_file(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Shortens a file to `byte_count` bytes.
    fn truncate_file(&self, name: &str, byte_count: u64) -> io::Result<()>;
    /// Makes a file's contents durable.
    fn sync_file(&self, name: &str) -> io::Result<()>;
    /// Atomically replaces `target_name` with `source_name`.
    fn rename_file(&self, source_name: &str, target_name: &str) -> io::Result<()>;
    /// Removes a file. Removing a missing file succeeds.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
}
