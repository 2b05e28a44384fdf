//! The object store and the peers, as the stores of a `VerifiedReader`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use shapeshift_data::{DataError, DatasetFile, DatasetManifest, FileStore, VerifiedReader, is_hash_file_name};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::status::DownloadProgress;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::http_source::HttpSource;
use super::{DatasetStatus, PeerClient, run_blocking};

/// A source that has failed is tried after the others for this long.
const DEMOTION_DURATION: Duration = Duration::from_secs(60);
/// A larger manifest is fetched in parts, and `status` shows its progress.
const MANIFEST_PART_BYTES: u64 = 8 << 20;
const MAX_FAILED_RANGE_COUNT: usize = 1024;

/// The part of a requested range that lies within its file.
#[derive(Default)]
pub(super) struct FileRange {
    pub bytes: Vec<u8>,
    pub file_byte_count: u64,
}

pub(super) struct RemoteSources {
    runtime: Handle,
    http: Option<Arc<HttpSource>>,
    client: Arc<PeerClient>,
    /// See [`super::DatasetLocations::name_prefix`].
    name_prefix: String,
    /// By [`Source::get_peer`].
    failure_times: Mutex<BTreeMap<Option<PublicKey>, Instant>>,
    /// The files that `http` must serve intact before it counts as a verified source.
    queued_files: Mutex<Vec<DatasetFile>>,
    /// The ranges that `http` has failed to serve intact. It is no source until it has served them.
    failed_ranges: Mutex<BTreeMap<DatasetFile, Range<u64>>>,
}

#[derive(Clone)]
enum Source {
    Http(Arc<HttpSource>),
    Peer(PublicKey),
}

#[derive(Clone)]
struct RemoteStore {
    sources: Arc<RemoteSources>,
    source: Source,
}

impl Source {
    fn get_peer(&self) -> Option<PublicKey> {
        if let Self::Peer(peer) = self { Some(*peer) } else { None }
    }
}

impl RemoteSources {
    pub fn new(http: Option<Arc<HttpSource>>, client: Arc<PeerClient>, name_prefix: String) -> Self {
        Self {
            runtime: Handle::current(),
            http,
            client,
            name_prefix,
            failure_times: Mutex::default(),
            queued_files: Mutex::default(),
            failed_ranges: Mutex::default(),
        }
    }

    /// Requires the object store to serve all bytes of `files`.
    pub fn queue_files_for_verification(&self, files: Vec<DatasetFile>) {
        self.queued_files.lock().extend(files);
    }

    pub fn has_failed_ranges(&self) -> bool {
        !self.failed_ranges.lock().is_empty()
    }

    pub fn has_unverified_ranges(&self) -> bool {
        self.has_failed_ranges() || !self.queued_files.lock().is_empty()
    }

    /// Reads one of `failed_ranges`, or else one of `queued_files`, from the object store. It blocks.
    pub fn verify_next_range(self: &Arc<Self>, reader: &VerifiedReader) -> Result<(), DataError> {
        let entry = self.failed_ranges.lock().first_key_value().map(|(file, range)| (file.clone(), range.clone()));
        let entry = entry.or_else(|| self.queued_files.lock().pop().map(|file| (file.clone(), 0..file.byte_count)));
        let Some(((file, range), store)) = entry.zip(self.list_object_stores().pop()) else { return Ok(()) };
        let result = reader.read_from_store(&*store, &file, range.clone()).map(drop);
        match result {
            Ok(()) => self.failed_ranges.lock().remove(&file),
            Err(_) => self.failed_ranges.lock().insert(file, range),
        };
        result
    }

