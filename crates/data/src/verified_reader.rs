//! Reads ranges of a dataset's files, and verifies every byte against the manifest each time.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use lru::LruCache;
use parking_lot::Mutex;

use crate::block_hashes::{BLOCK_BYTES, BlockHashes, encode_block_hashes, get_hash_file_name};
use crate::error::{DataError, WithPath};
use crate::file_store::FileStore;
use crate::manifest::DatasetFile;

/// The files whose block hashes stay in memory: 16 MiB for 8 GiB of shards.
const CACHED_HASH_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
const MAX_REPORTED_FILE_COUNT: usize = 1024;

/// Returns the remote stores in the order in which they are tried.
pub type RemoteStores = Box<dyn Fn() -> Vec<Arc<dyn FileStore>> + Send + Sync>;

/// What has failed since the last [`VerifiedReader::take_failures`].
#[derive(Default)]
pub struct ReadFailures {
    /// The files whose local copy is unreadable or wrong, each with its error.
    pub corrupt_files: BTreeMap<DatasetFile, String>,
    /// Whether a file was in no local store.
    pub has_absent_file: bool,
}

/// Returns each range from the first store that has it intact.
pub struct VerifiedReader {
    local_stores: Vec<Arc<dyn FileStore>>,
    list_remote_stores: RemoteStores,
    hashes: Mutex<LruCache<[u8; 32], Arc<BlockHashes>>>,
    failures: Mutex<ReadFailures>,
}

fn is_absent(error: &DataError) -> bool {
    matches!(error, DataError::Io { error, .. } if error.kind() == ErrorKind::NotFound)
}

fn read_exact_range(store: &dyn FileStore, name: &str, range: Range<u64>) -> Result<Vec<u8>, DataError> {
    let result = store.read_range(name, range.clone()).and_then(|bytes| match bytes.len() as u64 {
        length if length == range.end - range.start => Ok(bytes),
        _ => Err(ErrorKind::UnexpectedEof.into()),
    });
    result.with_path(&store.get_path(name))
}

fn read_hashes(store: &dyn FileStore, file: &DatasetFile) -> Option<BlockHashes> {
    let range = 0..BlockHashes::count_encoded_bytes(file);
    BlockHashes::decode(file, &store.read_range(&get_hash_file_name(&file.hash), range).ok()?)
}

fn report_mismatch(store: &dyn FileStore, file: &DatasetFile, Range { start, end }: Range<u64>) -> DataError {
    store.record_mismatch(file, start..end);
    let reason = format!("bytes {start} to {end} do not match the hash in the manifest");
    DataError::from_invalid_file(&store.get_path(&file.name), reason)
}

impl VerifiedReader {
    /// The first of `local_stores`, which must not be empty, keeps the block hashes that the reader computes.
    pub fn new(local_stores: Vec<Arc<dyn FileStore>>, list_remote_stores: RemoteStores) -> Self {
        let hashes = Mutex::new(LruCache::new(CACHED_HASH_FILE_COUNT));
        Self { local_stores, list_remote_stores, hashes, failures: Mutex::default() }
    }

    /// Reads `range`, which must lie within `file`, from a local store or else a remote one.
    pub(crate) fn read_range(&self, file: &DatasetFile, range: Range<u64>) -> Result<Vec<u8>, DataError> {
        self.read_range_with(file, range, &self.list_remote_stores)
    }

    /// Reads `range`, which must lie within `file`, from a local store or else one of `list_remote_stores`.
    pub fn read_range_with(
        &self,
        file: &DatasetFile,
        range: Range<u64>,
        list_remote_stores: &RemoteStores,
    ) -> Result<Vec<u8>, DataError> {
        self.read_local_range(file, range.clone())
            .or_else(|error| self.read_from_any_store(&list_remote_stores(), file, range, Some(error)))
    }

    fn read_local_range(&self, file: &DatasetFile, range: Range<u64>) -> Result<Vec<u8>, DataError> {
        self.read_from_any_store(&self.local_stores, file, range, None).inspect_err(|error| {
            let mut failures = self.failures.lock();
            if is_absent(error) {
                failures.has_absent_file = true;
            } else if failures.corrupt_files.len() < MAX_REPORTED_FILE_COUNT {
                failures.corrupt_files.insert(file.clone(), error.to_string());
            }
        })
    }

