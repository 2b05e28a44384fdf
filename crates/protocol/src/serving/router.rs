//! Sends a node's computed chunks to the next stage, or a gateway's tokens to another replica of stage 0.
//!
//! Each node chooses the next hop of a new stream itself, because only it knows the latency and liveness of its links.
//! A stream whose first chunk is refused or unanswered moves to another replica; any later break goes to the gateway,
//! which rebuilds the caches on a new stream.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::lanes::{
    REQUIRED_OPERATOR_COUNT, divide_replicas, get_serving_replicas, is_sole_replica_of_operator, list_lane_replicas,
    may_hold_model, verifies_answers,
};
use super::send_message;
use crate::context::Context;
use crate::inference::Failure;
use crate::ledger::MemberId;
use crate::message::{Batch, Chunk, ServingMessage, StreamId};
use crate::version::Position;

/// The delay that one open stream is assumed to add to a replica.
pub(super) const STREAM_LOAD: Duration = Duration::from_micros(200);
/// The part of the receipt timeout that does not depend on the link.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The slowest link on which a batch is not mistaken for lost: 2 Mbit/s, of which training may take half.
const MIN_BYTES_PER_SECOND: f64 = 125e3;
/// How long a replica is avoided after a refusal.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(5);
/// The replicas of the next stage that a node uses unless all of them fail. It bounds the number of connections.
const CANDIDATE_COUNT: usize = 4;
/// While a version is pinned, connections are requested this often, so that none is closed as unused.
const CONNECT_INTERVAL: Duration = Duration::from_secs(30);
/// While this node serves, it sends each candidate a batch at least this often.
const POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A new stream avoids a replica whose cache usage exceeds another's by this many percentage points. A verified answer
/// needs memory at two operators, so it could not use what remains free at only one.
const MAX_CACHE_IMBALANCE: u8 = 25;

#[derive(Default)]
pub(super) struct Router {
    /// Whether the chunks hold tokens, which stay in stage 0.
    carries_tokens: bool,
    hops: BTreeMap<StreamId, Hop>,
    peers: BTreeMap<MemberId, PeerState>,
    unanswered_batches: BTreeMap<u64, SentBatch>,
    next_batch_number: u64,
    connect_times: BTreeMap<MemberId, Instant>,
}

struct Hop {
    peer: MemberId,
    /// See `Chunk::max_cache_percentage`.
    max_cache_percentage: Option<u8>,
    history: HopHistory,
}

/// The earlier choices for one stream.
#[derive(Default)]
struct HopHistory {
    /// The replicas that have refused the stream or not answered.
    failed_peers: BTreeSet<MemberId>,
    /// The replicas that have refused it for their cache usage. They must accept it if they are chosen again.
    unbalanced_peers: BTreeSet<MemberId>,
    has_full_cache: bool,
    /// The last refusal for the lack of the stream's version, and its sender.
    version_refusal: Option<(Failure, Option<MemberId>)>,
    /// How many of `failed_peers` have not answered.
    unreachable_count: usize,
}

impl HopHistory {
    /// Returns what to report once every replica has failed, `last_peer` with `failure`.
    fn select_failure(
        &self,
        stage_index: usize,
        (failure, last_peer): (Failure, Option<MemberId>),
    ) -> (Failure, Option<MemberId>) {
        // Unreachable replicas are tried last, and a minority of them must not hide that the others have lost the version.
        let hides_refusal = !self.has_full_cache && 2 * self.unreachable_count < self.failed_peers.len();
        match failure {
            Failure::Unreachable { .. } => {
                self.version_refusal.filter(|_| hides_refusal).unwrap_or((failure, last_peer))
            }
            _ if self.has_full_cache => (Failure::FullCache { stage_index }, last_peer),
            _ => (failure, last_peer),
        }
    }
}

#[derive(Default)]
struct PeerState {
    /// The reported load plus that of the streams assigned since.
    load: Duration,
    cache_percentage: u8,
    send_time: Option<Instant>,
    receipt_time: Option<Instant>,
    refusal_time: Option<Instant>,
    /// A batch has timed out since the last receipt.
    is_silent: bool,
}

struct SentBatch {
    peer: MemberId,
    send_time: Instant,
    position: Position,
    chunks: Vec<Chunk>,
}

impl Router {
    pub fn for_tokens() -> Self {
        Self { carries_tokens: true, ..Self::default() }
    }

    pub fn has_hop(&self, stream: StreamId) -> bool {
        self.hops.contains_key(&stream)
    }

    pub fn find_hop(&self, stream: StreamId) -> Option<MemberId> {
        self.hops.get(&stream).map(|hop| hop.peer)
    }

