//! Slow and full disks for scenarios that run on real processes.

use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use crate::FileSystem;

/// The behavior of an emulated disk. The default adds nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskConditions {
    /// Delay added to each sync of a file or directory.
    pub sync_latency: Duration,
    /// Write rate of each file system; `None` is unlimited.
    pub write_bytes_per_second: Option<NonZeroU64>,
    /// Whether writes fail with `ENOSPC`, as on a file system that copies on write.
    pub is_full: bool,
}

/// A shared handle that changes the conditions of every file system that it wraps.
#[derive(Clone, Debug, Default)]
pub struct DiskEmulator {
    conditions: Arc<Mutex<DiskConditions>>,
}

impl DiskEmulator {
    /// Creates an emulator with the given initial conditions.
    pub fn new(conditions: DiskConditions) -> Self {
        Self { conditions: Arc::new(Mutex::new(conditions)) }
    }

    /// Returns the current conditions.
    pub fn get_conditions(&self) -> DiskConditions {
        *self.conditions.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Replaces the conditions for later operations.
    pub fn set_conditions(&self, conditions: DiskConditions) {
        *self.conditions.lock().unwrap_or_else(PoisonError::into_inner) = conditions;
    }

    fn emulate_write(&self, byte_count: usize) -> io::Result<()> {
        let conditions = self.get_conditions();
        if conditions.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if let Some(rate) = conditions.write_bytes_per_second {
            thread::sleep(Duration::from_secs_f64(byte_count as f64 / rate.get() as f64));
        }
        Ok(())
    }

    /// Subjects `inner` to this emulator's conditions.
    pub fn wrap_file_system<F: FileSystem>(&self, inner: F) -> EmulatedFileSystem<F> {
        EmulatedFileSystem { inner, emulator: self.clone() }
    }
}

/// A file system that blocks or fails as its [`DiskEmulator`] specifies.
#[derive(Debug)]
pub struct EmulatedFileSystem<F> {
    inner: F,
    emulator: DiskEmulator,
}

impl<F: FileSystem> FileSystem for EmulatedFileSystem<F> {
    fn get_directory(&self) -> &Path {
        self.inner.get_directory()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.inner.read_file(name)
    }

    fn count_file_bytes(&self, name: &str) -> io::Result<u64> {
        self.inner.count_file_bytes(name)
    }

    fn append_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.emulator.emulate_write(bytes.len())?;
        self.inner.append_file(name, bytes)
    }

    fn overwrite_file(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.emulator.emulate_write(bytes.len())?;
        self.inner.overwrite_file(name, offset, bytes)
    }

    fn truncate_file(&self, name: &str, byte_count: u64) -> io::Result<()> {
        self.inner.truncate_file(name, byte_count)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        thread::sleep(self.emulator.get_conditions().sync_latency);
        self.inner.sync_file(name)
    }

    fn rename_file(&self, source_name: &str, target_name: &str) -> io::Result<()> {
        self.inner.rename_file(source_name, target_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        thread::sleep(self.emulator.get_conditions().sync_latency);
        self.inner.sync_directory()
    }
}
