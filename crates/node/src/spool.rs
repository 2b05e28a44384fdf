//! The temporary files from which a node serves snapshots and updates to the learners of its stage.

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use shapeshift_protocol::RunConfig;
use shapeshift_storage::{DirectorySpool, Spool, SpooledFile};

use crate::error::NodeError;
use crate::resources::get_available_disk_bytes;

/// The snapshots and updates for learners that stay in memory.
const TRANSFER_MEMORY_BYTES: usize = 64 << 20;

/// Returns the memory for the blobs that learners have pinned. A compact stage also holds a snapshot and a few updates,
/// because every replica supplies each joiner, and would otherwise write that snapshot to its disk.
pub(crate) fn compute_transfer_memory_bytes(config: &RunConfig, stage_index: usize) -> usize {
    let compact_bytes =
        config.has_compact_state(stage_index).then(|| config.estimate_snapshot_bytes(stage_index) * 5 / 4);
    TRANSFER_MEMORY_BYTES + compact_bytes.unwrap_or(0) as usize
}

/// Refuses a file that would take disk space which the stage's own versions need.
pub(crate) struct LimitedSpool {
    spool: DirectorySpool,
    data_directory: PathBuf,
    reserved_bytes: u64,
    byte_limit: u64,
}

impl LimitedSpool {
    /// `reserved_bytes` stay free, both on the disk and within `byte_limit`.
    pub fn open(data_directory: &Path, reserved_bytes: u64, byte_limit: Option<u64>) -> Result<Self, NodeError> {
        let path = data_directory.join("transfer");
        let spool = DirectorySpool::open(path.clone()).map_err(NodeError::describe_io("delete", &path))?;
        let (data_directory, byte_limit) = (data_directory.to_owned(), byte_limit.unwrap_or(u64::MAX));
        Ok(Self { spool, data_directory, reserved_bytes, byte_limit })
    }
}

impl Spool for LimitedSpool {
    fn store_bytes(&self, parts: &[Bytes]) -> io::Result<Box<dyn SpooledFile>> {
        let free_bytes = get_available_disk_bytes(&self.data_directory).unwrap_or(u64::MAX);
        let permitted_bytes = self.byte_limit.saturating_sub(self.spool.count_bytes());
        let spare_bytes = free_bytes.min(permitted_bytes).saturating_sub(self.reserved_bytes);
        let byte_count: usize = parts.iter().map(Bytes::len).sum();
        let result = if byte_count as u64 <= spare_bytes {
            self.spool.store_bytes(parts)
        } else {
            Err(io::Error::other(format!("the disk and --max-disk leave {spare_bytes} spare bytes")))
        };
        result.inspect_err(|error| tracing::warn!(%error, byte_count, "cannot store data for a joiner on disk"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stays_within_the_limit_and_deletes_its_files() {
        let directory = tempfile::tempdir().unwrap();
        let open_spool = || LimitedSpool::open(directory.path(), 100, Some(200)).unwrap();
        let (spool, bytes) = (open_spool(), Bytes::from_iter(0..60));
        let parts = [bytes.slice(..15), bytes.slice(15..)];
        let file = spool.store_bytes(&parts).unwrap();
        assert_eq!(file.read_range(10..20).unwrap(), bytes[10..20]);
        assert!(file.read_range(50..61).is_err() && spool.store_bytes(&parts).is_err());
        drop(file);
        // A killed process does not drop its files.
        std::mem::forget(spool.store_bytes(&parts).unwrap());
        assert_eq!(open_spool().spool.count_bytes(), 0);
    }
}