    fn get_target_stage(&self, context: &Context) -> usize {
        if self.carries_tokens { 0 } else { context.stage_index + 1 }
    }

    /// Sends each chunk on its stream's hop, in one batch per replica.
    pub fn send_chunks(&mut self, context: &mut Context, position: Position, chunks: Vec<Chunk>) {
        let failure = Failure::Unreachable { stage_index: self.get_target_stage(context) };
        let mut batches: BTreeMap<MemberId, Vec<Chunk>> = BTreeMap::new();
        for mut chunk in chunks {
            if chunk.index == 0 && !self.hops.contains_key(&chunk.stream) {
                self.choose_hop(context, &chunk, HopHistory::default(), (failure, None));
            }
            if let Some(hop) = self.hops.get(&chunk.stream) {
                chunk.max_cache_percentage = hop.max_cache_percentage.filter(|_| chunk.index == 0);
                batches.entry(hop.peer).or_default().push(chunk);
            }
        }
        // Idle alternatives get an empty batch, so that their latency, load and liveness are known when needed.
        if !batches.is_empty() {
            for peer in list_candidates(context, self.get_target_stage(context)) {
                let send_time = self.peers.entry(peer).or_default().send_time;
                if send_time.is_none_or(|time| context.now - time >= POLL_INTERVAL) {
                    batches.entry(peer).or_default();
                }
            }
        }
        for (peer, chunks) in batches {
            let number = self.next_batch_number;
            self.next_batch_number += 1;
            self.peers.entry(peer).or_default().send_time = Some(context.now);
            let create_message = if self.carries_tokens { ServingMessage::TokenBatch } else { ServingMessage::Batch };
            send_message(context, peer, create_message(Batch { number, position, chunks: chunks.clone() }));
            self.unanswered_batches.insert(number, SentBatch { peer, send_time: context.now, position, chunks });
        }
    }

    /// Opens this node's possible hops as soon as a version is pinned. All stages do so at once, whereas the first
    /// chunk would wait for a handshake and a certificate at one stage after another.
    pub fn open_connections(&mut self, context: &mut Context) {
        let ledger = context.ledger;
        self.connect_times.retain(|_, time| context.now - *time < CONNECT_INTERVAL);
        let gateways = ledger.serving.leases.iter().filter(|(_, lease)| !lease.pins.is_empty());
        let mut peers: Vec<MemberId> = gateways.map(|(gateway, _)| *gateway).collect();
        if !peers.is_empty() && context.stage_index + 1 < ledger.get_stage_count() {
            peers = list_candidates(context, self.get_target_stage(context));
        }
        peers.retain(|_| ledger.is_replica(context.member_id));
        for peer in peers {
            if let (Entry::Vacant(entry), Some(member)) = (self.connect_times.entry(peer), ledger.members.get(&peer)) {
                entry.insert(context.now);
                context.environment.outbox.connect_peers([member.public_key]);
                context.request_certificate(peer);
            }
        }
    }

    /// Sends each replica one message with those of `items` whose streams go to it.
    fn send_along_hops<T>(
        &self,
        context: &mut Context,
        items: impl Iterator<Item = (StreamId, T)>,
        create_message: fn(Vec<T>) -> ServingMessage,
    ) {
        let mut items_by_peer: BTreeMap<MemberId, Vec<T>> = BTreeMap::new();
        for (peer, item) in items.filter_map(|(stream, item)| Some((self.find_hop(stream)?, item))) {
            items_by_peer.entry(peer).or_default().push(item);
        }
        items_by_peer.into_iter().for_each(|(peer, items)| send_message(context, peer, create_message(items)));
    }

    /// Frees the streams' caches in the following stages.
    pub fn close_streams(&mut self, context: &mut Context, streams: &[StreamId]) {
        self.send_along_hops(context, streams.iter().map(|stream| (*stream, *stream)), ServingMessage::Close);
        streams.iter().for_each(|stream| _ = self.hops.remove(stream));
    }

    /// Tells the following stages that `streams` are prefix caches after their given number of chunks.
    pub fn suspend_streams(&self, context: &mut Context, streams: &[(StreamId, u32)]) {
        self.send_along_hops(context, streams.iter().map(|stream| (stream.0, *stream)), ServingMessage::Suspend);
    }

    /// Asks the following stages to report `streams` to their gateways.
    pub fn trace_streams(&self, context: &mut Context, streams: &[StreamId]) {
        self.send_along_hops(context, streams.iter().map(|stream| (*stream, *stream)), ServingMessage::Trace);
    }

