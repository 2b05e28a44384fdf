//! Copies a large snapshot in chunks, which the receiver requests.
//!
//! A source answers a request for its ledger with an offer, so repeated requests to many peers cost no further copies.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::Rng;

use crate::context::Environment;
use crate::identity::PublicKey;
use crate::ledger::{Ledger, Lineage};
use crate::message::{
    AdmissionMessage, Endorsement, FeedMessage, Message, RecoveryMessage, Snapshot, SnapshotKind, SnapshotTransfer,
};
use crate::size_limits::MAX_LEDGER_BYTES;

const MAX_UNCHUNKED_BYTES: usize = 1 << 20;
/// A source with 1 Mbit/s and `MAX_UPLOAD_COUNT` uploads gives each one a chunk in about 4 s.
const CHUNK_BYTES: usize = 16 << 10;
const WINDOW_BYTES: usize = 2 << 20;
/// After this long without a chunk, a download repeats requests. A slow source raises it, up to half of `IDLE_TIMEOUT`.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// After this long without a chunk or a request, a transfer is abandoned.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// One more download may run after each such interval, so that a slow or dishonest source cannot block a node.
const PARALLEL_DOWNLOAD_DELAY: Duration = Duration::from_secs(30);
const MAX_DOWNLOAD_COUNT: usize = 3;
/// Half of them are reserved for vetted members.
const MAX_UPLOAD_COUNT: usize = 32;

type TransferKey = (PublicKey, SnapshotKind);

/// Returns the message that replaces a snapshot of `ledger`, if that is large.
pub(crate) fn create_offer(ledger: &Ledger, kind: SnapshotKind) -> Option<AdmissionMessage> {
    (ledger.count_bytes() > MAX_UNCHUNKED_BYTES).then(|| {
        let offer = SnapshotTransfer::Offer { index: ledger.index, lineage: ledger.get_lineage().clone() };
        AdmissionMessage::SnapshotTransfer(kind, offer)
    })
}

fn is_vetted_peer(ledger: &Ledger, peer: &PublicKey) -> bool {
    ledger.find_member_id(peer).is_some_and(|member_id| ledger.is_quorum_member(member_id))
}

/// Whether a ledger with `index` and `lineage` is newer than `ledger`, or may conflict with it.
fn is_unknown_state(ledger: &Ledger, index: u64, lineage: &Lineage) -> bool {
    index > ledger.index
        || (ledger.compare_generation(index).is_eq() && ledger.get_lineage().contains_history(lineage) != Some(true))
}

struct Upload {
    transfer_id: u64,
    segments: Vec<Bytes>,
    endorsement: Option<Endorsement>,
    request_time: Instant,
}

#[derive(Default)]
pub(crate) struct SnapshotUploads(BTreeMap<TransferKey, Upload>);

impl SnapshotUploads {
    pub fn remove_idle_uploads(&mut self, now: Instant) {
        self.0.retain(|_, upload| now - upload.request_time < IDLE_TIMEOUT);
    }

    /// Whether `transfer_id` is new and there is capacity for it.
    pub fn accepts_upload(&self, ledger: &Ledger, key: TransferKey, transfer_id: u64) -> bool {
        let max_count = if is_vetted_peer(ledger, &key.0) { MAX_UPLOAD_COUNT } else { MAX_UPLOAD_COUNT / 2 };
        self.0.get(&key).map_or(self.0.len() < max_count, |upload| upload.transfer_id != transfer_id)
    }

    pub fn begin_upload(
        &mut self,
        now: Instant,
        key: TransferKey,
        transfer_id: u64,
        (segments, endorsement): (Vec<Bytes>, Option<Endorsement>),
    ) {
        self.0.insert(key, Upload { transfer_id, segments, endorsement, request_time: now });
    }

