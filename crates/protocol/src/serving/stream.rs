//! A gateway's view of one sequence on its way through the pipeline.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_model::ModelConfig;

use super::attestation::Transcript;
use super::drafter::DraftTree;
use super::lanes::{REQUIRED_OPERATOR_COUNT, list_lane_replicas, split_stream_number, verifies_answers};
use super::trace::Trace;
use crate::context::Context;
use crate::ledger::serving::{ModelVersion, get_row_bytes};
use crate::ledger::{Ledger, MemberId};
use crate::message::{Chunk, ChunkResult, OutputKind, StreamId};

/// The pause before the second retry of a stream. It doubles up to `MAX_BACKOFF_EXPONENT` times.
const RETRY_BACKOFF: Duration = Duration::from_millis(200);
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// The approximate size of a chunk without its payload.
const CHUNK_OVERHEAD_BYTES: usize = 128;
const INPUT_SALT_DOMAIN: &str = "shapeshift inference input salt v1";
const STREAM_NUMBER_DOMAIN: &str = "shapeshift stream number v1";

pub(super) struct Stream {
    /// The sequence so far. A new attempt sends all of it again, which rebuilds the caches.
    pub tokens: Vec<u32>,
    /// The rows for which each cache has memory. That of an answer starts at zero, and grows with it.
    pub capacity: usize,
    /// The ascending indices after 0 at which the caches are emptied, so that attention reads no earlier token.
    pub context_starts: Vec<usize>,
    /// Whether the stream must not open before another one of its request has completed.
    pub is_waiting: bool,
    /// Failures since the last result.
    pub failure_count: u32,
    pub attempt: Option<Attempt>,
    pub is_complete: bool,
    /// The most tokens that any attempt has sent.
    pub max_sent_token_count: usize,
    /// The most tokens for which any attempt has had a result since the last generated token.
    pub max_answered_token_count: usize,
    /// Two replicas whose disagreement the next attempt settles with a third lane.
    pub disputants: Option<[MemberId; 2]>,
    /// The replicas at which earlier attempts may have failed, each with its number of penalties.
    pub blocked_replicas: BTreeMap<MemberId, u32>,
    retry_time: Option<Instant>,
}

/// The state of one set of parallel routes.
pub(super) struct Attempt {
    /// The stream of the first lane.
    pub id: StreamId,
    /// The length of the sequence when the first chunk was created.
    pub initial_token_count: usize,
    lanes: Vec<Lane>,
    transcript: Transcript,
    pub sent_chunks: VecDeque<SentChunk>,
    /// When the last result or notice of a reroute arrived.
    pub activity_time: Option<Instant>,
    /// When each replica has first moved a lane to another one.
    reroute_times: BTreeMap<MemberId, Instant>,
    /// When the lanes that lacked the oldest chunk's result were last traced.
    trace_time: Option<Instant>,
    sent_token_count: usize,
    next_index: u32,
    accepted_nodes: Vec<u16>,
    /// The tokens that a prefix cache has supplied.
    pub cached_token_count: usize,
    /// Whether the next chunk is the first after that prefix.
    is_resuming: bool,
}

#[derive(Clone, Default)]
struct Lane {
    /// Known from the first result on.
    route: Vec<MemberId>,
    /// The replicas of the last stage that the lane prefers, and from its first result on, the sender of that.
    last_replicas: Vec<MemberId>,
    /// The results that wait for those of the other lanes.
    results: VecDeque<ChunkResult>,
    trace: Option<Trace>,
}

/// A chunk that awaits its result.
pub(super) struct SentChunk {
    pub index: u32,
    pub token_range: Range<usize>,
    pub tree: Option<DraftTree>,
    pub send_time: Instant,
    /// The attempt's chunks up to this one.
    pub transcript: Transcript,
}

/// Names the attempt that follows `stream_count` others of this process. Only the replicas on its routes learn the number,
/// so no other can report a failure or a result for it.
pub(super) fn derive_stream_id(context: &Context, stream_count: u64) -> StreamId {
    let secret = context.environment.signer.derive_secret(STREAM_NUMBER_DOMAIN, &(context.incarnation, stream_count));
    let number = u64::from_le_bytes(std::array::from_fn(|index| secret[index]));
    StreamId { gateway: context.member_id, number: split_stream_number(number).0 }
}

