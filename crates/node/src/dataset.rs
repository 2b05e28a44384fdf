//! Replicas of stage 0 fetch the dataset's files from each other and verify them against the genesis.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use shapeshift_data::{Dataset, DatasetManifest};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::status::DownloadProgress;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::error::NodeError;

const CHUNK_BYTES: usize = 256 << 10;
/// Requests in flight: twice the bandwidth-delay product of 100 Mbit/s and 80 ms.
const WINDOW_CHUNK_COUNT: usize = 8;
const MAX_MANIFEST_BYTES: u64 = 64 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DatasetMessage {
    Request {
        name: String,
        offset: u64,
    },
    /// A chunk shorter than `CHUNK_BYTES` ends the file.
    Chunk {
        name: String,
        offset: u64,
        bytes: Bytes,
    },
    Unavailable,
}

/// Obtains the dataset, then serves it.
pub(crate) struct DatasetExchange {
    pub directory: PathBuf,
    pub digest: [u8; 32],
    /// The other members of stage 0. Nobody else receives tokens.
    pub peers: watch::Receiver<BTreeSet<PublicKey>>,
    pub incoming: mpsc::Receiver<(PublicKey, DatasetMessage)>,
    pub send_message: Box<dyn Fn(PublicKey, DatasetMessage) + Send + Sync>,
    pub progress: watch::Sender<Option<DownloadProgress>>,
}

