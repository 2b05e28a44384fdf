//! Fetches blobs in chunks from several sources at once. The caller sends the requests and verifies the chunks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::blob::CHUNK_SIZE;
use crate::status::DownloadProgress;

const INITIAL_WINDOW_BYTES: usize = 2 * CHUNK_SIZE;
/// A source's window shrinks while its chunks take this much longer than its fastest one, so that a slow source holds
/// no chunks that another could deliver sooner.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Twice the bandwidth-delay product of 100 Mbit/s and 80 ms.
const MAX_WINDOW_BYTES: usize = 8 * CHUNK_SIZE;
/// The most requests that one source has from one downloader.
pub(crate) const MAX_REQUEST_COUNT: usize = 128;
/// Chunks are requested only for the oldest blobs: this many, or more if they fit in `MAX_PREFETCH_BYTES`.
const MIN_PREFETCH_COUNT: usize = 2;
const MAX_PREFETCH_BYTES: usize = 64 << 20;
/// A source that leaves its oldest request unanswered for this long loses its chunks. A late delivery doubles the
/// timeout.
const MIN_SOURCE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_SOURCE_TIMEOUT: Duration = Duration::from_secs(16);
const LATENCY_SAMPLE_COUNT: usize = 4;

struct Request<Id> {
    id: Id,
    index: usize,
    byte_count: usize,
    time: Instant,
}

struct Source<Id> {
    /// Oldest first.
    requests: Vec<Request<Id>>,
    window_bytes: usize,
    /// That of a full chunk.
    min_latency: Duration,
    /// Since when the first of `requests` is the oldest.
    progress_time: Instant,
    /// A later request was answered since then, so the oldest one is lost rather than slow.
    is_overtaken: bool,
}

struct PartialBlob<Peer, Id> {
    id: Id,
    byte_count: usize,
    holders: BTreeSet<Peer>,
    /// `None` while the caller verifies the chunk.
    chunks: BTreeMap<usize, Option<Bytes>>,
    verified_count: usize,
    unrequested_chunks: BTreeSet<usize>,
    /// When the first chunk of this process arrived, and how many chunks were present then.
    rate_origin: Option<(Instant, usize)>,
}

impl<Peer, Id> PartialBlob<Peer, Id> {
    fn count_chunks(&self) -> usize {
        self.byte_count.div_ceil(CHUNK_SIZE)
    }
}

/// A queue of blobs that share their sources' windows. Earlier blobs are requested first.
pub struct Downloader<Peer, Id> {
    blobs: Vec<PartialBlob<Peer, Id>>,
    sources: BTreeMap<Peer, Source<Id>>,
    timed_out_sources: BTreeSet<Peer>,
    source_timeout: Duration,
    /// The number of holders of the last removed blob. They are expected to offer the next ones too.
    expected_holder_count: usize,
    /// The time from request to arrival of the latest chunks, newest first.
    chunk_latencies: VecDeque<Duration>,
}

impl<Peer, Id> Default for Downloader<Peer, Id> {
    fn default() -> Self {
        let (blobs, sources, timed_out_sources, chunk_latencies) = Default::default();
        Self {
            blobs,
            sources,
            timed_out_sources,
            source_timeout: MIN_SOURCE_TIMEOUT,
            expected_holder_count: 0,
            chunk_latencies,
        }
    }
}

impl<Peer: Copy + Ord, Id: Copy + Ord> Downloader<Peer, Id> {
    fn find_blob(&self, id: Id) -> Option<&PartialBlob<Peer, Id>> {
        self.blobs.iter().find(|blob| blob.id == id)
    }

    fn find_blob_mut(&mut self, id: Id) -> Option<&mut PartialBlob<Peer, Id>> {
        self.blobs.iter_mut().find(|blob| blob.id == id)
    }

    /// Appends a blob with a new `id`. The caller bounds `byte_count`.
    pub fn add_blob(&mut self, id: Id, byte_count: usize) {
        let unrequested_chunks = (0..byte_count.div_ceil(CHUNK_SIZE)).collect();
        let (holders, chunks, verified_count, rate_origin) = Default::default();
        self.blobs.push(PartialBlob {
            id,
            byte_count,
            holders,
            chunks,
            verified_count,
            unrequested_chunks,
            rate_origin,
        });
    }

