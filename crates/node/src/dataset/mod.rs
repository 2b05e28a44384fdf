//! A member of stage 0 reads the dataset from its disk, an object store and its peers, and verifies it against the
//! genesis (`journal/check-at-use.md`).

mod copy_budget;
mod http_source;
mod peer_client;
mod remote;
mod replication;
mod s3;
mod server;
mod store_record;
mod succession;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use shapeshift_data::{
    Dataset, DatasetManifest, DirectoryStore, FileStore, HuggingFaceTokenizer, Prefetcher, Tokenizer, VerifiedReader,
};
use shapeshift_protocol::identity::PublicKey;
pub(crate) use shapeshift_protocol::io::DATASET_WAIT_REASON;
use shapeshift_protocol::status::DownloadProgress;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

pub(crate) use self::copy_budget::CopyBudget;
pub use self::http_source::HttpSource;
pub(crate) use self::http_source::get_downloaded_bytes;
pub(crate) use self::peer_client::PeerClient;
use self::remote::RemoteSources;
use self::replication::Replication;
use self::server::{ServedDatasets, ServedFiles};
pub(crate) use self::succession::DatasetTracker;
pub use self::succession::locate_dataset;
use crate::error::NodeError;
use crate::file_transfer::{FileMessage, RETRY_DELAY};

/// A dataset of up to this size is copied before the replica takes work, which takes about 20 s at 100 Mbit/s.
const MAX_EAGER_BYTES: u64 = 256 << 20;

/// What `status` shows about the dataset.
#[derive(Clone, Default)]
pub(crate) struct DatasetStatus {
    /// Present while the replica waits for a download.
    pub progress: Option<DownloadProgress>,
    pub wait_reason: Option<String>,
}

/// Where a node finds the dataset.
#[derive(Clone)]
pub(crate) struct DatasetLocations {
    /// The run's `model.document_separator`.
    pub document_separator: Option<u32>,
    /// The manifest's digest in the ledger.
    pub digest: [u8; 32],
    /// Precedes the names of its files in requests: nothing for the genesis's dataset, and otherwise `DIGEST/`.
    pub name_prefix: String,
    /// Receives the files that the node fetches.
    pub own_directory: PathBuf,
    /// The value of `--dataset`, which the node only reads.
    pub given_directory: Option<PathBuf>,
    pub object_store: Option<Arc<HttpSource>>,
    pub copy_budget: CopyBudget,
}

/// What all datasets of a node share.
pub(crate) struct DatasetExchange {
    client: Arc<PeerClient>,
    served_datasets: ServedDatasets,
    prefetcher: OnceLock<Option<Arc<Prefetcher>>>,
    /// That of the first dataset that has opened, with its identity.
    tokenizer: OnceLock<(Option<HuggingFaceTokenizer>, Arc<Tokenizer>)>,
}

impl DatasetExchange {
    /// Starts to handle the `incoming` messages of peers.
    pub fn start(client: PeerClient, incoming: mpsc::Receiver<(PublicKey, FileMessage)>) -> Arc<Self> {
        let (client, served_datasets) = (Arc::new(client), ServedDatasets::default());
        tokio::spawn(server::handle_messages(incoming, client.clone(), served_datasets.clone()));
        Arc::new(Self { client, served_datasets, prefetcher: OnceLock::new(), tokenizer: OnceLock::new() })
    }
}

/// Opens the dataset, and then keeps the local copy intact.
pub(crate) struct DatasetLoader {
    locations: DatasetLocations,
    sources: Arc<RemoteSources>,
    reader: Arc<VerifiedReader>,
    exchange: Arc<DatasetExchange>,
    pub status: watch::Sender<DatasetStatus>,
}

/// Runs a blocking file operation off the network thread.
pub(crate) async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(operation).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and will drop the caller.
        Err(_) => std::future::pending().await,
    }
}

fn list_shards(directory: &Path, max_depth: usize) -> impl Iterator<Item = walkdir::DirEntry> {
    let entries = WalkDir::new(directory).max_depth(max_depth).follow_links(true).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file() && entry.path().extension().is_some_and(|it| it == "tokens"))
}

/// Whether `directory` has a shard. With a `max_depth` of 2, the later datasets in its subdirectories count too.
pub(crate) fn contains_shard(directory: &Path, max_depth: usize) -> bool {
    list_shards(directory, max_depth).next().is_some()
}

fn report_error(status: &watch::Sender<DatasetStatus>, error: Option<String>) {
    let reason = error.map(|error| format!("{DATASET_WAIT_REASON}: {error}"));
    if let Some(reason) = reason.as_ref().filter(|_| status.borrow().wait_reason.is_none()) {
        tracing::warn!(reason, "waiting for the dataset");
    }
    status.send_modify(|status| status.wait_reason = reason);
}

impl DatasetLocations {
    fn list_directories(&self) -> impl Iterator<Item = &PathBuf> {
        std::iter::once(&self.own_directory).chain(&self.given_directory)
    }

