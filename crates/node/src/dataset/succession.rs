//! Follows the ledger from one dataset to the next. A later one is in a subdirectory of each location of the first.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shapeshift_protocol::version::Digest;
use shapeshift_protocol::{Event, Genesis, Input, PublicKey};
use tokio::sync::{mpsc, watch};

use super::{DatasetLoader, DatasetLocations, DatasetStatus, PeerClient, parse_dataset_url};
use crate::error::NodeError;
use crate::file_transfer::FileMessage;
use crate::handle::NodeHandle;
use crate::serving::Inference;
use crate::transport::Transport;

/// Returns where the dataset with `digest` is, if `directory` is for the first one, which has `first_digest`.
pub fn locate_dataset(directory: &Path, first_digest: [u8; 32], digest: Digest) -> PathBuf {
    if digest.0 == first_digest { directory.to_owned() } else { directory.join(hex::encode(digest.0)) }
}

impl DatasetLocations {
    /// Returns the locations of the dataset with `digest`. `self` has those of the first.
    pub fn select_dataset(&self, digest: Digest) -> Result<Self, NodeError> {
        if digest.0 == self.digest {
            return Ok(self.clone());
        }
        let mut url = self.url.as_deref().map(parse_dataset_url).transpose()?;
        if let Some(url) = &mut url {
            url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push(&hex::encode(digest.0));
        }
        let get_subdirectory = |directory: &PathBuf| locate_dataset(directory, self.digest, digest);
        Ok(Self {
            digest: digest.0,
            own_directory: get_subdirectory(&self.own_directory),
            given_directory: self.given_directory.as_ref().map(get_subdirectory).filter(|path| path.exists()),
            url: url.map(String::from),
            disk_byte_limit: self.disk_byte_limit,
        })
    }
}

/// Loads and serves the dataset that the ledger names.
pub(crate) struct DatasetTask {
    pub genesis: Arc<Genesis>,
    pub locations: DatasetLocations,
    pub transport: Transport,
    pub handle: NodeHandle,
    pub inference: Arc<Inference>,
    pub peers: watch::Receiver<BTreeMap<PublicKey, bool>>,
    pub status: watch::Sender<DatasetStatus>,
}

impl DatasetTask {
    pub async fn follow_ledger(
        self,
        mut digests: watch::Receiver<Digest>,
        mut incoming: mpsc::Receiver<(PublicKey, FileMessage)>,
    ) {
        loop {
            let (digest, (sender, receiver)) = (*digests.borrow(), mpsc::channel(1));
            let forward_messages = async {
                while let Some(message) = incoming.recv().await {
                    let _ = sender.send(message).await;
                }
            };
            let wait_for_change = async { digests.wait_for(|next| *next != digest).await.is_ok() };
            tokio::select! {
                Err(error) = self.serve_dataset(digest, receiver) => {
                    return self.handle.post_call(|driver| driver.state.failure = Some(error));
                }
                true = wait_for_change => {}
                () = forward_messages => return,
            }
        }
    }

    async fn serve_dataset(
        &self,
        digest: Digest,
        incoming: mpsc::Receiver<(PublicKey, FileMessage)>,
    ) -> Result<(), NodeError> {
        let transport = self.transport.clone();
        let send_message = Box::new(move |peer, message| transport.send_dataset_message(peer, &message));
        let client = PeerClient::new(self.peers.clone(), send_message);
        let mut loader = DatasetLoader::start(self.locations.select_dataset(digest)?, client, incoming)?;
        loader.status = self.status.clone();
        let (dataset, replication) = loader.open_dataset(&self.genesis.config).await?;
        self.handle.send_input(Input::Dataset(dataset.clone()));
        let report_corruption =
            |reason| self.handle.post_call(|driver| driver.record_event(Event::CorruptionDetected { reason }));
        tokio::join!(
            self.inference.clone().serve_run(self.genesis.config.clone(), dataset),
            replication.maintain_copy(report_corruption)
        );
        Ok(())
    }
}
