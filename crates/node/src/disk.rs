//! The storage threads, which run the protocol's requests in order. Votes have their own, so that no snapshot delays them.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc;

use shapeshift_protocol::PREALLOCATED_LOGS;
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, VOTE_LOG_NAME};
use shapeshift_protocol::io::{FIRST_VOTE_REQUEST_ID, Input, StorageRequest, StoredContents};
use shapeshift_storage::{ARCHIVE_SUFFIX, Contents, FileSystem, Store};

use crate::handle::NodeHandle;
use crate::resources::get_available_disk_bytes;

/// The space for entries and votes that a validator keeps, so that it still votes on a full disk.
const LOG_RESERVE_BYTES: usize = 256 << 10;

/// The sending side of the storage thread. The thread ends once this is dropped and its queue is empty.
pub(crate) struct StorageThread {
    requests: mpsc::Sender<DiskRequest>,
    vote_requests: mpsc::Sender<(u64, StorageRequest)>,
}

enum DiskRequest {
    Store(u64, StorageRequest),
    ReserveSegmentBytes(u64),
    ReadFile(String),
    ReadContents,
}

impl StorageThread {
    /// Starts the thread. Writes that would take the stored bytes above `byte_limit` fail like on a full disk.
    pub fn start<F: FileSystem + Sync>(
        mut store: Store<F>,
        contents: &StoredContents,
        byte_limit: Option<u64>,
        handle: NodeHandle,
    ) -> io::Result<Self> {
        [LEDGER_LOG_NAME, VOTE_LOG_NAME].iter().for_each(|name| store.reserve_log_space(name, LOG_RESERVE_BYTES));
        PREALLOCATED_LOGS.iter().for_each(|(name, byte_count)| store.allocate_log_space(name, *byte_count));
        let vote_requests = start_vote_thread(store.split_log(VOTE_LOG_NAME), handle.clone())?;
        let (requests, receiver) = mpsc::channel();
        let mut store = LimitedStore::new(store, contents, byte_limit.unwrap_or(u64::MAX));
        std::thread::Builder::new().name("storage".into()).spawn(move || {
            for request in receiver {
                handle.send_input(match request {
                    DiskRequest::Store(request_id, request) => {
                        // Ledger entries are small and frequent.
                        let is_entry =
                            matches!(&request, StorageRequest::AppendLog { name, .. } if name == LEDGER_LOG_NAME);
                        let result = store.execute_request(request);
                        if !is_entry {
                            let free_bytes = store.count_free_bytes();
                            handle.post_call(move |driver| driver.node.set_free_disk_bytes(free_bytes));
                        }
                        Input::StorageFinished { request_id, result }
                    }
                    DiskRequest::ReserveSegmentBytes(byte_count) => {
                        store.segment_bytes = byte_count;
                        continue;
                    }
                    DiskRequest::ReadFile(name) => {
                        Input::FileRead(store.store.read_file(&name).map_err(|error| error.to_string()))
                    }
                    DiskRequest::ReadContents => Input::ContentsRead(
                        store.store.reload_contents().map_err(|error| error.to_string()).and_then(|contents| {
                            shapeshift_migration::migrate_contents(contents.into()).map_err(|error| error.to_string())
                        }),
                    ),
                });
            }
        })?;
        Ok(Self { requests, vote_requests })
    }

    pub fn submit_request(&self, request_id: u64, request: StorageRequest) {
        if request_id >= FIRST_VOTE_REQUEST_ID {
            let _ = self.vote_requests.send((request_id, request));
        } else {
            let _ = self.requests.send(DiskRequest::Store(request_id, request));
        }
    }

    /// Makes later checkpoints leave `byte_count` for the stage's segments.
    pub fn reserve_segment_bytes(&self, byte_count: u64) {
        let _ = self.requests.send(DiskRequest::ReserveSegmentBytes(byte_count));
    }

    pub fn read_file(&self, name: String) {
        let _ = self.requests.send(DiskRequest::ReadFile(name));
    }

    pub fn read_contents(&self) {
        let _ = self.requests.send(DiskRequest::ReadContents);
    }
}

/// The log is bounded, so `--max-disk` does not apply to it, and a node at that limit keeps validating.
fn start_vote_thread<F: FileSystem + Sync>(
    mut store: Store<F>,
    handle: NodeHandle,
) -> io::Result<mpsc::Sender<(u64, StorageRequest)>> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().name("votes".into()).spawn(move || {
        for (request_id, request) in receiver {
            let result = store.execute_request(&request).map_err(|error| error.to_string());
            handle.send_input(Input::StorageFinished { request_id, result });
        }
    })?;
    Ok(sender)
}

/// Logs a warning for each log whose end was discarded.
pub(crate) fn report_truncated_logs(contents: &Contents) {
    for name in &contents.truncated_logs {
        tracing::warn!(name, "discarded the invalid end of a log");
    }
}

/// A store that counts the payload bytes of each file.
struct LimitedStore<F> {
    store: Store<F>,
    byte_counts: BTreeMap<String, u64>,
    byte_limit: u64,
    /// The space in which the stage's segments are written.
    segment_bytes: u64,
}

fn count_bytes(records: &[bytes::Bytes]) -> u64 {
    records.iter().map(|record| record.len() as u64).sum()
}