    /// Returns the blob's verified chunks in order.
    pub fn remove_blob(&mut self, id: Id) -> Vec<Bytes> {
        self.sources.values_mut().for_each(|source| source.requests.retain(|request| request.id != id));
        let removed = self.blobs.extract_if(.., |blob| blob.id == id);
        let removed = removed.inspect(|blob| self.expected_holder_count = blob.holders.len());
        removed.flat_map(|blob| blob.chunks.into_values().flatten()).collect()
    }

    /// Records that `peer` can supply the blob.
    pub fn add_source(&mut self, id: Id, peer: Peer, now: Instant) {
        let Some(blob) = self.find_blob_mut(id) else { return };
        blob.holders.insert(peer);
        let source = Source {
            requests: Vec::new(),
            is_overtaken: false,
            window_bytes: INITIAL_WINDOW_BYTES,
            min_latency: Duration::MAX,
            progress_time: now,
        };
        self.sources.entry(peer).or_insert(source);
    }

    /// Records that the source `peer` is sending the whole blob without a request.
    pub fn expect_blob(&mut self, id: Id, peer: Peer, now: Instant) {
        if let Some((blob, source)) = self.blobs.iter_mut().find(|blob| blob.id == id).zip(self.sources.get_mut(&peer))
        {
            while source.assign_next_chunk(blob, now).is_some() {}
        }
    }

    /// Gives the chunks that were requested from `peer` to the other sources.
    pub fn remove_source(&mut self, peer: Peer) {
        self.blobs.iter_mut().for_each(|blob| blob.holders.retain(|holder| *holder != peer));
        for Request { id, index, .. } in self.sources.remove(&peer).into_iter().flat_map(|source| source.requests) {
            if let Some(blob) = self.find_blob_mut(id).filter(|blob| !blob.chunks.contains_key(&index)) {
                blob.unrequested_chunks.insert(index);
            }
        }
    }

    pub fn has_source(&self, id: Id, peer: Peer) -> bool {
        self.find_blob(id).is_some_and(|blob| blob.holders.contains(&peer))
    }

    pub fn count_sources(&self, id: Id) -> usize {
        self.find_blob(id).map_or(0, |blob| blob.holders.len())
    }

    /// Returns the oldest blob that has unrequested chunks.
    pub fn find_unrequested_blob(&self) -> Option<Id> {
        self.blobs.iter().find(|blob| !blob.unrequested_chunks.is_empty()).map(|blob| blob.id)
    }

    /// Returns the shortest time from request to arrival among the latest chunks, or 0.
    pub fn get_chunk_latency(&self) -> Duration {
        self.chunk_latencies.iter().copied().min().unwrap_or_default()
    }

    /// Drops sources that have timed out, and returns the requests that fill the windows of the others.
    pub fn schedule_requests(&mut self, now: Instant) -> Vec<(Peer, Id, usize)> {
        let has_timed_out =
            |source: &Source<Id>| !source.requests.is_empty() && now - source.progress_time > self.source_timeout;
        let timed_out = self.sources.iter().filter(|(_, source)| has_timed_out(source));
        for (peer, is_overtaken) in timed_out.map(|(peer, source)| (*peer, source.is_overtaken)).collect::<Vec<_>>() {
            self.remove_source(peer);
            self.timed_out_sources.extend((!is_overtaken).then_some(peer));
        }
        let (mut requests, mut byte_count) = (Vec::new(), 0);
        for (blob_index, blob) in self.blobs.iter_mut().enumerate() {
            byte_count += blob.byte_count;
            if blob_index >= MIN_PREFETCH_COUNT && byte_count > MAX_PREFETCH_BYTES {
                break;
            }
            // The first source to offer a small blob must leave chunks for the others, or one uplink carries all of it.
            let max_request_count = match self.expected_holder_count {
                count if blob.holders.len() < count => (blob.byte_count / CHUNK_SIZE / count).max(1),
                _ => usize::MAX,
            };
            while !blob.unrequested_chunks.is_empty() {
                let holders = self.sources.iter_mut().filter(|(peer, source)| {
                    let request_count = source.requests.iter().filter(|request| request.id == blob.id).count();
                    blob.holders.contains(peer) && source.has_capacity() && request_count < max_request_count
                });
                let Some((peer, source)) = holders.min_by_key(|(_, source)| source.count_requested_bytes()) else {
                    break;
                };
                requests.extend(source.assign_next_chunk(blob, now).map(|index| (*peer, blob.id, index)));
            }
        }
        requests
    }

