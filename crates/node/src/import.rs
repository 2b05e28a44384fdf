//! Distribution of an imported model. A first voter that has the converted files sends each member its own stage
//! only, and only until the initial version is saved. Later members fetch their stage from its replicas as usual.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shapeshift_model::{Layout, StageState};
use shapeshift_protocol::blob::CHUNK_SIZE;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::io::{InitialWeights, Input};
use shapeshift_protocol::{Genesis, RunConfig};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::dataset::run_blocking;
use crate::driver::Driver;
use crate::error::NodeError;
use crate::file_transfer::{FileChannel, FileMessage, read_chunk};
use crate::handle::NodeHandle;

const QUEUE_CAPACITY: usize = 4096;
/// More concurrent downloads would only lengthen the importer's send queue until all of them time out.
const MAX_DOWNLOAD_COUNT: usize = 8;
const IDLE_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DOWNLOAD_RETRY_DELAY: Duration = Duration::from_secs(16);
const MAX_HEADER_BYTES: u64 = 1 << 20;

/// Returns the name of a stage's file in the output directory of `shapeshift import`.
pub fn get_stage_file_name(stage_index: usize) -> String {
    format!("stage-{stage_index}.safetensors")
}

struct ImportExchange {
    genesis: Arc<Genesis>,
    directory: Option<PathBuf>,
    channel: FileChannel,
    handle: NodeHandle,
}

/// Obtains this node's imported stage in the background, then answers the other members.
pub(crate) fn start_import(driver: &Driver, genesis: Arc<Genesis>, stage_index: usize) {
    let (sender, incoming) = mpsc::channel(QUEUE_CAPACITY);
    let _ = driver.transport.import_route.set(sender);
    let sources: BTreeSet<_> =
        genesis.voters.iter().map(|voter| voter.public_key).filter(|key| *key != driver.identity).collect();
    let transport = driver.transport.clone();
    let send_message = Box::new(move |peer, message| transport.send_import_message(peer, &message));
    let channel = FileChannel { peers: watch::channel(sources).1, incoming, send_message };
    let (directory, handle) = (driver.settings.import_directory.clone(), driver.handle.clone());
    let mut exchange = ImportExchange { genesis, directory, channel, handle: handle.clone() };
    tokio::spawn(async move {
        if is_unsaved(&handle).await {
            tokio::select! {
                () = wait_for_initial_save(&handle) => {}
                result = exchange.obtain_stage(stage_index) => match result {
                    Ok(bytes) => handle.send_input(Input::InitialWeights(InitialWeights::Imported(bytes))),
                    Err(error) => handle.post_call(|driver| driver.state.failure = Some(error)),
                },
            }
            handle.post_call(|driver| driver.state.import_wait_reason = None);
        }
        let clear_wait_reason = async {
            wait_for_initial_save(&handle).await;
            handle.post_call(|driver| driver.state.import_wait_reason = None);
        };
        tokio::join!(exchange.serve_stages(), clear_wait_reason);
    });
}

fn lacks_save(driver: &mut Driver) -> bool {
    driver.node.get_ledger().is_none_or(|ledger| ledger.saved.is_none())
}

async fn is_unsaved(handle: &NodeHandle) -> bool {
    handle.call_driver(lacks_save).await.unwrap_or(false)
}

