//! Brings a lagging or empty replica to the saved version while its stage keeps moving.
//!
//! The replica asks peers for the operation after the newest version that it has, and fetches the next operation
//! while it applies the previous one. If no peer has that operation, it fetches a pinned snapshot and continues from
//! there. Nothing that it fetches is trusted until the resulting digest equals the ledger's.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use shapeshift_model::Seed;
use shapeshift_model::compute::{DeriveJob, StoredState, UpdateId, UpdateInputs};

use super::blob::compute_blob_id;
use super::chain::{Chain, Derivation};
use super::chunk_compression::CompressedChunk;
use super::download::Download;
use super::transfer::{OperationOffer, TransferMessage};
use crate::context::Context;
use crate::encoding::encode_versioned;
use crate::event::Event;
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::{MemberId, Transition};
use crate::message::Message;
use crate::migration::version1;
use crate::status::DownloadProgress;
use crate::stored_records::{CHECKED_AT_START, RecordError};
use crate::version::{Digest, Version, VersionRecord};

/// Holds the chunks of a snapshot, so that a restart resumes its download.
const DOWNLOAD_LOG_NAME: &str = "download.log";
const MAX_SOURCE_COUNT: usize = 4;
const MAX_FETCHED_OPERATION_COUNT: usize = 2;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// An available replica waits this long for the last shards of a broadcast before it fetches the update.
const BROADCAST_GRACE: Duration = Duration::from_millis(500);
/// A replica that has been fetching for this long gives up its share of the work.
const LAG_TIMEOUT: Duration = Duration::from_secs(2);
/// A partial snapshot for which no source is found in this many rounds of requests is abandoned.
const MAX_SOURCELESS_ROUND_COUNT: u32 = 3;
/// A learner that has needed this many snapshots without catching up is told that it is too slow.
const MAX_SNAPSHOT_COUNT: u32 = 3;

#[derive(Serialize, Deserialize)]
enum DownloadRecord {
    Header { version: Version, chunk_digests: Vec<Digest> },
    Chunk { chunk_index: usize, bytes: Bytes },
}

enum Target {
    Snapshot(Version),
    Update { record: VersionRecord, learning_rate_scale: f32 },
}

enum FetchedOperation {
    Update { learning_rate_scale: f32, chunks: Vec<Bytes> },
    Fold { seeds: Vec<Seed>, is_frozen: bool },
}

/// One round of requests that name `version`.
struct Round {
    version: Version,
    time: Instant,
    refusals: BTreeSet<MemberId>,
}

#[derive(Default)]
pub(super) struct CatchUp {
    sources: Vec<MemberId>,
    round: Option<Round>,
    download: Option<(Target, Download)>,
    sourceless_round_count: u32,
    /// Each stays here until the chain holds its result.
    operations: VecDeque<(VersionRecord, Option<FetchedOperation>)>,
    /// The downloaded snapshot that is being decoded. The link meanwhile fetches its successor.
    loading_version: Option<Version>,
    behind_since: Option<Instant>,
    fetching_since: Option<Instant>,
    snapshot_count: u32,
    fetched_byte_count: u64,
    has_download_log: bool,
}

fn read_download_records(contents: &StoredContents) -> Result<Vec<DownloadRecord>, RecordError> {
    contents.read_records::<version1::DownloadRecord, _>(DOWNLOAD_LOG_NAME)
}

pub(crate) fn check_download_records(contents: &StoredContents) -> Result<(), RecordError> {
    read_download_records(contents).map(drop)
}

impl CatchUp {
    pub fn new(contents: &StoredContents) -> Self {
        let mut catch_up = Self { has_download_log: contents.logs.contains_key(DOWNLOAD_LOG_NAME), ..Self::default() };
        for record in read_download_records(contents).expect(CHECKED_AT_START) {
            match (record, &mut catch_up.download) {
                (DownloadRecord::Header { version, chunk_digests }, slot) => {
                    *slot = Some((Target::Snapshot(version), Download::new(chunk_digests)));
                }
                (DownloadRecord::Chunk { chunk_index, bytes }, Some((_, download))) => {
                    download.insert_chunk(chunk_index, bytes);
                }
                _ => {}
            }
        }
        catch_up
    }

    pub fn is_lagging(&self, now: Instant) -> bool {
        self.fetching_since.is_some_and(|time| now - time > LAG_TIMEOUT)
    }

    pub fn is_too_slow(&self) -> bool {
        self.snapshot_count >= MAX_SNAPSHOT_COUNT
    }

