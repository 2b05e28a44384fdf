//! Downloads a file in chunks from any of several peers.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use shapeshift_protocol::blob::CHUNK_SIZE;
use shapeshift_protocol::download::Downloader;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_storage::read_file_range;
use tokio::sync::{mpsc, watch};

/// A request at this offset returns an empty chunk, and thereby the size of the file.
const SIZE_REQUEST_OFFSET: u64 = u64::MAX;
pub(crate) const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);

/// The time to wait for a source's next chunk. It follows the recent waits, because a slow link needs longer than
/// `CHUNK_TIMEOUT` for one chunk.
#[derive(Clone, Copy)]
pub(crate) struct ChunkTimeout(pub Duration);

impl Default for ChunkTimeout {
    fn default() -> Self {
        Self(CHUNK_TIMEOUT)
    }
}

impl ChunkTimeout {
    /// Covers three chunks in half of the lowest upload limit.
    pub const MAX: Duration = Duration::from_secs(130);
    const WAIT_FACTOR: u32 = 3;
    const DECAY_PER_CHUNK: f64 = 0.95;

    pub fn record_wait(&mut self, duration: Duration) {
        self.0 =
            self.0.mul_f64(Self::DECAY_PER_CHUNK).max(Self::WAIT_FACTOR * duration).clamp(CHUNK_TIMEOUT, Self::MAX);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FileMessage {
    /// With `byte_count`, a missing file is answered by a `Chunk` whose `file_byte_count` is 0, which names the request.
    Request {
        name: String,
        offset: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        byte_count: Option<u64>,
    },
    Chunk {
        name: String,
        offset: u64,
        bytes: Bytes,
        file_byte_count: u64,
    },
    Unavailable,
}

pub(crate) type SendFileMessage = Box<dyn Fn(PublicKey, FileMessage) + Send + Sync>;

/// The messages of one kind of file exchange.
pub(crate) struct FileChannel {
    /// The possible sources.
    pub peers: watch::Receiver<BTreeSet<PublicKey>>,
    pub incoming: mpsc::Receiver<(PublicKey, FileMessage)>,
    pub send_message: SendFileMessage,
}

impl FileChannel {
    /// Returns a file of at most `max_bytes`. When a source fails, a random one continues the file.
    ///
    /// The caller can verify only the whole file, so one source at a time is used: otherwise a single faulty peer would
    /// corrupt every attempt.
    pub async fn fetch_file(&mut self, name: &str, max_bytes: u64) -> Vec<u8> {
        // The blob's ID is its size, so that sources which disagree about it do not share chunks.
        let (mut downloader, mut previous_byte_count) = (Downloader::default(), None);
        let mut timeout = ChunkTimeout::default();
        loop {
            if let Some((source, byte_count)) = self.find_source(name).await.filter(|(_, count)| *count <= max_bytes) {
                if previous_byte_count.replace(byte_count) != Some(byte_count) {
                    downloader = Downloader::default();
                    downloader.add_blob(byte_count, byte_count as usize);
                }
                downloader.add_source(byte_count, source, Instant::now());
                self.fetch_chunks(&mut downloader, source, name, byte_count, &mut timeout).await;
                if downloader.is_complete(byte_count) {
                    let chunks = downloader.remove_blob(byte_count);
                    return crate::dataset::run_blocking(move || chunks.concat()).await;
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns a random peer and its size of the file, unless it lacks the file or does not answer.
    async fn find_source(&mut self, name: &str) -> Option<(PublicKey, u64)> {
        let source = self.peers.borrow().iter().copied().choose(&mut rand::rng())?;
        (self.send_message)(
            source,
            FileMessage::Request { name: name.into(), offset: SIZE_REQUEST_OFFSET, byte_count: None },
        );
        match self.receive_reply(source, name, CHUNK_TIMEOUT).await? {
            FileMessage::Chunk { file_byte_count, .. } => Some((source, file_byte_count)),
            _ => None,
        }
    }

    /// Runs until the file is complete or `source` has failed.
    async fn fetch_chunks(
        &mut self,
        downloader: &mut Downloader<PublicKey, u64>,
        source: PublicKey,
        name: &str,
        byte_count: u64,
        timeout: &mut ChunkTimeout,
    ) {
        while !downloader.is_complete(byte_count) && downloader.has_source(byte_count, source) {
            for (_, _, index) in downloader.schedule_requests(Instant::now()) {
                let offset = (index * CHUNK_SIZE) as u64;
                (self.send_message)(source, FileMessage::Request { name: name.into(), offset, byte_count: None });
            }
            let start_time = tokio::time::Instant::now();
            let reply = self.receive_reply(source, name, timeout.0).await;
            timeout.record_wait(start_time.elapsed());
            let Some(FileMessage::Chunk { offset, bytes, .. }) = reply else {
                return downloader.remove_source(source);
            };
            let (index, now) = (offset as usize / CHUNK_SIZE, Instant::now());
            if bytes.len() > CHUNK_SIZE {
                downloader.remove_source(source);
            } else if downloader.receive_chunk(source, byte_count, index, now) {
                downloader.insert_chunk(byte_count, index, bytes);
            }
        }
    }

    /// Returns `Unavailable` or a chunk of `expected_name` from `source`, or `None` after `timeout`.
    async fn receive_reply(
        &mut self,
        source: PublicKey,
        expected_name: &str,
        timeout: Duration,
    ) -> Option<FileMessage> {
        let deadline = tokio::time::Instant::now() + timeout;
        loop {
            match tokio::time::timeout_at(deadline, self.incoming.recv()).await.ok()?? {
                (peer, FileMessage::Request { .. }) => (self.send_message)(peer, FileMessage::Unavailable),
                (peer, _) if peer != source => {}
                (_, FileMessage::Chunk { name, .. }) if name != expected_name => {}
                (_, reply) => return Some(reply),
            }
        }
    }
}

/// Answers a request for the chunk of `name` at `offset` from the file at `path`. It blocks.
pub(crate) fn read_chunk(path: &Path, name: String, offset: u64) -> std::io::Result<FileMessage> {
    let file_byte_count = path.metadata()?.len();
    let [start, end] = [offset, offset.saturating_add(CHUNK_SIZE as u64)].map(|it| it.min(file_byte_count) as usize);
    Ok(FileMessage::Chunk { name, offset, bytes: read_file_range(path, start..end)?, file_byte_count })
}
