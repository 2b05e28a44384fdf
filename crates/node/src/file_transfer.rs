//! Downloads a file in chunks from any of several peers.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use shapeshift_protocol::identity::PublicKey;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

const CHUNK_BYTES: usize = 256 << 10;
/// Requests in flight: twice the bandwidth-delay product of 100 Mbit/s and 80 ms.
const WINDOW_CHUNK_COUNT: usize = 8;
pub(crate) const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FileMessage {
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

/// The messages of one kind of file exchange.
pub(crate) struct FileChannel {
    /// The possible sources.
    pub peers: watch::Receiver<BTreeSet<PublicKey>>,
    pub incoming: mpsc::Receiver<(PublicKey, FileMessage)>,
    pub send_message: Box<dyn Fn(PublicKey, FileMessage) + Send + Sync>,
}

impl FileChannel {
    /// Returns at most one chunk more than `max_bytes`. When a source fails, a random one continues the file.
    pub async fn fetch_file(&mut self, name: &str, max_bytes: u64, report_progress: impl Fn(u64)) -> Vec<u8> {
        let mut contents = Vec::new();
        loop {
            let source = self.peers.borrow().iter().copied().choose(&mut rand::rng());
            let mut next_offset = contents.len();
            while let Some(source) = source {
                while next_offset < contents.len() + WINDOW_CHUNK_COUNT * CHUNK_BYTES && next_offset as u64 <= max_bytes
                {
                    (self.send_message)(source, FileMessage::Request { name: name.into(), offset: next_offset as u64 });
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
                (peer, FileMessage::Request { .. }) => (self.send_message)(peer, FileMessage::Unavailable),
                (peer, _) if peer != source => {}
                (_, FileMessage::Unavailable) => return None,
                (_, FileMessage::Chunk { name, offset, bytes }) => {
                    if name == expected_name && offset == expected_offset {
                        return (bytes.len() <= CHUNK_BYTES).then_some(bytes);
                    }
                }
            }
        }
    }
}

pub(crate) fn read_chunk(path: &Path, offset: u64) -> std::io::Result<Bytes> {
    let file = File::open(path)?;
    let mut chunk = vec![0; file.metadata()?.len().saturating_sub(offset).min(CHUNK_BYTES as u64) as usize];
    file.read_exact_at(&mut chunk, offset)?;
    Ok(chunk.into())
}
