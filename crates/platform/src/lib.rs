//! The operating system's interfaces that differ between Unix and Windows (`journal/platforms.md`).
//!
//! Each module has one implementation for each system, with the same items. The Unix one carries the documentation.

#[cfg_attr(windows, path = "windows/mod.rs")]
#[cfg_attr(unix, path = "unix/mod.rs")]
mod system;

pub use system::{files, local_socket, process, readiness, resources};

/// A signal to another process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    Kill,
    Terminate,
    Stop,
    Continue,
}

/// Identifies a file under all of its names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId {
    device: u64,
    index: u64,
}

/// Returns the opened `file` if its exclusive lock was free.
fn try_lock_file(file: std::fs::File) -> std::io::Result<Option<std::fs::File>> {
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(std::fs::TryLockError::WouldBlock) => Ok(None),
        Err(std::fs::TryLockError::Error(error)) => Err(error),
    }
}