    /// Records the arrival of a chunk. If it is needed, returns true, and the caller must then pass it to
    /// [`Self::insert_chunk`] or [`Self::reject_chunk`].
    pub fn receive_chunk(&mut self, peer: Peer, id: Id, index: usize, now: Instant) -> bool {
        if self.timed_out_sources.remove(&peer) {
            self.source_timeout = MAX_SOURCE_TIMEOUT.min(2 * self.source_timeout);
            self.add_source(id, peer, now);
        }
        let Some(source) = self.sources.get_mut(&peer) else { return false };
        if let Some(position) = source.requests.iter().position(|request| (request.id, request.index) == (id, index)) {
            let Request { byte_count, time, .. } = source.requests.remove(position);
            source.is_overtaken = position > 0;
            if position == 0 {
                source.progress_time = now;
            }
            source.adjust_window(byte_count, now - time);
            self.chunk_latencies.push_front(now - time);
            self.chunk_latencies.truncate(LATENCY_SAMPLE_COUNT);
        }
        let blob =
            self.find_blob_mut(id).filter(|blob| index < blob.count_chunks() && !blob.chunks.contains_key(&index));
        let Some(blob) = blob else { return false };
        blob.unrequested_chunks.remove(&index);
        blob.chunks.insert(index, None);
        blob.rate_origin.get_or_insert((now, blob.chunks.len()));
        true
    }

    /// Stores a verified chunk. Returns false if the blob was removed or already has it.
    pub fn insert_chunk(&mut self, id: Id, index: usize, bytes: Bytes) -> bool {
        let Some(blob) = self.find_blob_mut(id).filter(|blob| index < blob.count_chunks()) else { return false };
        blob.unrequested_chunks.remove(&index);
        let is_new = blob.chunks.insert(index, Some(bytes)).flatten().is_none();
        blob.verified_count += usize::from(is_new);
        is_new
    }

    /// Drops the source of an invalid chunk, which is then requested from another.
    pub fn reject_chunk(&mut self, peer: Peer, id: Id, index: usize) {
        if let Some(blob) = self.find_blob_mut(id).filter(|blob| blob.chunks.get(&index) == Some(&None)) {
            blob.chunks.remove(&index);
            blob.unrequested_chunks.insert(index);
        }
        self.remove_source(peer);
    }

    pub fn is_complete(&self, id: Id) -> bool {
        self.find_blob(id).is_some_and(|blob| blob.verified_count == blob.count_chunks())
    }

    /// Returns the total size of the blobs, complete or not.
    pub fn count_bytes(&self) -> usize {
        self.blobs.iter().map(|blob| blob.byte_count).sum()
    }

    /// Returns the progress of the oldest incomplete blob.
    pub fn get_progress(&self, now: Instant) -> Option<DownloadProgress> {
        let blob = self.blobs.iter().find(|blob| blob.verified_count < blob.count_chunks())?;
        let (received_count, total_count) = (blob.verified_count, blob.count_chunks());
        let remaining_seconds = blob.rate_origin.filter(|(_, count)| received_count > *count).map(|(time, count)| {
            (now - time).as_secs_f64() * (total_count - received_count) as f64 / (received_count - count) as f64
        });
        let (received_bytes, total_bytes) = ((received_count * CHUNK_SIZE) as u64, blob.byte_count as u64);
        Some(DownloadProgress { received_bytes, total_bytes, remaining_seconds })
    }
}

impl<Id: Copy + Ord> Source<Id> {
    fn count_requested_bytes(&self) -> usize {
        self.requests.iter().map(|request| request.byte_count).sum()
    }

    fn has_capacity(&self) -> bool {
        self.requests.len() < MAX_REQUEST_COUNT && self.count_requested_bytes() < self.window_bytes
    }

    fn adjust_window(&mut self, byte_count: usize, latency: Duration) {
        if byte_count == CHUNK_SIZE {
            self.min_latency = self.min_latency.min(latency);
        }
        let is_queued = latency.saturating_sub(self.min_latency) > MAX_QUEUE_DELAY;
        let window_bytes = if is_queued { self.window_bytes - byte_count } else { self.window_bytes + byte_count };
        self.window_bytes = window_bytes.clamp(CHUNK_SIZE, MAX_WINDOW_BYTES);
    }

