//! Brings a lagging or empty replica to the saved version while its stage keeps moving.
//!
//! The replica asks peers for the operations after the newest version that it has, and fetches later ones while it
//! applies earlier ones. If no peer has them, it fetches a pinned snapshot and continues from there. Nothing that it
//! fetches is trusted until the resulting digest equals the ledger's.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use shapeshift_model::compute::StoredState;

use super::backlog::{Backlog, get_max_blob_byte_count};
use super::offer_checks::{list_source_candidates, may_offer_saved_state};
use crate::blob::{BlobId, CHUNK_SIZE, ProvenChunk, build_tree};
use crate::context::Context;
use crate::encoding::encode_versioned;
use crate::event::Event;
use crate::io::{JobLane, JobPriority, StorageRequest, StoredContents};
use crate::ledger::MemberId;
use crate::message::{Message, PUSH_CREDIT_BYTES, TransferMessage};
use crate::replica::ReplicaJobResult;
use crate::replica::chain::Chain;
use crate::replica::training::trainer::Trainer;
use crate::status::DownloadProgress;
use crate::stored_records::{CHECKED_AT_START, RecordError};
use crate::version::{Digest, Version};

/// Holds the chunks of a snapshot, so that a restart resumes its download.
const DOWNLOAD_LOG_NAME: &str = "download.log";
/// Bounds what a damaged log can make the downloader allocate.
const MAX_SNAPSHOT_BYTES: usize = 1 << 38;
/// The sources of a small stage, and of a wide one.
const SOURCE_COUNTS: RangeInclusive<usize> = 4..=32;
/// Training leaves a replica only a small part of its uplink, so a snapshot has a source for each this many bytes.
const SNAPSHOT_BYTES_PER_SOURCE: u64 = 8 << 20;
const PIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// From this many steps in a round trip, a replica subscribes. Below it, requests are in time and share the load among
/// the sources, whereas a subscription has only one uplink.
const MIN_SUBSCRIPTION_STEPS_PER_ROUND_TRIP: f64 = 0.5;
/// Two round trips are added to it.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// An available replica waits this long for the last shards of a broadcast before it fetches the update.
const BROADCAST_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// Bounds the part of that wait which depends on the link.
const MAX_TRANSIT_ALLOWANCE: Duration = Duration::from_secs(10);
/// A replica that has been fetching for this long gives up its share of the work.
const LAG_TIMEOUT: Duration = Duration::from_secs(2);
/// A partial snapshot for which no source is found in this many rounds of requests is abandoned.
const MAX_SOURCELESS_ROUND_COUNT: u32 = 3;
/// A learner that has needed this many snapshots without catching up is told that it is too slow.
const MAX_SNAPSHOT_COUNT: u32 = 3;
/// So is one whose lag has grown over this time.
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
enum DownloadRecord {
    /// The first record of a log from the first release.
    Header {
        version: Version,
        chunk_digests: Vec<Digest>,
    },
    Chunk {
        chunk_index: usize,
        bytes: Bytes,
    },
    /// The first record.
    Snapshot {
        blob_id: BlobId,
        byte_count: usize,
    },
}

/// A received chunk. `bytes` is `None` if its proof has failed.
pub(crate) struct VerifiedChunk {
    sender: MemberId,
    blob_id: BlobId,
    chunk_index: usize,
    bytes: Option<Bytes>,
}

/// One round of requests that name `version`.
struct Round {
    version: Version,
    time: Instant,
    refusals: BTreeSet<MemberId>,
}

/// The rate at which the ledger saves steps, over the last `PIN_RENEWAL_INTERVAL`.
#[derive(Default)]
struct StepRate {
    origin: Option<(Instant, u64)>,
    steps_per_second: f64,
}

impl StepRate {
    fn record_saved_step(&mut self, now: Instant, step: u64) {
        let (start_time, first_step) = *self.origin.get_or_insert((now, step));
        if now - start_time >= PIN_RENEWAL_INTERVAL {
            self.steps_per_second = step.saturating_sub(first_step) as f64 / (now - start_time).as_secs_f64();
            self.origin = Some((now, step));
        }
    }
}

