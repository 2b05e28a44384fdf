//! Divides a node's disk between its stage and the copies of datasets.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use shapeshift_data::DatasetManifest;
use shapeshift_storage::ARCHIVE_SUFFIX;
use walkdir::WalkDir;

use crate::resources::get_available_disk_bytes;

/// The disk space that is left for the background copies of all datasets.
#[derive(Clone)]
pub(crate) struct CopyBudget {
    /// Negative if small datasets, which are copied regardless, have exceeded it.
    pub(super) spare_bytes: Arc<Mutex<i128>>,
    pub(super) directory: PathBuf,
    min_free_bytes: u64,
    /// The node's data directory, and the size that its files other than datasets and checkpoints can reach.
    pub(super) working_space: Option<(PathBuf, u64)>,
}

pub(super) fn measure_free_bytes(directory: &Path) -> u64 {
    directory.ancestors().find_map(get_available_disk_bytes).unwrap_or(0)
}

impl CopyBudget {
    /// Allows `directory` to take half of the free space, and to grow to `max_byte_count`.
    pub fn new(directory: &Path, max_byte_count: Option<u64>) -> Self {
        let free_bytes = measure_free_bytes(directory);
        let file_sizes =
            WalkDir::new(directory).into_iter().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
        let spare_bytes = max_byte_count.map_or(u64::MAX, |byte_count| byte_count.saturating_sub(file_sizes.sum()));
        let spare_bytes = Arc::new(Mutex::new(spare_bytes.min(free_bytes / 2).into()));
        Self { spare_bytes, directory: directory.to_owned(), min_free_bytes: 0, working_space: None }
    }

    /// Makes the copies of all datasets, including small ones, leave `min_free_bytes` of the disk to the stage.
    pub fn with_min_free_bytes(self, min_free_bytes: u64) -> Self {
        Self { min_free_bytes, ..self }
    }

    /// Makes large datasets also leave the part of `working_bytes` that the files in `data_directory` do not occupy yet.
    pub fn with_working_space(self, data_directory: &Path, working_bytes: u64) -> Self {
        Self { working_space: Some((data_directory.to_owned(), working_bytes)), ..self }
    }

    pub(super) fn measure_reserved_bytes(&self) -> u64 {
        let Some((data_directory, working_bytes)) = &self.working_space else { return self.min_free_bytes };
        let entries = WalkDir::new(data_directory).into_iter().filter_entry(|entry| {
            let is_dataset = entry.file_type().is_dir()
                && (entry.path() == self.directory || entry.path().join(DatasetManifest::FILE_NAME).exists());
            !is_dataset && !entry.file_name().to_string_lossy().ends_with(ARCHIVE_SUFFIX)
        });
        let files = entries.filter_map(|entry| entry.ok()?.metadata().ok()).filter(|metadata| metadata.is_file());
        working_bytes.saturating_sub(files.map(|metadata| metadata.len()).sum()).max(self.min_free_bytes)
    }

    pub(super) fn has_disk_space(&self, byte_count: u64) -> bool {
        measure_free_bytes(&self.directory).saturating_sub(self.measure_reserved_bytes()) >= byte_count
    }

    /// Takes `byte_count` if it fits. With `is_small`, it only has to fit on the disk.
    pub(super) fn try_reserve_bytes(&self, byte_count: u64, is_small: bool) -> bool {
        let mut spare_bytes = self.spare_bytes.lock();
        let has_space = (is_small || *spare_bytes >= byte_count.into()) && self.has_disk_space(byte_count);
        if has_space {
            *spare_bytes -= i128::from(byte_count);
        }
        has_space
    }
}