async fn wait_for_initial_save(handle: &NodeHandle) {
    while is_unsaved(handle).await {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Parses a stage's file and checks it against the genesis.
fn verify_stage(config: &RunConfig, stage_index: usize, bytes: Vec<u8>) -> Result<Bytes, String> {
    let state = StageState::from_safetensors(&config.model, stage_index, &bytes).map_err(|error| error.to_string())?;
    let (digest, expected_digest) = (state.get_digest(), config.imported_digests[stage_index].0);
    if digest != expected_digest {
        return Err(format!(
            "its digest is {}, but the genesis names {}",
            hex::encode(digest),
            hex::encode(expected_digest)
        ));
    }
    Ok(bytes.into())
}

fn read_stage(directory: &Path, config: &RunConfig, stage_index: usize) -> Result<Bytes, NodeError> {
    let path = directory.join(get_stage_file_name(stage_index));
    let bytes = std::fs::read(&path).map_err(NodeError::describe_io("read", &path))?;
    verify_stage(config, stage_index, bytes).map_err(|reason| NodeError::InvalidFile { path, reason })
}

impl ImportExchange {
    async fn obtain_stage(&mut self, stage_index: usize) -> Result<Bytes, NodeError> {
        while let Some((directory, genesis)) = self.directory.clone().zip(Some(self.genesis.clone())) {
            // The directory may be deleted after the first save, of which a node with an empty disk has yet to learn.
            let reason = match run_blocking(move || read_stage(&directory, &genesis.config, stage_index)).await {
                Err(error @ NodeError::Io { .. }) => format!("this node cannot obtain its imported stage: {error}"),
                result => return result,
            };
            self.report_wait_reason(reason);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let value_count = Layout::new(&self.genesis.config.model, stage_index).get_value_count() as u64;
        let max_bytes = 2 * value_count * size_of::<f64>() as u64 + MAX_HEADER_BYTES;
        let (name, mut retry_delay) = (get_stage_file_name(stage_index), POLL_INTERVAL);
        loop {
            let bytes = self.channel.fetch_file(&name, max_bytes).await;
            let genesis = self.genesis.clone();
            let reason = match run_blocking(move || verify_stage(&genesis.config, stage_index, bytes)).await {
                Ok(bytes) => return Ok(bytes),
                Err(reason) => reason,
            };
            tracing::warn!(reason, "the downloaded stage is invalid");
            self.report_wait_reason(format!("{name} in the --import of a first voter is invalid: {reason}"));
            tokio::time::sleep(retry_delay).await;
            retry_delay = MAX_DOWNLOAD_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// No reason outlasts the initial save.
    fn report_wait_reason(&self, reason: String) {
        self.handle.post_call(|driver| driver.state.import_wait_reason = lacks_save(driver).then_some(reason));
    }

    async fn serve_stages(&mut self) {
        let mut request_times: BTreeMap<PublicKey, Instant> = BTreeMap::new();
        while let Some((peer, message)) = self.channel.incoming.recv().await {
            let FileMessage::Request { name, offset, .. } = message else { continue };
            request_times.retain(|other, time| *other != peer && time.elapsed() < IDLE_DOWNLOAD_TIMEOUT);
            let mut reply = FileMessage::Unavailable;
            if request_times.len() < MAX_DOWNLOAD_COUNT
                && let Some(path) = self.find_permitted_file(peer, &name).await
                && let Some(chunk) = self.read_stage_chunk(path, name, offset).await
            {
                // The last chunk and a request for the size leave no download in progress.
                if matches!(&chunk, FileMessage::Chunk { bytes, .. } if bytes.len() == CHUNK_SIZE) {
                    request_times.insert(peer, Instant::now());
                }
                reply = chunk;
            }
            (self.channel.send_message)(peer, reply);
        }
    }

    async fn read_stage_chunk(&self, path: PathBuf, name: String, offset: u64) -> Option<FileMessage> {
        let read_file = move || read_chunk(&path, name, offset).map_err(NodeError::describe_io("read", &path));
        let result = run_blocking(read_file).await;
        result
            .map_err(|error| self.report_wait_reason(format!("this node cannot send an imported stage: {error}")))
            .ok()
    }

    /// Returns the path of `name` if that is the file of the stage in `peer`'s certificate.
    async fn find_permitted_file(&self, peer: PublicKey, name: &str) -> Option<PathBuf> {
        let directory = self.directory.as_ref()?;
        let find_stage = move |driver: &mut Driver| {
            driver.node.get_ledger().filter(|ledger| ledger.saved.is_none())?;
            driver.node.verify_peer_stage(&peer)
        };
        let stage_index = self.handle.call_driver(find_stage).await.ok()??;
        (name == get_stage_file_name(stage_index)).then(|| directory.join(name))
    }
}