    fn assign_next_chunk<Peer>(&mut self, blob: &mut PartialBlob<Peer, Id>, now: Instant) -> Option<usize> {
        let index = blob.unrequested_chunks.pop_first()?;
        if self.requests.is_empty() {
            (self.progress_time, self.is_overtaken) = (now, false);
        }
        let byte_count = CHUNK_SIZE.min(blob.byte_count - index * CHUNK_SIZE);
        self.requests.push(Request { id: blob.id, index, byte_count, time: now });
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_downloader(byte_counts: &[usize], peers: &[char], now: Instant) -> Downloader<char, usize> {
        let mut downloader = Downloader::default();
        for (id, byte_count) in byte_counts.iter().enumerate() {
            downloader.add_blob(id, *byte_count);
            peers.iter().for_each(|peer| downloader.add_source(id, *peer, now));
        }
        downloader
    }

    #[test]
    fn request_many_small_blobs_at_once() {
        let now = Instant::now();
        assert_eq!(create_downloader(&[1000; 100], &['a'], now).schedule_requests(now).len(), 100);
    }

    #[test]
    fn leave_chunks_for_the_holders_of_the_previous_blob() {
        let now = Instant::now();
        let mut downloader = create_downloader(&[1], &['a', 'b', 'c'], now);
        downloader.remove_blob(0);
        downloader.add_blob(1, 3 * CHUNK_SIZE);
        for (chunk_index, peer) in ['b', 'c', 'a'].into_iter().enumerate() {
            downloader.add_source(1, peer, now);
            assert_eq!(downloader.schedule_requests(now), [(peer, 1, chunk_index)]);
        }
    }

    #[test]
    fn prefetch_only_two_large_blobs() {
        let now = Instant::now();
        let mut downloader = create_downloader(&[MAX_PREFETCH_BYTES; 3], &['a'], now);
        for _ in 0..1000 {
            for (peer, id, index) in downloader.schedule_requests(now) {
                assert!(
                    downloader.receive_chunk(peer, id, index, now) && downloader.insert_chunk(id, index, Bytes::new())
                );
            }
        }
        assert_eq!([0, 1, 2].map(|id| downloader.is_complete(id)), [true, true, false]);
        downloader.remove_blob(0);
        assert_eq!(downloader.schedule_requests(now)[0], ('a', 2, 0));
    }

    #[test]
    fn request_a_rejected_chunk_from_another_source() {
        let now = Instant::now();
        let mut downloader = create_downloader(&[1], &['a', 'b'], now);
        assert_eq!(downloader.schedule_requests(now), [('a', 0, 0)]);
        assert!(downloader.receive_chunk('a', 0, 0, now) && !downloader.receive_chunk('b', 0, 0, now));
        downloader.reject_chunk('a', 0, 0);
        assert_eq!(downloader.schedule_requests(now), [('b', 0, 0)]);
    }

    #[test]
    fn repeat_a_lost_request_while_later_ones_are_answered() {
        let start = Instant::now();
        let mut downloader = create_downloader(&[1, 1], &['a'], start);
        assert_eq!(downloader.schedule_requests(start), [('a', 0, 0), ('a', 1, 0)]);
        (0..2).for_each(|id| downloader.add_source(id, 'b', start));
        assert!(downloader.receive_chunk('a', 1, 0, start + MIN_SOURCE_TIMEOUT));
        assert_eq!(downloader.schedule_requests(start + 2 * MIN_SOURCE_TIMEOUT), [('b', 0, 0)]);
    }

    #[test]
    fn request_less_from_a_source_whose_chunks_are_queued() {
        let start = Instant::now();
        let mut downloader = create_downloader(&[20 * CHUNK_SIZE], &['a', 'b'], start);
        assert_eq!(downloader.schedule_requests(start), [('a', 0, 0), ('b', 0, 1), ('a', 0, 2), ('b', 0, 3)]);
        let end = start + 2 * MAX_QUEUE_DELAY;
        for (peer, index, time) in [('a', 0, start), ('b', 1, start), ('a', 2, start), ('b', 3, end)] {
            assert!(downloader.receive_chunk(peer, 0, index, time));
        }
        let peers = String::from_iter(downloader.schedule_requests(end).into_iter().map(|(peer, ..)| peer));
        assert_eq!(peers, "ababaa");
    }

    #[test]
    fn extend_the_timeout_after_a_late_delivery() {
        let (start, delay) = (Instant::now(), MIN_SOURCE_TIMEOUT + Duration::from_secs(1));
        let mut downloader = create_downloader(&[4 * CHUNK_SIZE], &['a'], start);
        downloader.schedule_requests(start);
        downloader.schedule_requests(start + delay);
        assert_eq!(downloader.count_sources(0), 0);
        assert!(downloader.receive_chunk('a', 0, 0, start + delay));
        assert!(!downloader.schedule_requests(start + delay).is_empty());
        downloader.schedule_requests(start + 2 * delay);
        assert_eq!(downloader.count_sources(0), 1);
    }
}