#[derive(Default)]
pub(in crate::replica) struct CatchUp {
    sources: Vec<MemberId>,
    round: Option<Round>,
    /// The last source that has offered the saved version. A learner or a leaver is current without being available.
    current_source: Option<MemberId>,
    backlog: Backlog,
    /// The snapshot that is being downloaded.
    snapshot: Option<BlobId>,
    sourceless_round_count: u32,
    renewal_time: Option<Instant>,
    step_rate: StepRate,
    behind_since: Option<Instant>,
    fetching_since: Option<Instant>,
    /// An offered update whose chunks are not requested because its broadcast may be in transit, and since when.
    postponed_download: Option<(BlobId, Instant)>,
    snapshot_count: u32,
    /// By how many steps the chain was behind the saved version, and when.
    lag_sample: Option<(Instant, u64)>,
    is_lag_growing: bool,
    fetched_byte_count: u64,
    has_download_log: bool,
}

fn read_download_records(contents: &StoredContents) -> Result<Vec<DownloadRecord>, RecordError> {
    contents.read_records(DOWNLOAD_LOG_NAME)
}

pub(crate) fn check_download_records(contents: &StoredContents) -> Result<(), RecordError> {
    read_download_records(contents).map(drop)
}

fn get_max_source_count(context: &Context) -> usize {
    let count = context.ledger.get_config().estimate_snapshot_bytes(context.stage_index) / SNAPSHOT_BYTES_PER_SOURCE;
    (count as usize).clamp(*SOURCE_COUNTS.start(), *SOURCE_COUNTS.end())
}

/// Returns the time since `start_time`, or since the last shard if that is later.
fn get_broadcast_silence(context: &Context, trainer: &Trainer, start_time: Instant) -> Duration {
    context.now - trainer.get_last_shard_time().map_or(start_time, |time| time.max(start_time))
}

impl CatchUp {
    pub fn new(contents: &StoredContents) -> Self {
        let mut catch_up = Self { has_download_log: contents.logs.contains_key(DOWNLOAD_LOG_NAME), ..Self::default() };
        for record in read_download_records(contents).expect(CHECKED_AT_START) {
            catch_up.replay_record(record);
        }
        catch_up
    }

    fn replay_record(&mut self, record: DownloadRecord) {
        match record {
            DownloadRecord::Header { version, chunk_digests } => {
                let root = Digest(build_tree(chunk_digests.iter().copied()).get_root());
                self.start_snapshot(BlobId { version, root }, chunk_digests.len() * CHUNK_SIZE);
            }
            DownloadRecord::Snapshot { blob_id, byte_count } => self.start_snapshot(blob_id, byte_count),
            DownloadRecord::Chunk { chunk_index, bytes } => {
                if let Some(blob_id) = self.snapshot {
                    self.backlog.downloader.insert_chunk(blob_id, chunk_index, bytes);
                }
            }
        }
    }

    fn start_snapshot(&mut self, blob_id: BlobId, byte_count: usize) {
        if self.snapshot.is_none() && byte_count <= MAX_SNAPSHOT_BYTES {
            self.snapshot = Some(blob_id);
            self.backlog.downloader.add_blob(blob_id, byte_count);
        }
    }

    fn abandon_snapshot(&mut self, context: &mut Context) {
        if let Some(blob_id) = self.snapshot.take() {
            context.free_buffers(self.backlog.downloader.remove_blob(blob_id));
        }
    }

    pub fn is_lagging(&self, context: &Context) -> bool {
        self.fetching_since.is_some_and(|time| context.now - time > LAG_TIMEOUT + context.environment.timeout_margin)
    }

    pub fn is_too_slow(&self) -> bool {
        self.snapshot_count >= MAX_SNAPSHOT_COUNT || self.is_lag_growing
    }

    fn sample_lag(&mut self, now: Instant, step_count: u64) {
        let (time, previous_count) = *self.lag_sample.get_or_insert((now, step_count));
        if now - time >= LAG_SAMPLE_INTERVAL {
            (self.lag_sample, self.is_lag_growing) = (Some((now, step_count)), step_count > previous_count);
        }
    }

    pub fn get_progress(&self, now: Instant) -> Option<DownloadProgress> {
        self.backlog.downloader.get_progress(now)
    }

    /// After an operation or a snapshot turned out wrong, starts over with other sources.
    pub fn discard_operations(&mut self, context: &mut Context) {
        self.backlog.truncate_operations(context, 0);
        self.round = None;
        self.sources.clear();
    }