    /// Prefers the object store, which spares the peers' uplinks, and then available replicas in random order.
    fn rank_stores(self: &Arc<Self>) -> Vec<RemoteStore> {
        let mut peers = Vec::from_iter(self.client.peers.borrow().clone());
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|(_, is_available)| !is_available);
        let peers = peers.into_iter().map(|(peer, _)| Source::Peer(peer));
        let mut sources = Vec::from_iter(self.http.clone().map(Source::Http).into_iter().chain(peers));
        let mut failure_times = self.failure_times.lock();
        failure_times.retain(|_, time| time.elapsed() < DEMOTION_DURATION);
        sources.sort_by_key(|source| failure_times.get(&source.get_peer()).copied());
        sources.into_iter().map(|source| RemoteStore { sources: self.clone(), source }).collect()
    }

    pub fn list_stores(self: &Arc<Self>) -> Vec<Arc<dyn FileStore>> {
        self.rank_stores().into_iter().map(|store| Arc::new(store) as _).collect()
    }

    pub fn list_object_stores(self: &Arc<Self>) -> Vec<Arc<dyn FileStore>> {
        let create_store = |http| Arc::new(RemoteStore { sources: self.clone(), source: Source::Http(http) }) as _;
        Vec::from_iter(self.http.clone().map(create_store))
    }

    /// Asks the other available peers if `first_peer` lacks the hashes, which the reader would otherwise compute from the
    /// whole shard.
    async fn fetch_hashes(&self, first_peer: PublicKey, name: &str, range: Range<u64>) -> io::Result<FileRange> {
        let mut peers = self.client.peers.borrow().clone();
        peers.retain(|peer, is_available| *is_available && *peer != first_peer);
        for peer in std::iter::once(first_peer).chain(peers.into_keys()) {
            match self.client.read_range(peer, name, range.clone()).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => return result,
            }
        }
        Err(io::ErrorKind::NotFound.into())
    }

    /// Tries each source once. A failure has the object store's error, or else a peer's.
    pub async fn fetch_manifest(
        self: &Arc<Self>,
        digest: [u8; 32],
        status: &watch::Sender<DatasetStatus>,
    ) -> Result<DatasetManifest, String> {
        let mut errors = BTreeMap::new();
        for store in self.rank_stores() {
            let path = store.get_path(DatasetManifest::FILE_NAME);
            match store.fetch_manifest(digest, status).await {
                Ok(manifest) => return Ok(manifest),
                Err(error) => errors.insert(store.source.get_peer(), format!("{}: {error}", path.display())),
            };
            store.record_failure();
        }
        Err(errors.into_values().next().unwrap_or_else(|| "there is no --dataset, --dataset-url or peer".into()))
    }
}

impl RemoteStore {
    async fn fetch_range(&self, name: &str, range: Range<u64>) -> io::Result<FileRange> {
        let name = &format!("{}{name}", self.sources.name_prefix);
        match &self.source {
            Source::Http(http) => http.read_range(name, range).await,
            Source::Peer(peer) if is_hash_file_name(name) => self.sources.fetch_hashes(*peer, name, range).await,
            Source::Peer(peer) => self.sources.client.read_range(*peer, name, range).await,
        }
    }

    async fn fetch_manifest(
        &self,
        expected_digest: [u8; 32],
        status: &watch::Sender<DatasetStatus>,
    ) -> io::Result<DatasetManifest> {
        let (name, max_byte_count) = (DatasetManifest::FILE_NAME, DatasetManifest::MAX_BYTE_COUNT);
        let byte_count = self.fetch_range(name, 0..1).await?.file_byte_count;
        if !(1..=max_byte_count).contains(&byte_count) {
            return Err(io::Error::other(format!("the file has {byte_count} bytes, expected 1 to {max_byte_count}")));
        }
        let mut bytes = Vec::new();
        for start in (0..byte_count).step_by(MANIFEST_PART_BYTES as usize) {
            if byte_count > MANIFEST_PART_BYTES {
                let progress =
                    DownloadProgress { received_bytes: start, total_bytes: byte_count, remaining_seconds: None };
                status.send_replace(DatasetStatus { progress: Some(progress), wait_reason: None });
            }
            bytes.extend(self.fetch_range(name, start..byte_count.min(start + MANIFEST_PART_BYTES)).await?.bytes);
        }
        let parse_manifest = move || {
            let manifest: DatasetManifest = serde_json::from_slice(&bytes)?;
            let [digest, expected_digest] = [manifest.get_digest(), expected_digest].map(hex::encode);
            if digest != expected_digest {
                return Err(io::Error::other(format!(
                    "its digest is {digest}, but the ledger names {expected_digest}"
                )));
            }
            Ok(manifest)
        };
        run_blocking(parse_manifest).await
    }
}

impl FileStore for RemoteStore {
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (store, name, (sender, receiver)) = (self.clone(), name.to_owned(), std::sync::mpsc::channel());
        // Unlike `Handle::block_on`, this returns an error if the runtime shuts down.
        self.sources.runtime.spawn(async move { drop(sender.send(store.fetch_range(&name, range).await)) });
        Ok(receiver.recv().map_err(io::Error::other)??.bytes)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        let name = format!("{}{name}", self.sources.name_prefix);
        match &self.source {
            Source::Http(http) => PathBuf::from(http.describe_location()).join(name),
            Source::Peer(peer) => format!("{name} of peer {peer}").into(),
        }
    }

    fn record_failure(&self) {
        self.sources.failure_times.lock().insert(self.source.get_peer(), Instant::now());
    }

    fn record_mismatch(&self, file: &DatasetFile, range: Range<u64>) {
        let mut ranges = self.sources.failed_ranges.lock();
        if matches!(self.source, Source::Http(_)) && ranges.len() < MAX_FAILED_RANGE_COUNT {
            ranges.entry(file.clone()).or_insert(range);
        }
    }
}