/// Returns the size of a chunk of `row_count` rows on its way between two stages.
pub(super) fn get_chunk_bytes(model: &ModelConfig, row_count: usize) -> usize {
    CHUNK_OVERHEAD_BYTES + row_count * get_row_bytes(model)
}

impl SentChunk {
    pub fn get_byte_count(&self, model: &ModelConfig) -> usize {
        get_chunk_bytes(model, self.token_range.len() + self.tree.as_ref().map_or(0, |tree| tree.parents.len()))
    }
}

impl Attempt {
    pub fn list_lane_streams(&self) -> impl Iterator<Item = StreamId> + use<> {
        let id = self.id;
        (0..self.lanes.len() as u64).map(move |lane_index| StreamId { number: id.number + lane_index, ..id })
    }

    /// Returns since when the oldest chunk's result timeout has run, unless no chunk is in flight.
    pub fn get_wait_start(&self) -> Option<Instant> {
        self.activity_time.max(Some(self.sent_chunks.front()?.send_time))
    }

    /// Whether a stage has moved a lane to another replica, so that its results may come over two routes.
    pub fn is_rerouted(&self) -> bool {
        !self.reroute_times.is_empty()
    }

    /// Restarts the result timeout. One `reporter` can do so only for `max_duration`.
    pub fn record_reroute(&mut self, reporter: MemberId, now: Instant, max_duration: Duration) {
        if now - *self.reroute_times.entry(reporter).or_insert(now) <= max_duration {
            self.activity_time = Some(now);
        }
    }

    /// Starts a trace of each lane without a result, unless there is one since `wait_start`, and returns their streams.
    /// `find_hop` returns the replica of stage 0 to which the gateway sends a stream.
    pub fn start_traces(
        &mut self,
        wait_start: Instant,
        now: Instant,
        find_hop: impl Fn(StreamId) -> Option<MemberId>,
    ) -> Vec<StreamId> {
        if self.trace_time > Some(wait_start) {
            return Vec::new();
        }
        self.trace_time = Some(now);
        let lanes = self.list_lane_streams().zip(&mut self.lanes).filter(|(_, lane)| lane.results.is_empty());
        let start_trace = |(stream, lane): (StreamId, &mut Lane)| {
            lane.trace = Some(Trace::new(find_hop(stream), now));
            stream
        };
        lanes.map(start_trace).collect()
    }

    /// Returns the trace of a lane, if its first `chunk_count` chunks include the late one.
    pub fn find_trace(&mut self, lane_index: usize, chunk_count: u32) -> Option<&mut Trace> {
        self.sent_chunks.front().filter(|chunk| chunk.index < chunk_count)?;
        self.lanes.get_mut(lane_index)?.trace.as_mut()
    }

    /// Whether every lane has returned a result, and all replicas on those routes may still serve.
    pub fn has_serving_routes(&self, ledger: &Ledger) -> bool {
        let is_serving = |id: &MemberId| ledger.is_available(*id) && !ledger.is_contradicted(*id);
        self.lanes.len() <= REQUIRED_OPERATOR_COUNT
            && self.lanes.iter().all(|lane| {
                lane.route.len() + lane.last_replicas.len() == ledger.get_stage_count()
                    && lane.route.iter().chain(&lane.last_replicas).all(is_serving)
            })
    }

    /// Returns the stream number and the last replica of each lane that has returned a result.
    pub fn list_last_replicas(&self) -> impl Iterator<Item = (u64, MemberId)> {
        let lanes = self.list_lane_streams().zip(&self.lanes).filter(|(_, lane)| !lane.route.is_empty());
        lanes.filter_map(|(stream, lane)| Some((stream.number, *lane.last_replicas.first()?)))
    }

    /// Forgets the chunks in flight, whose results no answer needs. Returns the number of tokens in the caches, and
    /// each lane with the index of the chunk that would resume it.
    pub fn suspend_lanes(&mut self) -> (usize, Vec<(StreamId, u32)>) {
        self.sent_chunks.clear();
        self.lanes.iter_mut().for_each(|lane| lane.results.clear());
        (self.sent_token_count, self.list_lane_streams().map(|stream| (stream, self.next_index)).collect())
    }

    /// Makes the next chunk continue after the first `length` tokens.
    pub fn resume_lanes(&mut self, length: usize) {
        (self.sent_token_count, self.cached_token_count, self.is_resuming) = (length, length, true);
        self.activity_time = None;
    }