    pub fn get_progress(&self, now: Instant) -> Option<DownloadProgress> {
        self.download.as_ref().map(|(_, download)| download.get_progress(now))
    }

    /// After an operation or a snapshot turned out wrong, starts over with other sources.
    pub fn discard_operations(&mut self) {
        self.operations.clear();
        self.sources.clear();
    }

    /// The newest version that this replica holds or can compute.
    fn get_frontier(&self, chain: &Chain) -> Option<Version> {
        self.operations.back().map(|(record, _)| record.version).or(chain.get_tip_version()).or(self.loading_version)
    }

    /// Whether the frontier is about to change by other means, or enough operations are waiting.
    fn is_saturated(&self, chain: &Chain) -> bool {
        let is_frontier_changing = chain.is_deriving() && self.operations.is_empty() && self.loading_version.is_none();
        self.operations.len() >= MAX_FETCHED_OPERATION_COUNT || is_frontier_changing
    }

    pub fn advance(&mut self, context: &mut Context, chain: &mut Chain, last_shard_time: Option<Instant>) {
        self.loading_version.take_if(|_| !chain.is_deriving());
        self.advance_download(context, chain);
        self.apply_next_operation(context, chain);
        let saved = context.ledger.get_saved_version(context.stage_index);
        let Some(saved) = saved.filter(|_| !chain.is_anchored(context)) else {
            return self.finish(context, saved);
        };
        if !context.ledger.admission.is_active(context.member_id) {
            return;
        }
        let behind_since = *self.behind_since.get_or_insert(context.now);
        let frontier = self.get_frontier(chain);
        let is_busy = match &self.download {
            Some((Target::Snapshot(_), download)) => download.get_source_count() >= MAX_SOURCE_COUNT,
            Some((Target::Update { .. }, _)) => true,
            None => self.is_saturated(chain),
        };
        let awaits_broadcast = self.fetching_since.is_none()
            && context.ledger.is_available(context.member_id)
            && context.now - last_shard_time.map_or(behind_since, |time| time.max(behind_since)) < BROADCAST_GRACE;
        if is_busy || awaits_broadcast || frontier.is_some_and(|frontier| frontier.position >= saved.position) {
            return;
        }
        self.fetching_since.get_or_insert(context.now);
        match (frontier, &self.download) {
            (Some(parent), _) => self.request_successor(context, chain, parent),
            (None, Some((Target::Snapshot(version), _))) => self.request_snapshot(context, *version),
            (None, _) => self.request_snapshot(context, saved),
        }
    }

    fn finish(&mut self, context: &mut Context, saved: Option<Version>) {
        if let Some(version) = saved.filter(|_| self.fetching_since.is_some()) {
            context.emit_event(Event::CaughtUp { version, byte_count: std::mem::take(&mut self.fetched_byte_count) });
        }
        (self.behind_since, self.fetching_since, self.round, self.snapshot_count) = (None, None, None, 0);
        if std::mem::take(&mut self.has_download_log) {
            context.environment.store(StorageRequest::Delete { name: DOWNLOAD_LOG_NAME.to_owned() });
        }
    }

    fn request_successor(&mut self, context: &mut Context, chain: &mut Chain, parent: Version) {
        if let Some(round) = self.round.as_ref().filter(|round| round.version == parent) {
            let has_timed_out = context.now - round.time > REQUEST_TIMEOUT;
            if !has_timed_out && round.refusals.len() < self.sources.len() {
                return;
            }
            // Only a peer that follows the ledger can say that the operation is gone.
            if round.refusals.iter().any(|source| context.ledger.is_available(*source)) && !chain.is_deriving() {
                (self.round, self.operations) = (None, VecDeque::new());
                return chain.clear();
            }
            if !has_timed_out {
                return;
            }
            self.sources.clear();
        }
        self.send_requests(context, parent, TransferMessage::SuccessorRequest { parent });
    }

    fn request_snapshot(&mut self, context: &mut Context, version: Version) {
        if self.round.as_ref().is_some_and(|round| context.now - round.time <= REQUEST_TIMEOUT) {
            return;
        }
        let download = self.download.as_ref().map(|(_, download)| download);
        self.sources.retain(|source| download.is_some_and(|download| download.has_source(*source)));
        let is_sourceless = download.is_some_and(|download| download.get_source_count() == 0);
        self.sourceless_round_count = if is_sourceless { self.sourceless_round_count + 1 } else { 0 };
        if self.sourceless_round_count > MAX_SOURCELESS_ROUND_COUNT {
            self.download = None;
        } else {
            self.send_requests(context, version, TransferMessage::SnapshotRequest { version });
        }
    }