    pub fn send_chunk(&mut self, environment: &mut Environment, key: TransferKey, transfer_id: u64, offset: usize) {
        let Some(upload) = self.0.get_mut(&key) else { return };
        upload.request_time = environment.now;
        let (mut bytes, mut total_byte_count) = (Vec::new(), 0);
        for segment in &upload.segments {
            let remainder = segment.get(offset.saturating_sub(total_byte_count)..).unwrap_or_default();
            bytes.extend_from_slice(&remainder[..remainder.len().min(CHUNK_BYTES - bytes.len())]);
            total_byte_count += segment.len();
        }
        let (bytes, endorsement) =
            (bytes.into(), upload.endorsement.as_ref().filter(|_| offset == 0).cloned().map(Box::new));
        let chunk = SnapshotTransfer::Chunk { transfer_id, offset, bytes, total_byte_count, endorsement };
        environment.send_public_message(key.0, AdmissionMessage::SnapshotTransfer(key.1, chunk));
    }
}

struct Download {
    transfer_id: u64,
    index: u64,
    lineage: Lineage,
    /// The contiguous prefix of the snapshot.
    bytes: Vec<u8>,
    endorsement: Option<Box<Endorsement>>,
    /// The chunks after a gap, by offset.
    early_chunks: BTreeMap<usize, Bytes>,
    /// The end of the requested chunks.
    next_offset: usize,
    progress_time: Instant,
    request_time: Instant,
    retry_interval: Duration,
}

impl Download {
    /// Requests the chunks that a later one has overtaken. Without such evidence of a loss they may be in the source's
    /// queue, so it requests only the last one, whose arrival reveals the others.
    fn repeat_requests(&mut self, environment: &mut Environment, key: TransferKey) {
        let Some(&end_offset) = self.early_chunks.keys().next_back() else {
            return self.request_chunk(environment, key, self.next_offset - CHUNK_BYTES);
        };
        for offset in (self.bytes.len()..end_offset).step_by(CHUNK_BYTES) {
            if !self.early_chunks.contains_key(&offset) {
                self.request_chunk(environment, key, offset);
            }
        }
    }

    fn request_chunk(&mut self, environment: &mut Environment, (peer, kind): TransferKey, offset: usize) {
        self.request_time = environment.now;
        self.next_offset = self.next_offset.max(offset + CHUNK_BYTES);
        let request = SnapshotTransfer::ChunkRequest { transfer_id: self.transfer_id, offset };
        environment.send_public_message(peer, AdmissionMessage::SnapshotTransfer(kind, request));
    }
}

#[derive(Default)]
pub(crate) struct SnapshotDownloads {
    downloads: BTreeMap<TransferKey, Download>,
    /// The start and the end of the latest period in which downloads paused for less than `IDLE_TIMEOUT`.
    busy_period: Option<(Instant, Instant)>,
}

impl SnapshotDownloads {
    /// Returns the progress of the most advanced download.
    pub fn get_received_byte_count(&self) -> Option<usize> {
        self.downloads.values().map(|download| download.bytes.len()).max()
    }

    pub fn handle_tick(&mut self, environment: &mut Environment, ledger: Option<&Ledger>) {
        let now = environment.now;
        self.downloads.retain(|(_, kind), download| {
            now - download.progress_time < IDLE_TIMEOUT
                && ledger.is_none_or(|ledger| {
                    kind.is_for_restart() || is_unknown_state(ledger, download.index, &download.lineage)
                })
        });
        for (key, download) in &mut self.downloads {
            self.busy_period.get_or_insert((now, now)).1 = now;
            if now - download.request_time.max(download.progress_time) >= download.retry_interval {
                download.repeat_requests(environment, *key);
            }
        }
        self.busy_period.take_if(|(_, end_time)| now - *end_time >= IDLE_TIMEOUT);
    }

    /// Returns whether another download may start, which may replace one that has stalled or is from an open member.
    fn reserve_download(&mut self, now: Instant, ledger: Option<&Ledger>, peer: PublicKey) -> bool {
        let duration = self.busy_period.map_or(Duration::ZERO, |(start_time, _)| now - start_time);
        let is_open = |peer: &PublicKey| ledger.is_some_and(|ledger| !is_vetted_peer(ledger, peer));
        let is_replaceable = |(source, _): &TransferKey, download: &Download| {
            !is_open(&peer) && (is_open(source) || now - download.progress_time >= download.retry_interval)
        };
        let running_count = self.downloads.iter().filter(|(key, download)| !is_replaceable(key, download)).count();
        if running_count >= MAX_DOWNLOAD_COUNT || duration < PARALLEL_DOWNLOAD_DELAY * running_count as u32 {
            return false;
        }
        if self.downloads.len() >= MAX_DOWNLOAD_COUNT {
            let replaceable = self.downloads.iter().filter(|(key, download)| is_replaceable(key, download));
            let shortest = replaceable.min_by_key(|(_, download)| download.bytes.len()).map(|(key, _)| *key);
            self.downloads.retain(|key, _| Some(*key) != shortest);
        }
        true
    }

