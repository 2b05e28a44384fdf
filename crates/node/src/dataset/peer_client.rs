//! Concurrent requests for ranges of the dataset's files to other members of stage 0.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shapeshift_data::is_hash_file_name;
use shapeshift_protocol::blob::CHUNK_SIZE;
use shapeshift_protocol::identity::PublicKey;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use super::remote::FileRange;
use crate::file_transfer::{CHUNK_TIMEOUT, FileMessage, RETRY_DELAY, SendFileMessage};

/// The chunks of one range that are in transit: twice the bandwidth-delay product of 100 Mbit/s and 80 ms.
const WINDOW_CHUNK_COUNT: usize = 8;

struct PendingRequest {
    peer: PublicKey,
    name: String,
    range: Range<u64>,
    reply: oneshot::Sender<FileRange>,
}

pub(crate) struct PeerClient {
    /// The other members of stage 0, each with whether it is an available replica. Nobody else receives tokens.
    pub(super) peers: watch::Receiver<BTreeMap<PublicKey, bool>>,
    pub(super) send_message: SendFileMessage,
    requests: Mutex<Vec<PendingRequest>>,
    /// When each peer last answered its oldest request.
    progress_times: Mutex<BTreeMap<PublicKey, Instant>>,
}

impl PeerClient {
    pub fn new(peers: watch::Receiver<BTreeMap<PublicKey, bool>>, send_message: SendFileMessage) -> Self {
        Self { peers, send_message, requests: Mutex::default(), progress_times: Mutex::default() }
    }

    /// Completes the requests that `reply` answers. Those for a file that `peer` lacks lose their sender.
    pub(super) fn handle_reply(&self, peer: PublicKey, reply: FileMessage) {
        let mut requests = self.requests.lock();
        requests.retain(|request| !request.reply.is_closed());
        let FileMessage::Chunk { name, offset, bytes, file_byte_count } = reply else {
            // The refusal names no file. A peer of 0.2.0 refuses only the requests for block hashes.
            return match requests.iter().position(|request| request.peer == peer && is_hash_file_name(&request.name)) {
                Some(index) => drop(requests.remove(index)),
                None => requests.retain(|request| request.peer != peer),
            };
        };
        let count_bytes =
            |request: &PendingRequest| request.range.end.min(file_byte_count).saturating_sub(offset) as usize;
        let is_answered = |request: &PendingRequest| {
            (request.peer, &request.name, request.range.start) == (peer, &name, offset)
                && count_bytes(request) <= bytes.len()
        };
        if requests.iter().find(|request| request.peer == peer).is_some_and(is_answered) {
            let mut progress_times = self.progress_times.lock();
            progress_times.retain(|_, time| time.elapsed() < CHUNK_TIMEOUT);
            progress_times.insert(peer, Instant::now());
        }
        for request in requests.extract_if(.., |request| is_answered(request)).filter(|_| file_byte_count > 0) {
            let bytes = bytes[..count_bytes(&request)].to_vec();
            let _ = request.reply.send(FileRange { bytes, file_byte_count });
        }
    }

    pub(super) async fn read_range(&self, peer: PublicKey, name: &str, range: Range<u64>) -> io::Result<FileRange> {
        let chunks = stream::iter(range.clone().step_by(CHUNK_SIZE))
            .map(|start| self.read_chunk(peer, name, start..range.end.min(start + CHUNK_SIZE as u64)));
        let (mut chunks, mut result) = (chunks.buffered(WINDOW_CHUNK_COUNT), FileRange::default());
        while let Some(chunk) = chunks.try_next().await? {
            result.bytes.extend(chunk.bytes);
            result.file_byte_count = chunk.file_byte_count;
        }
        Ok(result)
    }

    /// Waits while `peer` keeps answering earlier requests, unless the ledger marks it as unavailable meanwhile.
    async fn read_chunk(&self, peer: PublicKey, name: &str, range: Range<u64>) -> io::Result<FileRange> {
        let (offset, byte_count, (reply, mut receiver)) =
            (range.start, Some(range.end - range.start), oneshot::channel());
        {
            let mut requests = self.requests.lock();
            requests.retain(|request| !request.reply.is_closed());
            requests.push(PendingRequest { peer, name: name.into(), range, reply });
        }
        (self.send_message)(peer, FileMessage::Request { name: name.into(), offset, byte_count });
        let get_availability = || self.peers.borrow().get(&peer).copied();
        let (start_time, initial_availability) = (Instant::now(), get_availability());
        loop {
            if let Ok(result) = tokio::time::timeout(RETRY_DELAY, &mut receiver).await {
                return result.map_err(|_| ErrorKind::NotFound.into());
            }
            let progress_time = self.progress_times.lock().get(&peer).map_or(start_time, |time| start_time.max(*time));
            if progress_time.elapsed() > CHUNK_TIMEOUT || get_availability() < initial_availability {
                return Err(ErrorKind::TimedOut.into());
            }
        }
    }
}