    /// Keeps the present sources, which hold this learner's pins, and adds others, available and vetted ones first.
    fn send_requests(&mut self, context: &mut Context, version: Version, request: TransferMessage) {
        let ledger = context.ledger;
        self.sources.retain(|source| ledger.is_available(*source));
        let others = ledger.replicas[context.stage_index].iter().copied();
        let mut others: Vec<_> = others.filter(|id| *id != context.member_id && !self.sources.contains(id)).collect();
        others.shuffle(&mut context.environment.rng);
        others.sort_by_key(|member_id| (!ledger.is_available(*member_id), !ledger.is_quorum_member(*member_id)));
        self.sources.extend(others.into_iter().take(MAX_SOURCE_COUNT - self.sources.len()));
        self.round = Some(Round { version, time: context.now, refusals: BTreeSet::new() });
        let is_serving =
            |source: &MemberId| self.download.as_ref().is_some_and(|(_, download)| download.has_source(*source));
        for source in self.sources.iter().filter(|source| !is_serving(source)) {
            context.send(*source, Message::Transfer(request.clone()));
        }
    }

    pub fn handle_answer(&mut self, context: &mut Context, chain: &Chain, sender: MemberId, answer: TransferMessage) {
        match answer {
            TransferMessage::Successor { record, operation } => {
                self.handle_successor(context, chain, sender, record, operation);
            }
            TransferMessage::Snapshot { version, chunk_digests } => {
                self.handle_snapshot(context, chain, sender, version, chunk_digests);
            }
            TransferMessage::Unavailable { version } => {
                if let Some(round) = self.round.as_mut().filter(|round| round.version == version) {
                    round.refusals.insert(sender);
                }
            }
            TransferMessage::Chunk { blob_id, chunk_index, bytes } => {
                self.handle_chunk(context, sender, blob_id, chunk_index, bytes);
            }
            _ => {}
        }
    }

    fn handle_successor(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        sender: MemberId,
        record: VersionRecord,
        offer: OperationOffer,
    ) {
        if let Some((target, download)) = &mut self.download {
            if matches!(target, Target::Update { record: expected, .. } if *expected == record) {
                download.add_source(sender, context.now);
            }
            return;
        }
        let Some(parent) = record.parent.filter(|parent| Some(*parent) == self.get_frontier(chain)) else { return };
        let is_fold = matches!(offer, OperationOffer::Fold { .. });
        if !is_plausible_successor(context, parent, &record, is_fold) || !context.ledger.is_replica(sender) {
            let (received, expected) = (record.version.position, context.ledger.get_saved_position());
            return context
                .reject_message(sender, format_args!("state at {received:?} does not fit saved {expected:?}"));
        }
        if self.is_saturated(chain) {
            return;
        }
        self.round = None;
        match offer {
            OperationOffer::Update { learning_rate_scale, chunk_digests } => {
                let mut download = Download::new(chunk_digests);
                download.add_source(sender, context.now);
                self.download = Some((Target::Update { record, learning_rate_scale }, download));
            }
            OperationOffer::Fold { seeds, is_frozen } => {
                if seeds.len() == context.ledger.get_seed_boundaries(context.stage_index).len() {
                    let operation = FetchedOperation::Fold { seeds, is_frozen };
                    self.operations.push_back((record, Some(operation)));
                }
            }
        }
    }

    fn handle_snapshot(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        sender: MemberId,
        version: Version,
        chunk_digests: Vec<Digest>,
    ) {
        let Some(saved) = context.ledger.get_saved_version(context.stage_index) else { return };
        let (offered, expected) = (version.position, saved.position);
        if version != saved && (offered.step > expected.step || offered.epoch > expected.epoch || offered == expected) {
            return context
                .reject_message(sender, format_args!("state at {offered:?} does not fit saved {expected:?}"));
        }
        if let Some((_, download)) = &mut self.download {
            if download.blob_id == compute_blob_id(&chunk_digests) {
                download.add_source(sender, context.now);
            }
        } else if chain.get_tip_version().is_none() && !chain.is_deriving() && context.ledger.is_replica(sender) {
            let header = DownloadRecord::Header { version, chunk_digests: chunk_digests.clone() };
            context.environment.store_record(DOWNLOAD_LOG_NAME, &header);
            let mut download = Download::new(chunk_digests);
            download.add_source(sender, context.now);
            let byte_count = download.get_progress(context.now).total_bytes;
            context.emit_event(Event::DownloadStarted { version, byte_count });
            (self.download, self.has_download_log) = (Some((Target::Snapshot(version), download)), true);
            self.snapshot_count += 1;
        }
    }