    pub fn fetch_missing_versions(&mut self, context: &mut Context, chain: &mut Chain, trainer: &Trainer) {
        self.backlog.apply_next_operation(context, chain);
        if !self.postpone_download(context, trainer) {
            self.advance_downloads(context, chain);
        }
        self.renew_pins(context, chain);
        let saved = context.ledger.get_saved_version(context.stage_index);
        let Some(saved) = saved.filter(|_| !chain.is_anchored(context)) else {
            return self.finish(context, saved);
        };
        if !context.ledger.admission.is_active(context.member_id) {
            return;
        }
        let behind_since = *self.behind_since.get_or_insert(context.now);
        match chain.get_tip_version() {
            Some(tip) => self.sample_lag(context.now, saved.position.step.saturating_sub(tip.position.step)),
            None => self.lag_sample = None,
        }
        let frontier = self.backlog.get_frontier(chain);
        let is_busy = match self.snapshot {
            Some(blob_id) => self.backlog.downloader.count_sources(blob_id) >= get_max_source_count(context),
            None => self.backlog.is_saturated(chain),
        };
        let next_step = frontier.map(|frontier| frontier.position.step + 1);
        let allowance = next_step.map_or(Duration::ZERO, |step| self.get_transit_allowance(context, trainer, step));
        let grace_period = BROADCAST_GRACE_PERIOD.max(allowance) + context.environment.timeout_margin;
        let awaits_broadcast = self.fetching_since.is_none()
            && context.ledger.is_available(context.member_id)
            && get_broadcast_silence(context, trainer, behind_since) < grace_period;
        if is_busy || awaits_broadcast || frontier.is_some_and(|frontier| frontier.position >= saved.position) {
            return;
        }
        self.fetching_since.get_or_insert(context.now);
        match frontier {
            Some(parent) => self.request_successors(context, chain, parent),
            None => self.request_snapshot(context, self.snapshot.map_or(saved, |blob_id| blob_id.version)),
        }
    }

