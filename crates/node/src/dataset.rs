//! Replicas of stage 0 fetch the dataset's files from each other and verify them against the genesis.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shapeshift_data::{Dataset, DatasetManifest};
use shapeshift_protocol::status::DownloadProgress;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::error::NodeError;
use crate::file_transfer::{CHUNK_TIMEOUT, FileChannel, FileMessage, RETRY_DELAY, read_chunk};

const MAX_MANIFEST_BYTES: u64 = 64 << 20;

/// Obtains the dataset, then serves it.
pub(crate) struct DatasetExchange {
    pub directory: PathBuf,
    pub digest: [u8; 32],
    /// Its peers are the other members of stage 0. Nobody else receives tokens.
    pub channel: FileChannel,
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
            let bytes = self.channel.fetch_file(DatasetManifest::FILE_NAME, MAX_MANIFEST_BYTES, |_| {}).await;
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
            let contents = self.channel.fetch_file(&file.name, file.byte_count, report_progress).await;
            stored_bytes += file.byte_count;
            let directory = self.directory.clone();
            run_blocking(move || file.store(&directory, &contents)).await?;
        }
        let directory = self.directory.clone();
        Ok(run_blocking(move || manifest.write(&directory)).await?)
    }

    /// Answers the requests of stage 0's members for the files of `dataset`.
    pub async fn serve_dataset(mut self, dataset: &Dataset) {
        let files = dataset.get_manifest().map(DatasetManifest::list_files).unwrap_or_default();
        let names: BTreeSet<_> =
            files.into_iter().map(|file| file.name).chain([DatasetManifest::FILE_NAME.to_owned()]).collect();
        while let Some((peer, message)) = self.channel.incoming.recv().await {
            let FileMessage::Request { name, offset } = message else { continue };
            let mut reply = FileMessage::Unavailable;
            if names.contains(&name) && self.channel.peers.borrow().contains(&peer) {
                let path = self.directory.join(&name);
                reply = run_blocking(move || read_chunk(&path, name, offset)).await.unwrap_or(reply);
            }
            (self.channel.send_message)(peer, reply);
        }
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_data::{PrepareOptions, prepare_dataset};
    use shapeshift_protocol::identity::PublicKey;
    use tokio::sync::mpsc;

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
            channel: FileChannel {
                peers: watch::channel(peers).1,
                incoming,
                send_message: Box::new(move |_, message| drop(outgoing.try_send((key, message)))),
            },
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
            (client.channel.send_message)(KEYS[0], FileMessage::Request { name: name.into(), offset: 0 });
            assert!(matches!(client.channel.incoming.recv().await, Some((_, FileMessage::Unavailable))));
        }
    }
}
