//! Concurrent requests for ranges of the dataset's files to other members of stage 0.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shapeshift_protocol::blob::CHUNK_SIZE;
use shapeshift_protocol::identity::PublicKey;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

use super::remote::FileRange;
use crate::file_transfer::{ChunkTimeout, FileMessage, RETRY_DELAY, SendFileMessage};

/// The chunks of one range that are in transit: twice the bandwidth-delay product of 100 Mbit/s and 80 ms.
const WINDOW_CHUNK_COUNT: usize = 8;

struct PendingRequest {
    peer: PublicKey,
    name: String,
    range: Range<u64>,
    /// When the request was sent, or `peer` last answered an earlier one.
    progress_time: Arc<Mutex<Instant>>,
    /// `None` once the reply to an equal request has answered it.
    reply: Option<oneshot::Sender<FileRange>>,
}

impl PendingRequest {
    fn is_awaited(&self) -> bool {
        self.reply.as_ref().is_some_and(|reply| !reply.is_closed())
    }

    /// The chunk of an abandoned request still delays the later ones, so its arrival counts as progress.
    fn may_be_answered(&self) -> bool {
        self.is_awaited() || self.progress_time.lock().elapsed() < ChunkTimeout::MAX
    }
}

pub(crate) struct PeerClient {
    /// The other members of stage 0, each with whether it is an available replica. Nobody else receives tokens.
    pub(super) peers: watch::Receiver<BTreeMap<PublicKey, bool>>,
    pub(super) send_message: SendFileMessage,
    requests: Mutex<Vec<PendingRequest>>,
    timeouts: Mutex<BTreeMap<PublicKey, ChunkTimeout>>,
}

impl PeerClient {
    pub fn new(peers: watch::Receiver<BTreeMap<PublicKey, bool>>, send_message: SendFileMessage) -> Self {
        Self { peers, send_message, requests: Mutex::default(), timeouts: Mutex::default() }
    }

    /// Completes the requests that `reply` answers. Those for a file that `peer` lacks lose their sender.
    pub(super) fn handle_reply(&self, peer: PublicKey, reply: FileMessage) {
        let mut requests = self.requests.lock();
        requests.retain(PendingRequest::may_be_answered);
        let FileMessage::Chunk { name, offset, bytes, file_byte_count } = reply else {
            // The refusal names no file.
            return requests.retain(|request| request.peer != peer);
        };
        let count_bytes =
            |request: &PendingRequest| request.range.end.min(file_byte_count).saturating_sub(offset) as usize;
        let is_answered = |request: &PendingRequest| {
            (request.peer, &request.name, request.range.start) == (peer, &name, offset)
                && count_bytes(request) <= bytes.len()
        };
        let Some(index) = requests.iter().position(is_answered) else { return };
        let mut timeouts = self.timeouts.lock();
        timeouts.entry(peer).or_default().record_wait(requests[index].progress_time.lock().elapsed());
        timeouts.retain(|_, timeout| timeout.0 > ChunkTimeout::default().0);
        for request in requests[index..].iter_mut().filter(|request| request.peer == peer) {
            *request.progress_time.lock() = Instant::now();
            if is_answered(request)
                && let Some(reply) = request.reply.take().filter(|_| file_byte_count > 0)
            {
                let _ = reply.send(FileRange { bytes: bytes[..count_bytes(request)].to_vec(), file_byte_count });
            }
        }
        requests.remove(index);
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
        let progress_time = Arc::new(Mutex::new(Instant::now()));
        {
            let mut requests = self.requests.lock();
            requests.retain(PendingRequest::may_be_answered);
            requests.push(PendingRequest {
                peer,
                name: name.into(),
                range,
                progress_time: progress_time.clone(),
                reply: Some(reply),
            });
        }
        (self.send_message)(peer, FileMessage::Request { name: name.into(), offset, byte_count });
        let get_availability = || self.peers.borrow().get(&peer).copied();
        let initial_availability = get_availability();
        loop {
            if let Ok(result) = tokio::time::timeout(RETRY_DELAY, &mut receiver).await {
                return result.map_err(|_| ErrorKind::NotFound.into());
            }
            let ChunkTimeout(timeout) = self.timeouts.lock().get(&peer).copied().unwrap_or_default();
            if progress_time.lock().elapsed() > timeout || get_availability() < initial_availability {
                return Err(ErrorKind::TimedOut.into());
            }
        }
    }
}