impl<F: FileSystem> LimitedStore<F> {
    fn new(store: Store<F>, contents: &StoredContents, byte_limit: u64) -> Self {
        let files = contents.files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64));
        let logs = contents.logs.iter().map(|(name, records)| (name.clone(), count_bytes(records)));
        Self {
            store,
            byte_counts: files.chain(logs).chain(contents.archives.clone()).collect(),
            byte_limit,
            segment_bytes: 0,
        }
    }

    fn execute_request(&mut self, request: StorageRequest) -> Result<(), String> {
        let (name, added_bytes, is_append) = match &request {
            StorageRequest::WriteFile { name, parts, .. } => (name, Some(count_bytes(parts)), false),
            StorageRequest::ReplaceLog { name, records } => (name, Some(count_bytes(records)), false),
            StorageRequest::AppendLog { name, record, .. } => (name, Some(record.len() as u64), true),
            StorageRequest::Delete { name } => (name, None, false),
        };
        if let Some(Err(error)) = added_bytes.map(|added_bytes| self.check_limit(name, added_bytes)) {
            return self.store.execute_in_reserve(&request).and_then(Result::ok).ok_or(error);
        }
        if let StorageRequest::WriteFile { parts, reserved_snapshot_count: Some(count), .. } = &request {
            self.check_working_space(name, count_bytes(parts), *count)?;
        }
        self.store.execute_request(&request).map_err(|error| error.to_string())?;
        let kept_bytes = self.byte_counts.remove(name).filter(|_| is_append).unwrap_or(0);
        self.byte_counts.extend(added_bytes.map(|added_bytes| (name.clone(), kept_bytes + added_bytes)));
        Ok(())
    }

    fn count_used_bytes(&self) -> u64 {
        self.byte_counts.values().sum::<u64>() + self.store.count_reserved_bytes()
    }

    fn count_free_bytes(&self) -> u64 {
        (self.byte_limit.saturating_sub(self.count_used_bytes()))
            .min(get_available_disk_bytes(self.store.get_directory()).unwrap_or(u64::MAX))
    }

    /// A checkpoint is one snapshot, and must leave the space in which the stage's segments are written, and that of
    /// `reserved_snapshot_count` snapshots.
    fn check_working_space(
        &self,
        name: &str,
        checkpoint_bytes: u64,
        reserved_snapshot_count: u64,
    ) -> Result<(), String> {
        let working_files = self.byte_counts.iter().filter(|(name, _)| !name.ends_with(ARCHIVE_SUFFIX));
        let reserved_bytes = self.segment_bytes.saturating_sub(working_files.map(|(_, byte_count)| byte_count).sum())
            + reserved_snapshot_count * checkpoint_bytes;
        let free_bytes = self.count_free_bytes();
        if checkpoint_bytes + reserved_bytes <= free_bytes {
            return Ok(());
        }
        Err(format!(
            "cannot write {checkpoint_bytes} bytes to {name}: the stage needs {reserved_bytes} of the {free_bytes} bytes that \
             the disk and --max-disk leave; release a checkpoint or lower checkpoints.periodic_count"
        ))
    }

    /// A replaced file exists beside its replacement until the rename, so both count.
    fn check_limit(&self, name: &str, added_bytes: u64) -> Result<(), String> {
        let used_bytes = self.count_used_bytes();
        if used_bytes + added_bytes <= self.byte_limit {
            return Ok(());
        }
        Err(format!(
            "cannot write {added_bytes} bytes to {name}: {used_bytes} of the {} bytes of --max-disk are in use",
            self.byte_limit
        ))
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_storage::OsFileSystem;

    use super::*;

    #[test]
    fn refuses_writes_beyond_the_limit_until_space_is_freed() {
        let directory = tempfile::tempdir().unwrap();
        let (store, contents) = Store::open(OsFileSystem::open(directory.path().join("state")).unwrap()).unwrap();
        let mut store = LimitedStore::new(store, &contents.into(), 100);
        let create_write = |name: &str| StorageRequest::WriteFile {
            name: name.into(),
            parts: vec![vec![0; 30].into(); 2],
            reserved_snapshot_count: None,
        };
        store.execute_request(create_write("first")).unwrap();
        assert!(store.execute_request(create_write("second")).unwrap_err().contains("--max-disk"));
        store.execute_request(StorageRequest::Delete { name: "first".into() }).unwrap();
        store.execute_request(create_write("second")).unwrap();
    }

    #[test]
    fn checkpoints_leave_the_working_space_of_the_stage() {
        let directory = tempfile::tempdir().unwrap();
        let (store, contents) = Store::open(OsFileSystem::open(directory.path().join("state")).unwrap()).unwrap();
        let mut store = LimitedStore::new(store, &contents.into(), 500);
        store.segment_bytes = 320;
        let mut write_file = |name: String, byte_count| {
            let (parts, reserved_snapshot_count) =
                (vec![vec![0; byte_count].into()], name.starts_with("checkpoint").then_some(0));
            store.execute_request(StorageRequest::WriteFile { name, parts, reserved_snapshot_count })
        };
        write_file("stage-1".into(), 60).unwrap();
        let results = Vec::from_iter((0..8).map(|index| write_file(format!("checkpoint-{index}.archive"), 60)));
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 3);
        assert!(results[3].as_ref().unwrap_err().contains("checkpoints.periodic_count"));
        write_file("stage-2".into(), 200).unwrap();
        write_file("recovery1-0.archive".into(), 60).unwrap();
    }
}