    pub fn handle_receipt(
        &mut self,
        context: &mut Context,
        peer: MemberId,
        batch_numbers: &[u64],
        mut refusals: Vec<(StreamId, Failure)>,
        load: Duration,
        cache_percentage: u8,
    ) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        (state.load, state.receipt_time, state.is_silent) = (load, Some(context.now), false);
        state.cache_percentage = cache_percentage;
        // A replica that computes the other lane of a stream, or that is only fuller than another, is as good as before
        // for further streams.
        let is_harmless = |(stream, failure): &(StreamId, Failure)| {
            matches!(failure, Failure::SingleOperator { .. })
                || refusals.iter().any(|it| it.0 == *stream && matches!(it.1, Failure::UnbalancedCache { .. }))
                || self.hops.get(stream).is_some_and(|hop| hop.history.unbalanced_peers.contains(&peer))
        };
        if !refusals.iter().all(is_harmless) {
            state.refusal_time = Some(context.now);
        }
        // Refusals are sent at once, so they belong to the last batch.
        if let Some(batch) = batch_numbers.last().and_then(|number| self.unanswered_batches.get(number)) {
            // Only a stream's first refusal counts, because its later chunks follow the refused one.
            let mut streams =
                BTreeSet::from_iter(batch.chunks.iter().filter(|_| !refusals.is_empty()).map(|it| it.stream));
            refusals.retain(|(stream, _)| streams.remove(stream));
            self.reroute_streams(context, peer, batch.position, refusals);
        }
        for number in batch_numbers {
            if self.unanswered_batches.get(number).is_some_and(|batch| batch.peer == peer) {
                self.unanswered_batches.remove(number);
            }
        }
    }

    /// Treats the streams of overdue batches as refused.
    pub fn handle_tick(&mut self, context: &mut Context) {
        let is_overdue = |batch: &SentBatch| {
            let byte_count: usize = batch.chunks.iter().map(|chunk| chunk.payload.len()).sum();
            let transfer_duration = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
            let timeout = RECEIPT_TIMEOUT + 4 * context.get_round_trip_time(batch.peer) + transfer_duration;
            // A receipt for an earlier batch shows that the link is draining a backlog.
            let receipt_time = self.peers.get(&batch.peer).and_then(|state| state.receipt_time);
            let start_time = receipt_time.map_or(batch.send_time, |time| time.max(batch.send_time));
            context.now - start_time > timeout || context.now - batch.send_time > 8 * timeout
        };
        let batches = self.unanswered_batches.iter();
        let overdue_keys: Vec<u64> = batches.filter(|(_, batch)| is_overdue(batch)).map(|(key, _)| *key).collect();
        let failure = Failure::Unreachable { stage_index: self.get_target_stage(context) };
        for key in &overdue_keys {
            self.peers.entry(self.unanswered_batches[key].peer).or_default().is_silent = true;
        }
        for key in overdue_keys {
            let batch = &self.unanswered_batches[&key];
            let refusals = batch.chunks.iter().map(|chunk| (chunk.stream, failure)).collect();
            self.reroute_streams(context, batch.peer, batch.position, refusals);
            self.unanswered_batches.remove(&key);
        }
        self.peers.retain(|peer, _| context.ledger.is_replica(*peer));
    }

    /// Resends all the unanswered chunks of each stream to another replica, if they include its first chunk.
    fn reroute_streams(
        &mut self,
        context: &mut Context,
        peer: MemberId,
        position: Position,
        refusals: Vec<(StreamId, Failure)>,
    ) {
        let mut resent_chunks = Vec::new();
        for (stream, failure) in refusals {
            if self.hops.get(&stream).is_none_or(|hop| hop.peer != peer) {
                continue;
            }
            let mut chunks = Vec::new();
            for batch in self.unanswered_batches.values_mut() {
                chunks.extend(batch.chunks.extract_if(.., |chunk| chunk.stream == stream));
            }
            let mut history = self.hops.remove(&stream).map(|hop| hop.history).unwrap_or_default();
            history.has_full_cache |= matches!(failure, Failure::FullCache { .. });
            history.unreachable_count += usize::from(matches!(failure, Failure::Unreachable { .. }));
            if matches!(failure, Failure::MissingVersion { .. }) {
                history.version_refusal = Some((failure, Some(peer)));
            }
            if !(matches!(failure, Failure::UnbalancedCache { .. }) && history.unbalanced_peers.insert(peer)) {
                history.failed_peers.insert(peer);
                send_message(context, peer, ServingMessage::Close(vec![stream]));
            }
            if let Some(first_chunk) = chunks.first().filter(|chunk| chunk.index == 0) {
                send_message(context, stream.gateway, ServingMessage::Rerouted { stream_number: stream.number });
                self.choose_hop(context, first_chunk, history, (failure, Some(peer)));
                resent_chunks.extend(chunks.into_iter().filter(|_| self.hops.contains_key(&stream)));
            } else {
                report_hop_failure(context, stream, failure, Some(peer));
            }
        }
        self.send_chunks(context, position, resent_chunks);
    }

    /// Assigns the replica with the least expected delay, or reports the `failure` of `last_peer` if every replica has failed.
    fn choose_hop(
        &mut self,
        context: &mut Context,
        first_chunk: &Chunk,
        history: HopHistory,
        (failure, last_peer): (Failure, Option<MemberId>),
    ) {
        let (stream, stage_index) = (first_chunk.stream, self.get_target_stage(context));
        let (unknown_state, candidates) = (PeerState::default(), list_candidates(context, stage_index));
        let lane_replicas = list_lane_replicas(context.ledger, stage_index, first_chunk);
        let get_cost = |peer: &MemberId| {
            let state = self.peers.get(peer).unwrap_or(&unknown_state);
            let has_refused = state.refusal_time.is_some_and(|time| context.now - time < AVOIDANCE_DURATION);
            let is_unreachable = context.get_link(*peer).is_some_and(|link| !link.unreachable_duration.is_zero());
            let delay = context.get_round_trip_time(*peer) / 2 + state.load;
            (
                !may_hold_model(context.ledger, *peer, first_chunk.checkpoint),
                is_unreachable || state.is_silent,
                first_chunk.lane_count > 0 && (has_refused || !lane_replicas.contains(peer)),
                first_chunk.get_penalty(*peer),
                has_refused,
                !context.ledger.is_available(*peer),
                !candidates.contains(peer),
                delay,
            )
        };
        let may_serve =
            |peer: &MemberId| context.ledger.admission.is_active(*peer) && !context.ledger.is_contradicted(*peer);
        let replicas =
            context.ledger.replicas[stage_index].difference(&history.failed_peers).copied().filter(may_serve);
        let Some(preferred_peer) = replicas.clone().min_by_key(get_cost) else {
            let (failure, last_peer) = history.select_failure(stage_index, (failure, last_peer));
            return report_hop_failure(context, stream, failure, last_peer);
        };
        // A replica refuses a second lane of a stream, but cannot know of one on another machine of its operator.
        let is_alternative = |peer: &MemberId| {
            candidates.contains(peer)
                && matches!(get_cost(peer), (false, false, _, 0, false, false, ..))
                && first_chunk.disputants.is_none()
                && (lane_replicas.contains(peer) || is_sole_replica_of_operator(context.ledger, *peer))
        };
        let alternatives = Vec::from_iter(replicas.filter(|peer| *peer == preferred_peer || is_alternative(peer)));
        let get_usage = |peer: &MemberId| self.peers.get(peer).map_or(0, |state| state.cache_percentage);
        let limit = alternatives.iter().map(get_usage).min().unwrap_or(0).saturating_add(MAX_CACHE_IMBALANCE);
        let balanced_peers = alternatives.iter().copied().filter(|peer| get_usage(peer) <= limit);
        let peer = balanced_peers.min_by_key(get_cost).unwrap_or(preferred_peer);
        // The known usage can be outdated, so the recipient compares its own with the limit.
        let max_cache_percentage =
            (alternatives.len() > 1 && !history.unbalanced_peers.contains(&peer)).then_some(limit);
        self.peers.entry(peer).or_default().load += STREAM_LOAD;
        self.hops.insert(stream, Hop { peer, max_cache_percentage, history });
    }
}