    /// Reads all of `file` from a local store or else a remote one, without recording a failure.
    pub fn read_file(&self, file: &DatasetFile) -> Result<Vec<u8>, DataError> {
        let stores = [self.local_stores.clone(), (self.list_remote_stores)()].concat();
        self.read_from_any_store(&stores, file, 0..file.byte_count, None)
    }

    /// Returns the encoded block hashes of `file`, from the same stores as [`Self::read_range_with`].
    pub fn read_hashes_with(&self, file: &DatasetFile, list_remote_stores: &RemoteStores) -> Option<Vec<u8>> {
        let mut stores = self.local_stores.iter().cloned().chain(list_remote_stores());
        stores.find_map(|store| Some(self.load_hashes(&*store, file, None).ok()?.encode()))
    }

    /// Returns and clears the recorded failures.
    pub fn take_failures(&self) -> ReadFailures {
        std::mem::take(&mut self.failures.lock())
    }

    /// A failure names the first store that has the file, if any has.
    fn read_from_any_store(
        &self,
        stores: &[Arc<dyn FileStore>],
        file: &DatasetFile,
        range: Range<u64>,
        earlier_error: Option<DataError>,
    ) -> Result<Vec<u8>, DataError> {
        let mut errors = Vec::from_iter(earlier_error);
        for store in stores {
            match self.read_from_store(&**store, file, range.clone()) {
                Ok(bytes) => return Ok(bytes),
                Err(error) => errors.push(error),
            }
            store.record_failure();
        }
        Err(errors.into_iter().min_by_key(is_absent).expect("there is a local store"))
    }

    /// Reads `range`, which must lie within `file`, from `store` only.
    pub fn read_from_store(
        &self,
        store: &dyn FileStore,
        file: &DatasetFile,
        range: Range<u64>,
    ) -> Result<Vec<u8>, DataError> {
        let first_block_index = range.start / BLOCK_BYTES;
        let blocks = first_block_index * BLOCK_BYTES..range.end.next_multiple_of(BLOCK_BYTES).min(file.byte_count);
        let mut bytes = read_exact_range(store, &file.name, blocks.clone())?;
        let hashes = self.load_hashes(store, file, (blocks == (0..file.byte_count)).then_some(&bytes))?;
        let mut indexed_blocks = (first_block_index..).zip(bytes.chunks(BLOCK_BYTES as usize));
        if !indexed_blocks.all(|(index, block)| hashes.verify_block(index, block)) {
            return Err(report_mismatch(store, file, blocks));
        }
        bytes.truncate((range.end - blocks.start) as usize);
        bytes.drain(..(range.start - blocks.start) as usize);
        Ok(bytes)
    }

    /// Returns the block hashes from memory or from their file, or else computes them from the copy in `store`.
    /// `contents` is that copy, if the caller has read all of it.
    fn load_hashes(
        &self,
        store: &dyn FileStore,
        file: &DatasetFile,
        contents: Option<&[u8]>,
    ) -> Result<Arc<BlockHashes>, DataError> {
        if let Some(hashes) = self.hashes.lock().get(&file.hash) {
            return Ok(hashes.clone());
        }
        let mut stores = self.local_stores.iter().map(|store| &**store).chain([store]);
        let hashes = match BlockHashes::decode(file, &[]).or_else(|| stores.find_map(|store| read_hashes(store, file)))
        {
            Some(hashes) => hashes,
            None => {
                let encoded = match contents {
                    Some(contents) => encode_block_hashes(contents),
                    None => encode_block_hashes(&read_exact_range(store, &file.name, 0..file.byte_count)?),
                };
                let hashes = BlockHashes::decode(file, &encoded);
                let hashes = hashes.ok_or_else(|| report_mismatch(store, file, 0..file.byte_count))?;
                self.local_stores[0].cache_hashes(&get_hash_file_name(&file.hash), &encoded);
                hashes
            }
        };
        Ok(self.hashes.lock().get_or_insert(file.hash, || Arc::new(hashes)).clone())
    }
}
