//! Fetches one blob in verified chunks from several sources at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::blob::{CHUNK_SIZE, compute_blob_id};
use super::transfer::TransferMessage;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::Message;
use crate::status::DownloadProgress;
use crate::version::Digest;

/// A source's window grows from the first to the second, so that a slow source holds few chunks at the end.
const WINDOW_SIZES: (usize, usize) = (2, 8);
/// A source that delivers nothing for this long loses its chunks to the others.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(4);

struct Source {
    requested_chunks: BTreeSet<usize>,
    window_size: usize,
    progress_time: Instant,
}

pub(super) struct Download {
    pub blob_id: Digest,
    chunk_digests: Vec<Digest>,
    chunks: BTreeMap<usize, Bytes>,
    unrequested_chunks: BTreeSet<usize>,
    sources: BTreeMap<MemberId, Source>,
    /// When the first chunk of this process arrived, and how many chunks were present then.
    rate_origin: Option<(Instant, usize)>,
}

impl Download {
    pub fn new(chunk_digests: Vec<Digest>) -> Self {
        Self {
            blob_id: compute_blob_id(&chunk_digests),
            unrequested_chunks: (0..chunk_digests.len()).collect(),
            chunk_digests,
            chunks: BTreeMap::new(),
            sources: BTreeMap::new(),
            rate_origin: None,
        }
    }

    pub fn add_source(&mut self, member_id: MemberId, now: Instant) {
        let source = Source { requested_chunks: BTreeSet::new(), window_size: WINDOW_SIZES.0, progress_time: now };
        self.sources.entry(member_id).or_insert(source);
    }

    pub fn remove_source(&mut self, member_id: MemberId) {
        let released = self.sources.remove(&member_id).into_iter().flat_map(|source| source.requested_chunks);
        self.unrequested_chunks.extend(released.filter(|chunk_index| !self.chunks.contains_key(chunk_index)));
    }

    pub fn has_source(&self, member_id: MemberId) -> bool {
        self.sources.contains_key(&member_id)
    }

    pub fn get_source_count(&self) -> usize {
        self.sources.len()
    }

    /// Stores a chunk and returns whether it matches its digest.
    pub fn insert_chunk(&mut self, chunk_index: usize, bytes: Bytes) -> bool {
        let is_valid = self.chunk_digests.get(chunk_index) == Some(&Digest::from_content(&bytes));
        if is_valid {
            self.unrequested_chunks.remove(&chunk_index);
            self.chunks.insert(chunk_index, bytes);
        }
        is_valid
    }

    pub fn record_delivery(&mut self, sender: MemberId, chunk_index: usize, now: Instant) {
        self.rate_origin.get_or_insert((now, self.chunks.len()));
        if let Some(source) = self.sources.get_mut(&sender) {
            source.requested_chunks.remove(&chunk_index);
            (source.window_size, source.progress_time) = ((source.window_size + 1).min(WINDOW_SIZES.1), now);
        }
    }

    /// Drops sources that have timed out and fills the windows of the others.
    pub fn request_chunks(&mut self, context: &mut Context) {
        let has_failed = |source: &Source| {
            !source.requested_chunks.is_empty() && context.now - source.progress_time > SOURCE_TIMEOUT
        };
        let failed: Vec<_> = self.sources.iter().filter(|(_, source)| has_failed(source)).map(|(id, _)| *id).collect();
        failed.into_iter().for_each(|member_id| self.remove_source(member_id));
        for (member_id, source) in &mut self.sources {
            if source.requested_chunks.is_empty() {
                source.progress_time = context.now;
            }
            while source.requested_chunks.len() < source.window_size
                && let Some(chunk_index) = self.unrequested_chunks.pop_first()
            {
                source.requested_chunks.insert(chunk_index);
                let request = TransferMessage::ChunkRequest { blob_id: self.blob_id, chunk_index };
                context.send(*member_id, Message::Transfer(request));
            }
        }
    }

    pub fn is_complete(&self) -> bool {
        self.chunks.len() == self.chunk_digests.len()
    }

    pub fn into_chunks(self) -> Vec<Bytes> {
        self.chunks.into_values().collect()
    }

    pub fn get_progress(&self, now: Instant) -> DownloadProgress {
        let (received_count, total_count) = (self.chunks.len(), self.chunk_digests.len());
        let remaining_seconds = self.rate_origin.filter(|(_, count)| received_count > *count).map(|(time, count)| {
            (now - time).as_secs_f64() * (total_count - received_count) as f64 / (received_count - count) as f64
        });
        let get_bytes = |chunk_count| (chunk_count * CHUNK_SIZE) as u64;
        DownloadProgress {
            received_bytes: get_bytes(received_count),
            total_bytes: get_bytes(total_count),
            remaining_seconds,
        }
    }
}
