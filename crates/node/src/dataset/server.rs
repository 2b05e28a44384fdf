//! Answers the requests of stage 0's members with verified ranges of the local files, or else of the object store.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hex::FromHex;
use parking_lot::Mutex;
use shapeshift_data::{DatasetFile, DatasetManifest, RemoteStores, Shard, VerifiedReader, get_hash_file_name};
use shapeshift_protocol::blob::CHUNK_SIZE;
use shapeshift_protocol::identity::PublicKey;
use tokio::sync::mpsc;

use super::{PeerClient, run_blocking};
use crate::file_transfer::FileMessage;

const MAX_QUEUED_REQUEST_COUNT: usize = 4096;
const CONCURRENT_READ_COUNT: usize = 4;
const MAX_NAME_BYTES: usize = 255;

struct Request {
    peer: PublicKey,
    name: String,
    offset: u64,
    byte_count: Option<u64>,
}

/// The open datasets, by the prefix of their files' names.
pub(super) type ServedDatasets = Arc<Mutex<BTreeMap<String, Weak<ServedFiles>>>>;

pub(super) struct ServedFiles {
    manifest: Arc<DatasetManifest>,
    reader: Arc<VerifiedReader>,
    list_object_stores: RemoteStores,
    manifest_bytes: OnceLock<Bytes>,
    /// By the shard's hash.
    token_counts: OnceLock<BTreeMap<[u8; 32], u64>>,
}

impl ServedFiles {
    pub fn new(manifest: Arc<DatasetManifest>, reader: Arc<VerifiedReader>, list_object_stores: RemoteStores) -> Self {
        Self { manifest, reader, list_object_stores, manifest_bytes: OnceLock::new(), token_counts: OnceLock::new() }
    }

    /// Returns the shard whose hash is the stem of `name`.
    fn find_shard_file(&self, name: &str) -> Option<DatasetFile> {
        let hash = FromHex::from_hex(name.split_once('.')?.0).ok()?;
        let shards = self.manifest.training.iter().chain(&self.manifest.validation);
        let token_counts = self.token_counts.get_or_init(|| shards.map(|it| (it.hash, it.token_count)).collect());
        Some(self.manifest.get_shard_file(&Shard { hash, token_count: *token_counts.get(&hash)? }))
    }

    /// Returns at most `byte_count` bytes at `offset`, and the size of the file. It blocks.
    fn read_chunk(&self, name: &str, offset: u64, byte_count: u64) -> Option<(Bytes, u64)> {
        let clamp_range = |length: u64| offset.min(length)..offset.saturating_add(byte_count).min(length);
        let slice_file = |bytes: &Bytes| {
            let range = clamp_range(bytes.len() as u64);
            Some((bytes.slice(range.start as usize..range.end as usize), bytes.len() as u64))
        };
        if name == DatasetManifest::FILE_NAME {
            return slice_file(self.manifest_bytes.get_or_init(|| self.manifest.to_json().into()));
        }
        let file = self.find_shard_file(name).or_else(|| self.manifest.get_tokenizer_file())?;
        if name == get_hash_file_name(&file.hash) {
            return slice_file(&self.reader.read_hashes_with(&file, &self.list_object_stores)?.into());
        }
        let file = Some(file).filter(|file| file.name == name)?;
        let bytes = self.reader.read_range_with(&file, clamp_range(file.byte_count), &self.list_object_stores).ok()?;
        Some((bytes.into(), file.byte_count))
    }
}

/// Passes replies to `client`, and answers requests from `files`.
pub(super) async fn handle_messages(
    mut incoming: mpsc::Receiver<(PublicKey, FileMessage)>,
    client: Arc<PeerClient>,
    files: ServedDatasets,
) {
    let ((request_sender, mut requests), client) = (mpsc::channel(MAX_QUEUED_REQUEST_COUNT), &client);
    let route_messages = async move {
        while let Some((peer, message)) = incoming.recv().await {
            match message {
                FileMessage::Request { name, offset, byte_count } => {
                    let is_allowed = client.peers.borrow().contains_key(&peer) && name.len() <= MAX_NAME_BYTES;
                    if !is_allowed || request_sender.try_send(Request { peer, name, offset, byte_count }).is_err() {
                        (client.send_message)(peer, FileMessage::Unavailable);
                    }
                }
                reply => client.handle_reply(peer, reply),
            }
        }
    };
    let requests = stream::poll_fn(move |context| requests.poll_recv(context));
    let answer = |request| answer_request(client.clone(), files.clone(), request);
    tokio::join!(route_messages, requests.for_each_concurrent(CONCURRENT_READ_COUNT, answer));
}

async fn answer_request(client: Arc<PeerClient>, files: ServedDatasets, request: Request) {
    let Request { peer, name, offset, byte_count } = request;
    let max_byte_count = byte_count.unwrap_or(u64::MAX).min(CHUNK_SIZE as u64);
    let prefix_length = name.find('/').map_or(0, |index| index + 1);
    let files = files.lock().get(&name[..prefix_length]).and_then(Weak::upgrade);
    let create_reply =
        move || match files.and_then(|files| files.read_chunk(&name[prefix_length..], offset, max_byte_count)) {
            None if byte_count.is_none() => FileMessage::Unavailable,
            chunk => {
                let (bytes, file_byte_count) = chunk.unwrap_or_default();
                FileMessage::Chunk { name, offset, bytes, file_byte_count }
            }
        };
    let reply = run_blocking(create_reply).await;
    (client.send_message)(peer, reply);
}