    /// Records where the lanes of `first_chunk` are expected to end.
    pub fn predict_last_replicas(&mut self, ledger: &Ledger, first_chunk: &Chunk) {
        for (stream, lane) in self.list_lane_streams().zip(&mut self.lanes) {
            let chunk = Chunk { stream, ..first_chunk.clone() };
            lane.last_replicas = list_lane_replicas(ledger, ledger.get_stage_count() - 1, &chunk);
        }
    }

    /// Records the next result of a lane, from `sender` in the last of `stage_count` stages. Once every lane has
    /// answered the oldest chunk, returns it with those results, each with its whole route.
    pub fn add_result(
        &mut self,
        lane_index: usize,
        sender: MemberId,
        stage_count: usize,
        result: ChunkResult,
    ) -> Option<(SentChunk, Vec<ChunkResult>)> {
        let lane = self.lanes.get_mut(lane_index)?;
        self.sent_chunks.get(lane.results.len()).filter(|chunk| chunk.index == result.index)?;
        lane.trace = None;
        if result.index == 0 {
            lane.route = result.route.iter().copied().take(stage_count - 1).collect();
            lane.last_replicas = vec![sender];
        }
        lane.results.push_back(ChunkResult { route: [&lane.route[..], &[sender]].concat(), ..result });
        if self.lanes.iter().any(|lane| lane.results.is_empty()) {
            return None;
        }
        let results = self.lanes.iter_mut().filter_map(|lane| lane.results.pop_front());
        Some((self.sent_chunks.pop_front()?, results.collect()))
    }
}

impl Stream {
    pub fn new(tokens: Vec<u32>, capacity: usize) -> Self {
        Self {
            tokens,
            capacity,
            context_starts: Vec::new(),
            is_waiting: false,
            failure_count: 0,
            attempt: None,
            is_complete: false,
            max_sent_token_count: 0,
            max_answered_token_count: 0,
            disputants: None,
            blocked_replicas: BTreeMap::new(),
            retry_time: None,
        }
    }

    /// Returns the number of tokens that can be sent now.
    pub fn count_unsent_tokens(&self, now: Instant) -> usize {
        if self.is_complete || self.is_waiting || self.retry_time.is_some_and(|time| now < time) {
            return 0;
        }
        self.tokens.len() - self.count_sent_tokens()
    }

    fn count_sent_tokens(&self) -> usize {
        self.attempt.as_ref().map_or(0, |attempt| attempt.sent_token_count)
    }

    /// Returns the number of unsent tokens before the next context starts. No chunk spans two contexts.
    pub fn count_context_tokens(&self) -> usize {
        let sent_count = self.count_sent_tokens();
        let next_start = self.context_starts.get(self.context_starts.partition_point(|start| *start <= sent_count));
        next_start.unwrap_or(&self.tokens.len()) - sent_count
    }

    /// Returns the number of sent tokens, without drafts, that await a result.
    pub fn count_pending_tokens(&self) -> usize {
        self.attempt.iter().flat_map(|attempt| &attempt.sent_chunks).map(|chunk| chunk.token_range.len()).sum()
    }