    /// Fails if `--dataset` names another dataset than the genesis. A later one need not be there.
    fn read_local_manifest(&self) -> Result<Option<DatasetManifest>, NodeError> {
        let expected_digest = self.digest;
        if let Some(directory) = self.given_directory.clone().filter(|_| self.name_prefix.is_empty()) {
            match DatasetManifest::read(&directory).map(|manifest| (manifest.get_digest(), manifest)) {
                Ok((digest, manifest)) if digest == expected_digest => return Ok(Some(manifest)),
                // Once the node has a copy of the manifest, a wrong one in --dataset is damage rather than a mistake.
                Ok((digest, _)) if self.find_manifest().is_none() => {
                    return Err(NodeError::WrongDataset { directory, digest, expected_digest });
                }
                _ => {}
            }
        }
        Ok(self.find_manifest())
    }

    fn find_manifest(&self) -> Option<DatasetManifest> {
        let mut manifests = self.list_directories().filter_map(|directory| DatasetManifest::read(directory).ok());
        manifests.find(|manifest| manifest.get_digest() == self.digest)
    }
}

impl DatasetLoader {
    pub fn new(locations: DatasetLocations, exchange: Arc<DatasetExchange>) -> Self {
        let (object_store, name_prefix) = (locations.object_store.clone(), locations.name_prefix.clone());
        let sources = Arc::new(RemoteSources::new(object_store, exchange.client.clone(), name_prefix));
        let create_store = |path: &PathBuf| -> Arc<dyn FileStore> {
            Arc::new(DirectoryStore { path: path.clone(), is_writable: *path == locations.own_directory })
        };
        let (local_stores, remote) = (locations.list_directories().map(create_store).collect(), sources.clone());
        let reader = Arc::new(VerifiedReader::new(local_stores, Box::new(move || remote.list_stores())));
        Self { locations, sources, reader, exchange, status: watch::Sender::default() }
    }

    /// Retries for as long as no source has what it needs. The caller then runs the returned [`Replication`].
    /// `start_serving` gets the dataset as soon as it has its tokenizer, before the copy that training may need.
    pub async fn open_dataset(
        self,
        start_serving: impl FnOnce(Arc<Dataset>),
    ) -> Result<(Arc<Dataset>, Replication), NodeError> {
        let manifest = Arc::new(self.obtain_manifest().await?);
        let sources = self.sources.clone();
        let list_object_stores = Box::new(move || sources.list_object_stores());
        let served_files = Arc::new(ServedFiles::new(manifest.clone(), self.reader.clone(), list_object_stores));
        self.exchange.served_datasets.lock().insert(self.locations.name_prefix.clone(), Arc::downgrade(&served_files));
        let document_separator = self.locations.document_separator;
        let mut replication = Replication::plan(
            self.locations,
            manifest.clone(),
            self.reader.clone(),
            self.sources,
            self.status.clone(),
            served_files,
        )
        .await;
        let mut dataset = loop {
            let (manifest, reader) = (manifest.clone(), self.reader.clone());
            match run_blocking(move || Dataset::from_reader(manifest, &reader)).await {
                Ok(dataset) => break dataset,
                Err(error) => report_error(&self.status, Some(error.to_string())),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        dataset.set_document_separator(document_separator);
        let (identity, tokenizer) =
            self.exchange.tokenizer.get_or_init(|| (manifest.tokenizer.clone(), dataset.get_tokenizer()));
        if *identity == manifest.tokenizer {
            dataset.share_tokenizer(tokenizer.clone());
        }
        let is_small = manifest.count_token_bytes() <= MAX_EAGER_BYTES;
        if !is_small && !replication.is_complete() {
            dataset.set_prefetcher(self.exchange.prefetcher.get_or_init(Prefetcher::start).clone());
        }
        let dataset = Arc::new(dataset);
        start_serving(dataset.clone());
        if is_small {
            replication.copy_pending_files().await;
        }
        self.status.send_replace(DatasetStatus::default());
        Ok((dataset, replication))
    }

    /// Opens the dataset for its tokenizer, if this node has the manifest. It copies nothing.
    pub async fn open_stored_dataset(self) -> Option<Arc<Dataset>> {
        run_blocking(move || Dataset::from_reader(Arc::new(self.locations.find_manifest()?), &self.reader).ok())
            .await
            .map(Arc::new)
    }

    async fn obtain_manifest(&self) -> Result<DatasetManifest, NodeError> {
        let manifest = loop {
            let locations = self.locations.clone();
            if let Some(manifest) = run_blocking(move || locations.read_local_manifest()).await? {
                break manifest;
            }
            match self.sources.fetch_manifest(self.locations.digest, &self.status).await {
                Ok(manifest) => break manifest,
                Err(error) => report_error(&self.status, Some(error)),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        let directory = self.locations.own_directory.clone();
        let store_manifest = move || {
            if !DatasetManifest::read(&directory).is_ok_and(|stored| stored == manifest) {
                manifest.write(&directory).unwrap_or_else(|error| tracing::warn!(%error, "cannot store the manifest"));
            }
            manifest
        };
        Ok(run_blocking(store_manifest).await)
    }
}
