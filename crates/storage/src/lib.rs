//! Checksummed logs and atomically written files.
//!
//! A [`Store`] owns one directory through a [`FileSystem`]. [`OsFileSystem`] is the real disk, [`MemoryFileSystem`]
//! simulates power loss and corruption, and [`EmulatedFileSystem`] makes another file system slow or full.

mod emulated_file_system;
mod error;
mod file_system;
mod log_format;
mod memory_file_system;
mod os_file_system;
mod reserve;
mod spool;
mod store;

pub use emulated_file_system::{DiskConditions, DiskEmulator, EmulatedFileSystem};
pub use error::StorageError;
pub use file_system::FileSystem;
pub use memory_file_system::MemoryFileSystem;
pub use os_file_system::OsFileSystem;
pub use spool::{DirectorySpool, Spool, SpooledFile, read_file_range};
pub use store::{ARCHIVE_SUFFIX, Contents, StorageRequest, Store, read_contents, read_log};