    /// Returns how long the next shard of `step` may take on this replica's link, which chunks have measured.
    fn get_transit_allowance(&self, context: &Context, trainer: &Trainer, step: u64) -> Duration {
        if context.ledger.is_available(context.member_id) && trainer.receives_broadcast(step) {
            MAX_TRANSIT_ALLOWANCE.min(2 * self.backlog.downloader.get_chunk_latency())
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether the next download would duplicate a broadcast. A narrow downlink has no room for both.
    fn postpone_download(&mut self, context: &Context, trainer: &Trainer) -> bool {
        let next_blob = self.backlog.downloader.find_unrequested_blob().filter(|_| self.snapshot.is_none());
        self.postponed_download.take_if(|(blob_id, _)| Some(*blob_id) != next_blob);
        next_blob.is_some_and(|blob_id| {
            let (_, start_time) = *self.postponed_download.get_or_insert((blob_id, context.now));
            get_broadcast_silence(context, trainer, start_time)
                < self.get_transit_allowance(context, trainer, blob_id.version.position.step)
        })
    }

    /// Tells the sources how far this replica has come. If steps are short, it subscribes to a vetted one.
    fn renew_pins(&mut self, context: &mut Context, chain: &Chain) {
        self.step_rate.record_saved_step(context.now, context.ledger.get_saved_step());
        let is_due = self.renewal_time.is_none_or(|time| context.now - time >= PIN_RENEWAL_INTERVAL);
        if let Some(Version { position, .. }) = chain.get_base_version().or(self.backlog.deriving_version)
            && is_due
            && !context.ledger.is_available(context.member_id)
        {
            self.renewal_time = Some(context.now);
            let has_capacity = self.backlog.downloader.count_bytes() < PUSH_CREDIT_BYTES;
            let publisher = self.sources.iter().find(|source| context.ledger.is_quorum_replica(**source));
            for source in &self.sources {
                let step_count = self.step_rate.steps_per_second * context.get_round_trip_time(*source).as_secs_f64();
                let is_subscription =
                    has_capacity && publisher == Some(source) && step_count >= MIN_SUBSCRIPTION_STEPS_PER_ROUND_TRIP;
                context.send(*source, Message::Transfer(TransferMessage::RenewPin { position, is_subscription }));
            }
        }
    }

    fn finish(&mut self, context: &mut Context, saved: Option<Version>) {
        if let Some(version) = saved.filter(|_| self.fetching_since.is_some()) {
            context.emit_event(Event::CaughtUp { version, byte_count: std::mem::take(&mut self.fetched_byte_count) });
        }
        (self.behind_since, self.fetching_since, self.round, self.snapshot_count) = (None, None, None, 0);
        (self.lag_sample, self.is_lag_growing) = (None, false);
        self.current_source = None;
        if std::mem::take(&mut self.has_download_log) {
            context.environment.store(StorageRequest::Delete { name: DOWNLOAD_LOG_NAME.to_owned() });
        }
    }

    /// Exceeds the round trip, because a repeated `SnapshotRequest` makes a source drop the snapshot that it has offered.
    fn get_request_timeout(&self, context: &Context) -> Duration {
        let round_trip_time = self.sources.iter().map(|source| context.get_round_trip_time(*source)).max();
        REQUEST_TIMEOUT + 2 * round_trip_time.unwrap_or_default() + context.environment.timeout_margin
    }

    fn request_successors(&mut self, context: &mut Context, chain: &mut Chain, parent: Version) {
        if let Some(round) = self.round.as_ref().filter(|round| round.version == parent) {
            let has_timed_out = context.now - round.time > self.get_request_timeout(context);
            if !has_timed_out && round.refusals.len() < self.sources.len() {
                return;
            }
            // Only a peer that follows the ledger can say that the operation is gone.
            let is_current = |id: MemberId| context.ledger.is_available(id) || self.current_source == Some(id);
            let is_trusted = |id: &MemberId| is_current(*id) && may_offer_saved_state(context, *id);
            if round.refusals.iter().any(is_trusted) && !chain.is_deriving() {
                self.round = None;
                if !self.backlog.discard_speculative_operations(context) {
                    self.backlog.truncate_operations(context, 0);
                    chain.clear(context);
                }
                return;
            }
            if !has_timed_out {
                return;
            }
            // Without an available source, one shows by its offer that it follows the ledger.
            let has_available_source = self.sources.iter().any(|source| context.ledger.is_available(*source));
            if let Some(version) =
                context.ledger.get_saved_version(context.stage_index).filter(|_| !has_available_source)
            {
                for source in &round.refusals {
                    context.send(*source, Message::Transfer(TransferMessage::SnapshotRequest { version }));
                }
            }
            self.sources.clear();
        }
        self.send_requests(context, parent, TransferMessage::SuccessorRequest { parent });
        self.renewal_time = None;
    }

    fn request_snapshot(&mut self, context: &mut Context, version: Version) {
        if self.round.as_ref().is_some_and(|round| context.now - round.time <= self.get_request_timeout(context)) {
            return;
        }
        let downloader = &self.backlog.downloader;
        self.sources.retain(|source| self.snapshot.is_some_and(|blob_id| downloader.has_source(blob_id, *source)));
        let is_sourceless = self.snapshot.is_some_and(|blob_id| downloader.count_sources(blob_id) == 0);
        self.sourceless_round_count = if is_sourceless { self.sourceless_round_count + 1 } else { 0 };
        if self.sourceless_round_count > MAX_SOURCELESS_ROUND_COUNT {
            self.abandon_snapshot(context);
        } else {
            self.send_requests(context, version, TransferMessage::SnapshotRequest { version });
        }
    }

    /// Keeps the present sources, which hold this learner's pins, and adds others, available and vetted ones first.
    fn send_requests(&mut self, context: &mut Context, version: Version, request: TransferMessage) {
        let (ledger, max_source_count) = (context.ledger, get_max_source_count(context));
        self.sources.retain(|source| ledger.is_available(*source));
        if !self.sources.iter().any(|source| may_offer_saved_state(context, *source)) {
            self.sources.truncate(max_source_count - 1);
        }
        let mut others = list_source_candidates(context);
        others.retain(|id| *id != context.member_id && !self.sources.contains(id));
        others.shuffle(&mut context.environment.rng);
        others.sort_by_key(|member_id| (!ledger.is_available(*member_id), !ledger.is_quorum_member(*member_id)));
        self.sources.extend(others.into_iter().take(max_source_count.saturating_sub(self.sources.len())));
        self.round = Some(Round { version, time: context.now, refusals: BTreeSet::new() });
        let is_serving =
            |source: &MemberId| self.snapshot.is_some_and(|id| self.backlog.downloader.has_source(id, *source));
        for source in self.sources.iter().filter(|source| !is_serving(source)) {
            context.send(*source, Message::Transfer(request.clone()));
        }
    }

    pub fn handle_answer(&mut self, context: &mut Context, chain: &Chain, sender: MemberId, answer: TransferMessage) {
        match answer {
            TransferMessage::Successors { operations, is_pushed } => {
                self.backlog.add_offers(context, chain, sender, operations, is_pushed);
                let frontier = self.backlog.get_frontier(chain);
                self.round.take_if(|round| frontier.is_some_and(|frontier| frontier != round.version));
            }
            TransferMessage::Snapshot { blob_id, byte_count } => {
                self.handle_snapshot(context, chain, sender, blob_id, byte_count);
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

    fn handle_snapshot(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        sender: MemberId,
        blob_id: BlobId,
        byte_count: usize,
    ) {
        let (version, max_byte_count) = (blob_id.version, get_max_blob_byte_count(context));
        if byte_count > max_byte_count {
            return context
                .reject_message(sender, format_args!("a snapshot of {byte_count} bytes exceeds {max_byte_count}"));
        }
        let Some(saved) = context.ledger.get_saved_version(context.stage_index) else { return };
        let (offered, expected) = (version.position, saved.position);
        if version != saved && !context.ledger.precedes_saved_position(offered) {
            return context
                .reject_message(sender, format_args!("state at {offered:?} does not fit saved {expected:?}"));
        }
        if version == saved && chain.get_tip_version().is_some() && may_offer_saved_state(context, sender) {
            self.current_source = Some(sender);
        }
        if self.snapshot.is_none()
            && chain.get_tip_version().is_none()
            && !chain.is_deriving()
            && may_offer_saved_state(context, sender)
        {
            context.environment.store_record(DOWNLOAD_LOG_NAME, &DownloadRecord::Snapshot { blob_id, byte_count });
            context.emit_event(Event::DownloadStarted { version, byte_count: byte_count as u64 });
            self.start_snapshot(blob_id, byte_count);
            self.has_download_log = true;
            self.snapshot_count += 1;
        }
        self.backlog.downloader.add_source(blob_id, sender, context.now);
    }

    fn handle_chunk(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        blob_id: BlobId,
        chunk_index: usize,
        chunk: Option<Box<ProvenChunk>>,
    ) {
        let downloader = &mut self.backlog.downloader;
        match chunk {
            None if downloader.has_source(blob_id, sender) => downloader.remove_source(sender),
            Some(chunk) if downloader.receive_chunk(sender, blob_id, chunk_index, context.now) => {
                context.submit_task(JobLane::Chunk, JobPriority::CriticalPath, move || {
                    let bytes = chunk.verify_bytes(blob_id, chunk_index);
                    Box::new(ReplicaJobResult::Chunk(VerifiedChunk { sender, blob_id, chunk_index, bytes }))
                });
            }
            _ => {}
        }
    }

    pub fn store_chunk(&mut self, context: &mut Context, chunk: VerifiedChunk) {
        let VerifiedChunk { sender, blob_id, chunk_index, bytes } = chunk;
        let Some(bytes) = bytes else {
            self.backlog.downloader.reject_chunk(sender, blob_id, chunk_index);
            let root = blob_id.root;
            return context
                .reject_message(sender, format_args!("chunk {chunk_index} does not match the root {root:?}"));
        };
        self.fetched_byte_count += bytes.len() as u64;
        if self.backlog.downloader.insert_chunk(blob_id, chunk_index, bytes.clone()) && self.snapshot == Some(blob_id) {
            let record = encode_versioned(&DownloadRecord::Chunk { chunk_index, bytes }).into();
            let name = DOWNLOAD_LOG_NAME.to_owned();
            context.environment.store(StorageRequest::AppendLog { name, record, sync: false });
        }
    }

    fn advance_downloads(&mut self, context: &mut Context, chain: &mut Chain) {
        if chain.get_tip_version().is_some() {
            self.abandon_snapshot(context);
        }
        let downloader = &mut self.backlog.downloader;
        for (source, blob_id, chunk_index) in downloader.schedule_requests(context.now) {
            context.send(source, Message::Transfer(TransferMessage::ChunkRequest { blob_id, chunk_index }));
        }
        if let Some(blob_id) = self.snapshot.take_if(|blob_id| downloader.is_complete(*blob_id) && !chain.is_deriving())
        {
            let (snapshot_parts, version) = (downloader.remove_blob(blob_id), blob_id.version);
            (self.round, self.backlog.deriving_version) = (None, Some(version));
            let stored =
                StoredState { snapshot_parts, snapshot_digest: version.digest.0, updates: Vec::new(), bases: None };
            chain.load_base(context, version, stored);
        }
    }
}