/// Opens the dataset in `directory` and checks that it is the one that the genesis names.
pub(crate) fn open_dataset(directory: &Path, expected_digest: [u8; 32]) -> Result<Arc<Dataset>, NodeError> {
    let digest = DatasetManifest::read(directory)?.get_digest();
    if digest != expected_digest {
        return Err(NodeError::WrongDataset { directory: directory.to_owned(), digest, expected_digest });
    }
    Ok(Arc::new(Dataset::open(directory)?))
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

impl DatasetExchange {
    /// Fetches whatever is missing or corrupt, for as long as that takes.
    pub async fn fetch_dataset(&mut self) -> Arc<Dataset> {
        loop {
            let (directory, digest) = (self.directory.clone(), self.digest);
            if let Ok(dataset) = run_blocking(move || open_dataset(&directory, digest)).await {
                self.progress.send_replace(None);
                return dataset;
            }
            if let Err(error) = self.fetch_missing_files().await {
                tracing::warn!(%error, "cannot store the dataset");
                tokio::time::sleep(CHUNK_TIMEOUT).await;
            }
        }
    }

    async fn fetch_missing_files(&mut self) -> Result<(), NodeError> {
        let manifest = loop {
            let bytes = self.fetch_file(DatasetManifest::FILE_NAME, MAX_MANIFEST_BYTES, |_| {}).await;
            match serde_json::from_slice::<DatasetManifest>(&bytes) {
                Ok(manifest) if manifest.get_digest() == self.digest => break manifest,
                _ => tokio::time::sleep(RETRY_DELAY).await,
            }
        };
        std::fs::create_dir_all(&self.directory).map_err(NodeError::describe_io("create", &self.directory))?;
        let (directory, listing) = (self.directory.clone(), manifest.clone());
        let files = run_blocking(move || listing.find_missing_files(&directory)).await;
        let total_bytes: u64 = files.iter().map(|file| file.byte_count).sum();
        let (start_time, mut stored_bytes) = (Instant::now(), 0);
        for file in files {
            let progress = self.progress.clone();
            let report_progress = move |file_bytes: u64| {
                let received_bytes = (stored_bytes + file_bytes).clamp(1, total_bytes.max(1));
                let remaining_ratio = total_bytes.saturating_sub(received_bytes) as f64 / received_bytes as f64;
                let remaining_seconds = Some(start_time.elapsed().as_secs_f64() * remaining_ratio);
                progress.send_replace(Some(DownloadProgress { received_bytes, total_bytes, remaining_seconds }));
            };
            let contents = self.fetch_file(&file.name, file.byte_count, report_progress).await;
            stored_bytes += file.byte_count;
            let directory = self.directory.clone();
            run_blocking(move || file.store(&directory, &contents)).await?;
        }
        let directory = self.directory.clone();
        Ok(run_blocking(move || manifest.write(&directory)).await?)
    }

    /// Returns at most one chunk more than `max_bytes`. When a source fails, a random one continues the file.
    async fn fetch_file(&mut self, name: &str, max_bytes: u64, report_progress: impl Fn(u64)) -> Vec<u8> {
        let mut contents = Vec::new();
        loop {
            let source = self.peers.borrow().iter().copied().choose(&mut rand::rng());
            let mut next_offset = contents.len();
            while let Some(source) = source {
                while next_offset < contents.len() + WINDOW_CHUNK_COUNT * CHUNK_BYTES && next_offset as u64 <= max_bytes
                {
                    (self.send_message)(
                        source,
                        DatasetMessage::Request { name: name.into(), offset: next_offset as u64 },
                    );
                    next_offset += CHUNK_BYTES;
                }
                let Some(chunk) = self.receive_chunk(source, name, contents.len() as u64).await else { break };
                contents.extend_from_slice(&chunk);
                report_progress(contents.len() as u64);
                if chunk.len() < CHUNK_BYTES || contents.len() as u64 > max_bytes {
                    return contents;
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn receive_chunk(&mut self, source: PublicKey, expected_name: &str, expected_offset: u64) -> Option<Bytes> {
        let deadline = Instant::now() + CHUNK_TIMEOUT;
        loop {
            match tokio::time::timeout_at(deadline, self.incoming.recv()).await.ok()?? {
                (peer, DatasetMessage::Request { .. }) => (self.send_message)(peer, DatasetMessage::Unavailable),
                (peer, _) if peer != source => {}
                (_, DatasetMessage::Unavailable) => return None,
                (_, DatasetMessage::Chunk { name, offset, bytes }) => {
                    if name == expected_name && offset == expected_offset {
                        return (bytes.len() <= CHUNK_BYTES).then_some(bytes);
                    }
                }
            }
        }
    }

    /// Answers the requests of stage 0's members for the files of `dataset`.
    pub async fn serve_dataset(mut self, dataset: &Dataset) {
        let files = dataset.get_manifest().map(DatasetManifest::list_files).unwrap_or_default();
        let names: BTreeSet<_> =
            files.into_iter().map(|file| file.name).chain([DatasetManifest::FILE_NAME.to_owned()]).collect();
        while let Some((peer, message)) = self.incoming.recv().await {
            let DatasetMessage::Request { name, offset } = message else { continue };
            let mut reply = DatasetMessage::Unavailable;
            if names.contains(&name) && self.peers.borrow().contains(&peer) {
                let path = self.directory.join(&name);
                if let Ok(bytes) = run_blocking(move || read_chunk(&path, offset)).await {
                    reply = DatasetMessage::Chunk { name, offset, bytes };
                }
            }
            (self.send_message)(peer, reply);
        }
    }
}

fn read_chunk(path: &Path, offset: u64) -> std::io::Result<Bytes> {
    let file = File::open(path)?;
    let mut chunk = vec![0; file.metadata()?.len().saturating_sub(offset).min(CHUNK_BYTES as u64) as usize];
    file.read_exact_at(&mut chunk, offset)?;
    Ok(chunk.into())
}

#[cfg(test)]
mod tests {
    use shapeshift_data::{PrepareOptions, prepare_dataset};

    use super::*;

    const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

    /// Returns a server of the built-in sample and a client with an empty directory.
    fn connect_exchanges(root: &Path, server_peers: BTreeSet<PublicKey>) -> [DatasetExchange; 2] {
        let digest = prepare_dataset(&PrepareOptions::default(), &root.join("server")).unwrap().get_digest();
        let ((to_server, server_incoming), (to_client, client_incoming)) = (mpsc::channel(64), mpsc::channel(64));
        [
            ("server", KEYS[0], server_peers, server_incoming, to_client),
            ("client", KEYS[1], BTreeSet::from([KEYS[0]]), client_incoming, to_server),
        ]
        .map(|(name, key, peers, incoming, outgoing)| DatasetExchange {
            directory: root.join(name),
            digest,
            peers: watch::channel(peers).1,
            incoming,
            send_message: Box::new(move |_, message| drop(outgoing.try_send((key, message)))),
            progress: watch::channel(None).0,
        })
    }

    fn start_server(mut server: DatasetExchange) {
        tokio::spawn(async move {
            let dataset = server.fetch_dataset().await;
            server.serve_dataset(&dataset).await;
        });
    }

    #[tokio::test]
    async fn member_fetches_the_dataset_and_repairs_a_corrupt_shard() {
        let root = tempfile::tempdir().unwrap();
        let [server, mut client] = connect_exchanges(root.path(), BTreeSet::from([KEYS[1]]));
        start_server(server);
        let dataset = client.fetch_dataset().await;
        let file = dataset.get_manifest().unwrap().list_files().remove(0);
        std::fs::write(client.directory.join(&file.name), "corrupt").unwrap();
        client.fetch_dataset().await;
        file.verify(&client.directory).unwrap();
    }

    #[tokio::test]
    async fn refuses_other_stages_and_unlisted_files() {
        for (peers, name) in [(BTreeSet::new(), DatasetManifest::FILE_NAME), (BTreeSet::from([KEYS[1]]), "../other")] {
            let root = tempfile::tempdir().unwrap();
            std::fs::write(root.path().join("other"), "private").unwrap();
            let [server, mut client] = connect_exchanges(root.path(), peers);
            start_server(server);
            (client.send_message)(KEYS[0], DatasetMessage::Request { name: name.into(), offset: 0 });
            assert!(matches!(client.incoming.recv().await, Some((_, DatasetMessage::Unavailable))));
        }
    }
}