/// Returns consecutive available replicas of each lane of a stage, starting at this node's own relative rank, so that
/// every one of them is the candidate of equally many nodes.
fn list_candidates(context: &Context, stage_index: usize) -> Vec<MemberId> {
    let own_replicas = &context.ledger.replicas[context.stage_index];
    let own_rank = own_replicas.range(..context.member_id).count();
    let lane_count = if verifies_answers(context.ledger) { REQUIRED_OPERATOR_COUNT } else { 1 };
    let mut lanes =
        divide_replicas(context.ledger, get_serving_replicas(context.ledger, stage_index), lane_count, |_| 0);
    for candidates in &mut lanes {
        let start_index = own_rank * candidates.len() / own_replicas.len().max(1);
        candidates.rotate_left(start_index);
        candidates.truncate(CANDIDATE_COUNT / lane_count);
    }
    lanes.concat()
}

pub(super) fn report_failure(context: &mut Context, stream: StreamId, failure: Failure) {
    report_hop_failure(context, stream, failure, None);
}

fn report_hop_failure(context: &mut Context, stream: StreamId, failure: Failure, next_replica: Option<MemberId>) {
    send_message(
        context,
        stream.gateway,
        ServingMessage::Failed { stream_number: stream.number, failure, next_replica },
    );
}
