//! The temporary files from which a node serves snapshots and updates to the learners of its stage.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};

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

type Deletion = Box<dyn FnOnce() + Send>;

/// Refuses a file that would take disk space which the stage's own versions need. The event loop opens the spool and
/// drops its files, so a thread of its own deletes them.
pub(crate) struct LimitedSpool {
    /// Set once the files of an earlier process are deleted.
    spool: Arc<OnceLock<Result<DirectorySpool, String>>>,
    deletions: mpsc::Sender<Deletion>,
    data_directory: PathBuf,
    reserved_bytes: u64,
    byte_limit: u64,
}

struct LimitedFile {
    /// Present until the drop.
    file: Option<Box<dyn SpooledFile>>,
    deletions: mpsc::Sender<Deletion>,
}

impl LimitedSpool {
    /// `reserved_bytes` stay free, both on the disk and within `byte_limit`.
    pub fn open(data_directory: &Path, reserved_bytes: u64, byte_limit: Option<u64>) -> Result<Self, NodeError> {
        let (spool, (deletions, receiver)) = (Arc::new(OnceLock::new()), mpsc::channel::<Deletion>());
        let (path, opened_spool) = (data_directory.join("transfer"), Arc::clone(&spool));
        let run_deletions = move || {
            let result = DirectorySpool::open(path.clone()).map_err(NodeError::describe_io("delete", &path));
            opened_spool.get_or_init(|| result.map_err(|error| error.to_string()));
            receiver.into_iter().for_each(|delete_file| delete_file());
        };
        std::thread::Builder::new().name("spool".into()).spawn(run_deletions).map_err(NodeError::Thread)?;
        let (data_directory, byte_limit) = (data_directory.to_owned(), byte_limit.unwrap_or(u64::MAX));
        Ok(Self { spool, deletions, data_directory, reserved_bytes, byte_limit })
    }

    /// Returns the directory once the dropped files have left it.
    fn wait_for_deletions(&self) -> io::Result<&DirectorySpool> {
        let (sender, receiver) = mpsc::channel::<()>();
        let _ = self.deletions.send(Box::new(|| drop(sender)));
        let _ = receiver.recv();
        self.spool.wait().as_ref().map_err(|error| io::Error::other(error.clone()))
    }

    fn store_file(&self, parts: &[Bytes], byte_count: usize) -> io::Result<Box<dyn SpooledFile>> {
        let spool = self.wait_for_deletions()?;
        let free_bytes = get_available_disk_bytes(&self.data_directory).unwrap_or(u64::MAX);
        let permitted_bytes = self.byte_limit.saturating_sub(spool.count_bytes());
        let spare_bytes = free_bytes.min(permitted_bytes).saturating_sub(self.reserved_bytes);
        if byte_count as u64 > spare_bytes {
            return Err(io::Error::other(format!("the disk and --max-disk leave {spare_bytes} spare bytes")));
        }
        Ok(Box::new(LimitedFile { file: Some(spool.store_bytes(parts)?), deletions: self.deletions.clone() }))
    }
}

impl Spool for LimitedSpool {
    fn store_bytes(&self, parts: &[Bytes]) -> io::Result<Box<dyn SpooledFile>> {
        let byte_count: usize = parts.iter().map(Bytes::len).sum();
        self.store_file(parts, byte_count)
            .inspect_err(|error| tracing::warn!(%error, byte_count, "cannot store data for a joiner on disk"))
    }
}

impl SpooledFile for LimitedFile {
    fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        self.file.as_ref().ok_or(io::ErrorKind::NotFound)?.read_range(range)
    }
}

impl Drop for LimitedFile {
    fn drop(&mut self) {
        let file = self.file.take();
        let _ = self.deletions.send(Box::new(|| drop(file)));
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
        assert_eq!(open_spool().wait_for_deletions().unwrap().count_bytes(), 0);
    }

    #[test]
    fn dropping_a_file_does_not_wait_for_the_disk() {
        let directory = tempfile::tempdir().unwrap();
        let spool = LimitedSpool::open(directory.path(), 0, None).unwrap();
        let file = spool.store_bytes(&[vec![0; 60].into()]).unwrap();
        let (disk_blocker, receiver) = mpsc::channel::<()>();
        spool.deletions.send(Box::new(move || _ = receiver.recv())).unwrap();
        drop(file);
        assert_eq!(spool.spool.wait().as_ref().unwrap().count_bytes(), 60);
        drop(disk_blocker);
        assert_eq!(spool.wait_for_deletions().unwrap().count_bytes(), 0);
    }
}