    fn handle_chunk(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        blob_id: Digest,
        chunk_index: usize,
        bytes: Option<CompressedChunk>,
    ) {
        let Some((target, download)) = self.download.as_mut().filter(|(_, download)| download.blob_id == blob_id)
        else {
            return;
        };
        let Some(bytes) = bytes else { return download.remove_source(sender) };
        let bytes = bytes.decompress().unwrap_or_default();
        self.fetched_byte_count += bytes.len() as u64;
        if !download.insert_chunk(chunk_index, bytes.clone()) {
            download.remove_source(sender);
            return context.reject_message(sender, format_args!("chunk {chunk_index} does not match its digest"));
        }
        download.record_delivery(sender, chunk_index, context.now);
        if matches!(target, Target::Snapshot(_)) {
            let record = encode_versioned(&DownloadRecord::Chunk { chunk_index, bytes }).into();
            context.environment.store(StorageRequest::AppendLog {
                name: DOWNLOAD_LOG_NAME.to_owned(),
                record,
                sync: false,
            });
        }
    }

    fn advance_download(&mut self, context: &mut Context, chain: &mut Chain) {
        let frontier = self.get_frontier(chain);
        self.download.take_if(|(target, download)| match target {
            Target::Snapshot(_) => frontier.is_some(),
            Target::Update { record, .. } => record.parent != frontier || download.get_source_count() == 0,
        });
        let Some((_, download)) = &mut self.download else { return };
        download.request_chunks(context);
        let is_ready = |(target, download): &mut (Target, Download)| {
            download.is_complete() && (matches!(target, Target::Update { .. }) || !chain.is_deriving())
        };
        let Some((target, download)) = self.download.take_if(is_ready) else { return };
        let chunks = download.into_chunks();
        match target {
            Target::Update { record, learning_rate_scale } => {
                self.operations.push_back((record, Some(FetchedOperation::Update { learning_rate_scale, chunks })));
            }
            Target::Snapshot(version) => {
                (self.round, self.loading_version) = (None, Some(version));
                let stored =
                    StoredState { snapshot_parts: chunks, snapshot_digest: version.digest.0, updates: Vec::new() };
                chain.load_base(context, version, stored);
            }
        }
    }

    fn apply_next_operation(&mut self, context: &mut Context, chain: &mut Chain) {
        if chain.is_deriving() {
            return;
        }
        let tip = chain.get_tip_version();
        while self.operations.pop_front_if(|(record, operation)| operation.is_none() || record.parent != tip).is_some()
        {
        }
        let Some((record, slot)) = self.operations.front_mut() else { return };
        let Some((operation, parent)) = slot.take().zip(chain.get_tip_state()) else { return };
        let VersionRecord { version, attempt, seed_commitments, training_loss, .. } = record.clone();
        let (position, expected_digest) = (version.position, Some(version.digest));
        let derivation = Derivation { position, attempt, seed_commitments, training_loss, expected_digest };
        match operation {
            FetchedOperation::Update { learning_rate_scale, chunks } => {
                let inputs = UpdateInputs { parent, learning_rate_scale, shards: chunks };
                chain.derive_version(context, derivation, DeriveJob::Update { inputs, progress: UpdateId::default() });
            }
            FetchedOperation::Fold { seeds, is_frozen } => chain.apply_fold(context, derivation, &seeds, is_frozen),
        }
    }
}

/// Whether `record` can lie on the path from `parent` through the saved version, as far as the ledger can tell.
/// In particular, an update never changes the epoch.
fn is_plausible_successor(context: &Context, parent: Version, record: &VersionRecord, is_fold: bool) -> bool {
    let ledger = context.ledger;
    let (from, to) = (parent.position, record.version.position);
    let is_adjacent = if is_fold {
        to.step == from.step && to.epoch > from.epoch
    } else {
        (to.step, to.epoch) == (from.step + 1, from.epoch)
    };
    let Some(saved) = ledger.get_saved_version(context.stage_index).filter(|_| is_adjacent) else { return false };
    if from < saved.position {
        return record.version == saved || (to < saved.position && to.epoch <= saved.position.epoch);
    }
    record.attempt == ledger.attempt && ledger.get_transition(Some(from)).map(Transition::get_position) == Some(to)
}