    /// Returns the replaced message once its last chunk has arrived. The snapshot is not verified yet.
    pub fn handle_message(
        &mut self,
        environment: &mut Environment,
        ledger: Option<&Ledger>,
        key @ (peer, kind): TransferKey,
        is_search_source: bool,
        message: SnapshotTransfer,
    ) -> Option<Message> {
        let now = environment.now;
        match message {
            SnapshotTransfer::Offer { index, lineage }
                if lineage.is_bounded()
                    && ledger
                        .is_none_or(|ledger| kind.is_for_restart() || is_unknown_state(ledger, index, &lineage))
                    && !self.downloads.contains_key(&key)
                    && self.reserve_download(now, ledger, peer) =>
            {
                let download = Download {
                    transfer_id: environment.rng.random(),
                    index,
                    lineage,
                    bytes: Vec::new(),
                    endorsement: None,
                    early_chunks: BTreeMap::new(),
                    next_offset: 0,
                    progress_time: now,
                    request_time: now,
                    retry_interval: RETRY_INTERVAL,
                };
                self.downloads.entry(key).or_insert(download).request_chunk(environment, key, 0);
                None
            }
            SnapshotTransfer::Chunk { transfer_id, offset, bytes, total_byte_count, endorsement } => {
                let download = self.downloads.get_mut(&key).filter(|download| {
                    download.transfer_id == transfer_id
                        && (download.bytes.len()..download.next_offset).step_by(CHUNK_BYTES).any(|it| it == offset)
                        && !download.early_chunks.contains_key(&offset)
                        && bytes.len() == total_byte_count.saturating_sub(offset).clamp(1, CHUNK_BYTES)
                })?;
                // Open identities cost nothing, so they may not make a member allocate much more than its ledger.
                // The ledger of a member that searches for the voters may be of any age, and shows neither the present
                // size nor the present vetted members.
                let is_limited = |ledger: &&Ledger| !is_search_source && !is_vetted_peer(ledger, &peer);
                let open_limit = ledger.filter(is_limited).map(|ledger| 2 * ledger.count_bytes());
                let max_byte_count = open_limit.unwrap_or(MAX_LEDGER_BYTES);
                if total_byte_count > max_byte_count {
                    self.downloads.remove(&key);
                    let reason = format!("a ledger of {total_byte_count} bytes exceeds the limit of {max_byte_count}");
                    environment.reject_message(peer, reason);
                    return None;
                }
                let delay = now - std::mem::replace(&mut download.progress_time, now);
                if offset == download.bytes.len() && download.early_chunks.is_empty() {
                    download.retry_interval = (2 * delay).clamp(RETRY_INTERVAL, IDLE_TIMEOUT / 2);
                }
                download.early_chunks.insert(offset, bytes);
                download.endorsement = download.endorsement.take().or(endorsement);
                while let Some(chunk) = download.early_chunks.remove(&download.bytes.len()) {
                    download.bytes.extend_from_slice(&chunk);
                }
                while download.next_offset < total_byte_count.min(download.bytes.len() + WINDOW_BYTES) {
                    download.request_chunk(environment, key, download.next_offset);
                }
                if download.bytes.len() < total_byte_count {
                    return None;
                }
                let Download { bytes, endorsement, .. } = self.downloads.remove(&key)?;
                let snapshot = Box::new(Snapshot { bytes: bytes.into(), endorsement: endorsement.map(|it| *it) });
                Some(match kind {
                    SnapshotKind::Admission => AdmissionMessage::Ledger(snapshot).into(),
                    SnapshotKind::Feed | SnapshotKind::Fork => Message::Feed(FeedMessage::Snapshot(snapshot)),
                    SnapshotKind::Restart | SnapshotKind::Archive => RecoveryMessage::Ledger(snapshot).into(),
                })
            }
            _ => None,
        }
    }
}