    /// Creates the chunk of the next `token_count` tokens and the drafts of `tree`. A new attempt is named `new_id`.
    pub fn create_chunk(
        &mut self,
        new_id: StreamId,
        ModelVersion { position, checkpoint }: ModelVersion,
        token_count: usize,
        tree: Option<DraftTree>,
        output: OutputKind,
        context: &Context,
    ) -> Chunk {
        let verified_lane_count = REQUIRED_OPERATOR_COUNT + usize::from(self.disputants.is_some());
        let attempt = self.attempt.get_or_insert_with(|| Attempt {
            id: new_id,
            initial_token_count: self.tokens.len(),
            lanes: vec![Lane::default(); if verifies_answers(context.ledger) { verified_lane_count } else { 1 }],
            transcript: Transcript::default(),
            sent_chunks: VecDeque::new(),
            activity_time: None,
            reroute_times: BTreeMap::new(),
            trace_time: None,
            sent_token_count: 0,
            next_index: 0,
            accepted_nodes: Vec::new(),
            cached_token_count: 0,
            is_resuming: false,
        });
        let token_range = attempt.sent_token_count..attempt.sent_token_count + token_count;
        let tokens = self.tokens[token_range.clone()].iter().chain(tree.iter().flat_map(|tree| &tree.tokens[1..]));
        let resumed_length = std::mem::take(&mut attempt.is_resuming).then_some(token_range.start as u32);
        let chunk = Chunk {
            stream: attempt.id,
            index: attempt.next_index,
            ledger_index: context.ledger.index,
            checkpoint,
            capacity: self.capacity as u32,
            accepted_nodes: std::mem::take(&mut attempt.accepted_nodes),
            resumed_length: self.context_starts.binary_search(&token_range.start).map_or(resumed_length, |_| Some(0)),
            token_count: token_count as u32,
            draft_parents: tree.as_ref().map(|tree| tree.parents.clone()).unwrap_or_default(),
            output,
            route: Vec::new(),
            suspects: Vec::new(),
            lane_count: if attempt.lanes.len() > 1 { attempt.lanes.len() as u8 } else { 0 },
            disputants: self.disputants.filter(|_| attempt.next_index == 0),
            max_cache_percentage: None,
            attestations: Bytes::new(),
            input_salt: (attempt.next_index == 0 && attempt.lanes.len() > REQUIRED_OPERATOR_COUNT)
                .then(|| context.environment.signer.derive_secret(INPUT_SALT_DOMAIN, &attempt.id.number)),
            signed_results: Vec::new(),
            payload: tokens.flat_map(|token| token.to_le_bytes()).collect(),
        };
        attempt.sent_token_count = token_range.end;
        self.max_sent_token_count = self.max_sent_token_count.max(token_range.end);
        attempt.next_index += 1;
        attempt.transcript.append_chunk(position, &chunk);
        let (send_time, transcript) = (context.now, attempt.transcript);
        attempt.sent_chunks.push_back(SentChunk { index: chunk.index, token_range, tree, send_time, transcript });
        chunk
    }

    /// Keeps the cache rows of the accepted draft `nodes`, whose tokens the caller has appended to `tokens`.
    pub fn accept_drafts(&mut self, nodes: &[usize]) {
        if let Some(attempt) = &mut self.attempt {
            attempt.sent_token_count += nodes.len();
            attempt.accepted_nodes = nodes.iter().map(|node| *node as u16).collect();
        }
    }

    /// Makes the later attempts avoid `replicas`, by `count` penalties.
    pub fn block_replicas(&mut self, replicas: impl IntoIterator<Item = MemberId>, count: u32) {
        for member_id in replicas {
            let total = self.blocked_replicas.entry(member_id).or_default();
            *total = total.saturating_add(count);
        }
    }

    /// Makes the attempts after a timeout avoid the hops at which the silent lanes have stalled. They also avoid those
    /// lanes' last replicas, because a broken link to the gateway loses reports too. Returns such a replica if it is the
    /// only possible one.
    pub fn block_silent_replicas(&mut self, now: Instant) -> Option<MemberId> {
        let attempt = self.attempt.as_ref()?;
        let silent_lanes = Vec::from_iter(attempt.lanes.iter().filter(|lane| lane.results.is_empty()));
        let mut suspects = Vec::new();
        for Lane { last_replicas, trace, .. } in &silent_lanes {
            // Equal penalties for all candidates would change no route.
            suspects.extend(&last_replicas[..last_replicas.len().div_ceil(2)]);
            suspects.extend(trace.iter().flat_map(|trace| trace.list_suspects(now)).flat_map(|id| [id; 2]));
        }
        let sole_replica = match silent_lanes[..] {
            [Lane { route, last_replicas, .. }]
                if attempt.lanes.len() > 1 && route.is_empty() && last_replicas.len() == 1 =>
            {
                Some(last_replicas[0])
            }
            _ => None,
        };
        // Later timeouts outweigh earlier ones.
        self.block_replicas(suspects, 1 + self.failure_count);
        sole_replica
    }

    /// Counts a failure. The first retry is immediate.
    pub fn schedule_retry(&mut self, now: Instant) {
        let exponent = self.failure_count.checked_sub(1).map(|count| count.min(MAX_BACKOFF_EXPONENT));
        self.retry_time = exponent.map(|exponent| now + RETRY_BACKOFF * (1 << exponent));
        self.failure_count += 1;
    }
}
