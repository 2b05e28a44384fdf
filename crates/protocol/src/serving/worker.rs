//! One stage's part of inference: admits chunks, keeps the key-value caches, and batches whatever is waiting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_model::compute::{CacheId, InferenceOutput};

use super::attestation::{ATTESTATION_BYTES, AttestationKeys, Provenance, Transcript};
use super::compute::{BatchItem, BatchOutput, submit_batch};
use super::draft_jobs::MAX_MASKED_DRAFT_COUNT;
use super::known_tokens::KnownTokens;
use super::lanes::{REQUIRED_OPERATOR_COUNT, get_excluded_stream};
use super::router::{Router, STREAM_LOAD, report_failure};
use super::send_message;
use super::suspects::MAX_SUSPECT_COUNT;
use super::versions::{HeldVersions, HeldWeights, Weights, get_cache_limit};
use crate::context::Context;
use crate::identity::compute_digest;
use crate::inference::{Failure, TracedStream};
use crate::ledger::MemberId;
use crate::ledger::evidence::SignedResult;
use crate::ledger::serving::{
    MAX_PREFIX_CACHE_DURATION, ModelVersion, get_cache_bytes, get_message_row_count, get_row_bytes,
};
use crate::message::{Batch, Chunk, ChunkResult, ServingMessage, StreamId};
use crate::version::{Position, Version};

/// The bound on activations that wait for their turn, and separately on those that wait for the ledger.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// How long a batch waits for the ledger entry that pins its version.
const LEDGER_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Receipts for established streams only detect failures, so they are combined over this long.
const RECEIPT_DELAY: Duration = Duration::from_millis(200);
const MAX_RECEIPT_BATCH_COUNT: usize = 256;
/// A stream without chunks for this long is dropped, in case its `Close` was lost.
const IDLE_STREAM_TIMEOUT: Duration = Duration::from_secs(90);
/// Bookkeeping that is charged to each stream besides its cache, so that a stage without blocks is bounded too.
const STREAM_OVERHEAD_BYTES: usize = 1 << 10;
const SIGNED_INPUT_DOMAIN: &str = "shapeshift inference input v1";

#[derive(Default)]
pub(super) struct Worker {
    pub router: Router,
    pub versions: HeldVersions,
    streams: BTreeMap<StreamId, StreamState>,
    /// The streams that are prefix caches, each with the index of the chunk that would resume it.
    suspended_streams: BTreeMap<StreamId, u32>,
    cache_bytes: usize,
    queue: VecDeque<BatchItem>,
    queued_bytes: usize,
    early_batches: Vec<(MemberId, Batch, Instant)>,
    /// By sender, the numbers of the batches that await a receipt, and when the first of them arrived.
    delayed_receipts: BTreeMap<MemberId, (Vec<u64>, Instant)>,
    /// When the running job was submitted.
    job_start_time: Option<Instant>,
    /// The smoothed time from a chunk's arrival to its departure.
    service_duration: Duration,
    attestation_keys: AttestationKeys,
}

struct StreamState {
    version: ModelVersion,
    /// An index at which the ledger pins `version`.
    ledger_index: u64,
    /// Where the most recent chunk came from.
    sender: MemberId,
    cache: CacheId,
    cache_bytes: usize,
    capacity: u32,
    next_index: u32,
    /// The number of rows in the cache after the last admitted chunk, without its drafts.
    token_count: usize,
    /// The numbers of consecutive tokens and of drafts in that chunk.
    chunk_shape: (u32, usize),
    known_tokens: KnownTokens,
    /// In the last stage, by chunk index.
    masks: BTreeMap<u32, Vec<Bytes>>,
    /// The chunks that were computed, and their activations.
    input_transcript: Transcript,
    output_transcript: Transcript,
    input_salt: Option<[u8; 32]>,
    activity_time: Instant,
}

fn awaits_masks(context: &Context, stream: &StreamState, chunk: &Chunk) -> bool {
    let is_last_stage = context.stage_index + 1 == context.ledger.get_stage_count();
    is_last_stage && chunk.needs_masks() && !stream.masks.contains_key(&chunk.index)
}

impl Worker {
    /// `find_weights` returns what the replica holds.
    pub fn update_states(&mut self, context: &mut Context, find_weights: impl Fn(Version) -> Option<HeldWeights>) {
        let is_in_use = |version| {
            self.streams
                .iter()
                .any(|(id, stream)| stream.version == version && !self.suspended_streams.contains_key(id))
        };
        self.versions.update_versions(context, find_weights, is_in_use);
        self.router.open_connections(context);
        for (sender, batch, arrival_time) in std::mem::take(&mut self.early_batches) {
            self.admit_batch(context, sender, batch, arrival_time);
        }
        self.start_job(context);
        self.versions.start_warm_up(context);
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.router.handle_tick(context);
        let due_receipts = self.delayed_receipts.iter().filter(|(_, (_, time))| context.now - *time >= RECEIPT_DELAY);
        for recipient in due_receipts.map(|(sender, _)| *sender).collect::<Vec<_>>() {
            self.send_receipt(context, recipient, Vec::new());
        }
        let is_abandoned = |(id, stream): &(&StreamId, &StreamState)| {
            let ledger = context.ledger;
            let lifetime = self.suspended_streams.get(id).map_or(Duration::ZERO, |_| MAX_PREFIX_CACHE_DURATION);
            context.now - stream.activity_time > lifetime + IDLE_STREAM_TIMEOUT
                || !self.versions.contains_version(stream.version)
                || (ledger.index >= stream.ledger_index && !ledger.serving.is_pinned_by(id.gateway, stream.version))
        };
        let abandoned: Vec<_> = self.streams.iter().filter(is_abandoned).map(|(id, _)| *id).collect();
        self.drop_streams(context, &abandoned);
    }

    /// Handles a batch from a member of the previous stage or, in stage 0, from a gateway.
    pub fn handle_batch(&mut self, context: &mut Context, sender: MemberId, batch: Batch) {
        self.admit_batch(context, sender, batch, context.now);
        self.start_job(context);
    }

    /// Queues a chunk of this node's own gateway, or returns a first chunk that another replica may accept instead. The
    /// caller then calls `start_job`.
    pub fn submit_chunk(&mut self, context: &mut Context, position: Position, chunk: Chunk) -> Option<Chunk> {
        let (stream, first_chunk) = (chunk.stream, (chunk.index == 0).then(|| chunk.clone()));
        let failure = self.admit_chunk(context, context.member_id, position, chunk).err()?;
        let refused_chunk = first_chunk.filter(|_| {
            matches!(
                failure,
                Failure::MissingVersion { .. }
                    | Failure::Overloaded { .. }
                    | Failure::FullCache { .. }
                    | Failure::InsufficientCache { .. }
            )
        });
        if refused_chunk.is_none() {
            report_failure(context, stream, failure);
        }
        refused_chunk
    }

    pub fn handle_targets(&mut self, context: &mut Context, stream_id: StreamId, targets: Vec<u32>) {
        if let Some(stream) = self.streams.get_mut(&stream_id).filter(|it| targets.len() <= it.capacity as usize) {
            stream.known_tokens.set_awaited_tokens(targets);
            self.start_job(context);
        }
    }

    pub fn handle_masks(&mut self, context: &mut Context, stream_id: StreamId, index: u32, masks: Vec<Bytes>) {
        let max_bytes = context.ledger.get_config().model.vocabulary_size.div_ceil(8);
        if let Some(stream) = self.streams.get_mut(&stream_id).filter(|_| masks.len() <= 1 + MAX_MASKED_DRAFT_COUNT) {
            let copy_mask = |mask: &Bytes| Bytes::copy_from_slice(&mask[..mask.len().min(max_bytes)]);
            stream.masks.insert(index, masks.iter().map(copy_mask).collect());
            // The last chunk of a stopped answer can precede the first of the next answer on its stream.
            if stream.masks.len() > 2 {
                stream.masks.pop_first();
            }
            self.start_job(context);
        }
    }

    /// Closes those of `streams` that `sender` feeds. A replica that a stream was moved away from cannot close it.
    pub fn handle_close(&mut self, context: &mut Context, sender: MemberId, mut streams: Vec<StreamId>) {
        streams.retain(|id| self.streams.get(id).is_some_and(|stream| stream.sender == sender));
        self.close_streams(context, &streams);
    }

    /// Marks those of `streams` that `sender` feeds as prefix caches, here and in the following stages.
    pub fn suspend_streams(&mut self, context: &mut Context, sender: MemberId, mut streams: Vec<(StreamId, u32)>) {
        streams.retain(|(id, index)| {
            self.streams.get(id).is_some_and(|it| it.sender == sender && it.next_index <= *index)
        });
        self.suspended_streams.extend(streams.iter().copied());
        self.router.suspend_streams(context, &streams);
    }

    /// Reports those of `streams` that `sender` feeds to their gateways, and has the following stages do the same.
    pub fn trace_streams(&self, context: &mut Context, sender: MemberId, mut streams: Vec<StreamId>) {
        streams.retain(|id| self.streams.get(id).is_some_and(|stream| stream.sender == sender));
        self.router.trace_streams(context, &streams);
        let mut reports_by_gateway: BTreeMap<MemberId, Vec<TracedStream>> = BTreeMap::new();
        for id in streams {
            let (chunk_count, next_replica) = (self.streams[&id].next_index, self.router.find_hop(id));
            reports_by_gateway.entry(id.gateway).or_default().push(TracedStream {
                stream_number: id.number,
                chunk_count,
                next_replica,
            });
        }
        for (gateway, reports) in reports_by_gateway {
            send_message(context, gateway, ServingMessage::TraceReport(reports));
        }
    }

    /// Closes `streams` unasked. A gateway is told of a prefix cache, for which it awaits no result.
    fn drop_streams(&mut self, context: &mut Context, streams: &[StreamId]) {
        for stream in streams.iter().filter(|id| self.suspended_streams.contains_key(id)) {
            report_failure(context, *stream, Failure::MissingCache { stage_index: context.stage_index });
        }
        self.close_streams(context, streams);
    }

    /// Sets `byte_count` more bytes aside for the cache of `owner`. It evicts the least recently used prefix caches.
    fn reserve_cache_bytes(
        &mut self,
        context: &mut Context,
        owner: StreamId,
        byte_count: usize,
    ) -> Result<(), Failure> {
        let limit = get_cache_limit(context).saturating_sub(self.versions.cached_basis_bytes);
        let mut missing_bytes = (self.cache_bytes + byte_count).saturating_sub(limit);
        let candidates = self.suspended_streams.keys().filter(|id| missing_bytes > 0 && **id != owner);
        let mut candidates = Vec::from_iter(candidates.map(|id| (self.streams[id].activity_time, *id)));
        candidates.sort_unstable();
        let mut evicted = Vec::new();
        for (_, id) in candidates {
            evicted.extend((missing_bytes > 0).then_some(id));
            missing_bytes = missing_bytes.saturating_sub(self.streams[&id].cache_bytes);
        }
        if missing_bytes > 0 {
            let (stage_index, own_bytes) =
                (context.stage_index, self.streams.get(&owner).map_or(0, |it| it.cache_bytes));
            let fits_alone = own_bytes + byte_count <= limit;
            return Err(if fits_alone {
                Failure::FullCache { stage_index }
            } else {
                let max_token_count = limit / get_cache_bytes(&context.ledger.get_config().model, 1);
                Failure::InsufficientCache { stage_index, max_token_count }
            });
        }
        self.drop_streams(context, &evicted);
        self.cache_bytes += byte_count;
        Ok(())
    }

    /// Raises the capacity of the stream of `chunk` to that of the chunk.
    fn grow_stream(&mut self, context: &mut Context, chunk: &Chunk) -> Result<(), Failure> {
        let stream =
            self.streams.get(&chunk.stream).filter(|it| chunk.index == it.next_index && it.capacity < chunk.capacity);
        let Some(previous_bytes) = stream.map(|stream| stream.cache_bytes) else { return Ok(()) };
        let cache_bytes =
            get_cache_bytes(&context.ledger.get_config().model, chunk.capacity as usize).max(previous_bytes);
        self.reserve_cache_bytes(context, chunk.stream, cache_bytes - previous_bytes)?;
        self.streams.entry(chunk.stream).and_modify(|it| (it.capacity, it.cache_bytes) = (chunk.capacity, cache_bytes));
        Ok(())
    }

    /// Frees the streams here and in the following stages.
    pub fn close_streams(&mut self, context: &mut Context, streams: &[StreamId]) {
        let removed_bytes: usize =
            streams.iter().filter_map(|id| self.streams.remove(id)).map(|stream| stream.cache_bytes).sum();
        if removed_bytes == 0 {
            return;
        }
        self.cache_bytes -= removed_bytes;
        streams.iter().for_each(|id| _ = self.suspended_streams.remove(id));
        self.queue.retain(|queued| self.streams.contains_key(&queued.chunk.stream));
        self.queued_bytes = self.queue.iter().map(|queued| queued.chunk.payload.len()).sum();
        self.router.close_streams(context, streams);
    }

    fn admit_batch(&mut self, context: &mut Context, sender: MemberId, batch: Batch, arrival_time: Instant) {
        let count_bytes =
            |batch: &Batch| batch.chunks.iter().map(|chunk| chunk.payload.len()).sum::<usize>() + STREAM_OVERHEAD_BYTES;
        let is_early = |chunk: &Chunk| {
            context.ledger.index < chunk.ledger_index
                && !self.versions.contains_version(chunk.get_version(batch.position))
        };
        if batch.chunks.iter().any(is_early)
            && context.now - arrival_time < LEDGER_WAIT_TIMEOUT
            && self.early_batches.iter().map(|(_, batch, _)| count_bytes(batch)).sum::<usize>() < MAX_QUEUED_BYTES
        {
            return self.early_batches.push((sender, batch, arrival_time));
        }
        let mut refusals = Vec::new();
        let opens_stream = batch.chunks.iter().any(|chunk| chunk.index == 0);
        for mut chunk in batch.chunks {
            let stream = chunk.stream;
            if chunk.index == 0 && context.stage_index > 0 {
                chunk.route.push(sender);
            }
            if let Err(failure) = self.admit_chunk(context, sender, batch.position, chunk) {
                if matches!(failure, Failure::InvalidData { .. }) {
                    context.reject_message(sender, failure);
                }
                refusals.push((stream, failure));
            }
        }
        let (batch_numbers, _) = self.delayed_receipts.entry(sender).or_insert((Vec::new(), context.now));
        batch_numbers.push(batch.number);
        if opens_stream || !refusals.is_empty() || batch_numbers.len() >= MAX_RECEIPT_BATCH_COUNT {
            self.send_receipt(context, sender, refusals);
        }
    }

    fn send_receipt(&mut self, context: &mut Context, recipient: MemberId, refusals: Vec<(StreamId, Failure)>) {
        let Some((batch_numbers, _)) = self.delayed_receipts.remove(&recipient) else { return };
        let load = self.service_duration + STREAM_LOAD * (self.streams.len() - self.suspended_streams.len()) as u32;
        let load_microseconds = u32::try_from(load.as_micros()).unwrap_or(u32::MAX);
        let cache_percentage = self.compute_cache_percentage(context);
        send_message(
            context,
            recipient,
            ServingMessage::Receipt { batch_numbers, refusals, load_microseconds, cache_percentage },
        );
    }

    /// Returns the part of the cache memory that no new stream can evict.
    fn compute_cache_percentage(&self, context: &Context) -> u8 {
        let idle_bytes: usize = self.suspended_streams.keys().map(|id| self.streams[id].cache_bytes).sum();
        let used_bytes = self.cache_bytes - idle_bytes + self.versions.cached_basis_bytes;
        (100 * used_bytes).checked_div(get_cache_limit(context)).map_or(100, |percentage| percentage.min(100) as u8)
    }

    /// The one place where a chunk is checked against its version and its stream.
    fn admit_chunk(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        position: Position,
        chunk: Chunk,
    ) -> Result<(), Failure> {
        let stage_index = context.stage_index;
        let config = context.ledger.get_config();
        if !self.versions.contains_version(chunk.get_version(position)) {
            return Err(Failure::MissingVersion { stage_index, position });
        }
        let row_bytes = if stage_index == 0 { size_of::<u32>() } else { get_row_bytes(&config.model) };
        if chunk.token_count == 0
            || chunk.token_count as usize > get_message_row_count(&config.model)
            || chunk.draft_parents.len() > usize::from(u8::MAX)
            || chunk.draft_parents.iter().enumerate().any(|(index, parent)| usize::from(*parent) > index)
            || chunk.payload.len() != chunk.get_row_count() * row_bytes
            || chunk.route.len() > stage_index
            || chunk.attestations.len() > stage_index * ATTESTATION_BYTES
            || chunk.signed_results.len() > stage_index
            || chunk.suspects.len() > MAX_SUSPECT_COUNT
            || context.ledger.get_member_stage(chunk.stream.gateway) != Some(0)
            || !chunk.output.is_valid(config.model.vocabulary_size)
        {
            return Err(Failure::InvalidData { stage_index });
        }
        if self.queued_bytes >= MAX_QUEUED_BYTES {
            return Err(Failure::Overloaded { stage_index });
        }
        if chunk.index == 0 && !self.streams.contains_key(&chunk.stream) {
            self.open_stream(context, position, &chunk)?;
        }
        self.grow_stream(context, &chunk)?;
        let stream = self.streams.get_mut(&chunk.stream).filter(|stream| chunk.index <= stream.next_index);
        let stream = stream.ok_or(Failure::MissingCache { stage_index })?;
        if chunk.index < stream.next_index {
            // A replica that was presumed lost has forwarded its copy after all.
            return Ok(());
        }
        let (previous_token_count, previous_draft_count) = stream.chunk_shape;
        let cached_count = stream.token_count + chunk.accepted_nodes.len();
        let start_index = chunk.resumed_length.map_or(cached_count, |length| length as usize);
        if stream.version != chunk.get_version(position)
            || start_index > cached_count
            || start_index + chunk.get_row_count() > stream.capacity as usize
            || chunk.accepted_nodes.iter().any(|node| !(1..=previous_draft_count).contains(&usize::from(*node)))
        {
            return Err(Failure::InvalidData { stage_index });
        }
        let accepted_rows = chunk.accepted_nodes.iter().map(|node| previous_token_count - 1 + u32::from(*node));
        let retained_rows = (0..previous_token_count).chain(accepted_rows).collect();
        stream.chunk_shape = (chunk.token_count, chunk.draft_parents.len());
        stream.token_count = start_index + chunk.token_count as usize;
        stream.next_index += 1;
        if self.suspended_streams.get(&chunk.stream).is_some_and(|index| chunk.index >= *index) {
            self.suspended_streams.remove(&chunk.stream);
        }
        (stream.sender, stream.activity_time) = (sender, context.now);
        if awaits_masks(context, stream, &chunk) {
            let request = ServingMessage::MasksRequest { stream_number: chunk.stream.number, index: chunk.index };
            send_message(context, chunk.stream.gateway, request);
        }
        self.queued_bytes += chunk.payload.len();
        let arrival_time = context.now;
        self.queue.push_back(BatchItem {
            chunk,
            start_index,
            retained_rows,
            arrival_time,
            cache: stream.cache.clone(),
            targets: Vec::new(),
            earlier_samples: Vec::new(),
            masks: Vec::new(),
        });
        Ok(())
    }

    fn open_stream(&mut self, context: &mut Context, position: Position, chunk: &Chunk) -> Result<(), Failure> {
        if get_excluded_stream(chunk).is_some_and(|stream| self.streams.contains_key(&stream)) {
            return Err(Failure::SingleOperator { stage_index: context.stage_index, replicas: [context.member_id; 2] });
        }
        // The sum over the prefix caches is needed only if the limit is exceeded with them.
        let all_bytes = self.cache_bytes + self.versions.cached_basis_bytes;
        if chunk.max_cache_percentage.is_some_and(|limit| {
            all_bytes > get_cache_limit(context) / 100 * usize::from(limit)
                && self.compute_cache_percentage(context) > limit
        }) {
            return Err(Failure::UnbalancedCache { stage_index: context.stage_index });
        }
        let config = context.ledger.get_config();
        let cache_bytes = get_cache_bytes(&config.model, chunk.capacity as usize).max(STREAM_OVERHEAD_BYTES);
        self.reserve_cache_bytes(context, chunk.stream, cache_bytes)?;
        let is_last_stage = context.stage_index + 1 == context.ledger.get_stage_count();
        let known_tokens = if is_last_stage { KnownTokens::new(chunk) } else { KnownTokens::default() };
        let awaits_gateway = known_tokens.awaits_gateway();
        let stream = StreamState {
            version: chunk.get_version(position),
            ledger_index: chunk.ledger_index,
            sender: context.member_id,
            cache: CacheId::default(),
            cache_bytes,
            capacity: chunk.capacity,
            next_index: 0,
            token_count: 0,
            chunk_shape: (0, 0),
            known_tokens,
            masks: BTreeMap::new(),
            input_transcript: Transcript::default(),
            output_transcript: Transcript::default(),
            input_salt: chunk.input_salt,
            activity_time: context.now,
        };
        self.streams.insert(chunk.stream, stream);
        if awaits_gateway {
            let request = ServingMessage::TargetsRequest { stream_number: chunk.stream.number };
            send_message(context, chunk.stream.gateway, request);
        }
        Ok(())
    }

    /// Submits the oldest waiting chunks of one version as one job, unless a job is running.
    pub fn start_job(&mut self, context: &mut Context) {
        if self.job_start_time.is_some() || self.queue.is_empty() {
            return;
        }
        let row_limit = get_message_row_count(&context.ledger.get_config().model);
        let (mut items, mut row_count, mut visited_streams) = (Vec::new(), 0, BTreeSet::new());
        let mut version: Option<(ModelVersion, Weights)> = None;
        let mut index = 0;
        while let Some(queued) = self.queue.get(index) {
            if !items.is_empty() && row_count + queued.chunk.get_row_count() > row_limit {
                break;
            }
            index += 1;
            let Some(stream) = self.streams.get_mut(&queued.chunk.stream) else { continue };
            let Some(weights) = self.versions.find_weights(stream.version) else { continue };
            if !visited_streams.insert(queued.chunk.stream)
                || stream.known_tokens.awaits_gateway()
                || awaits_masks(context, stream, &queued.chunk)
                || version.get_or_insert((stream.version, weights)).0 != stream.version
            {
                continue;
            }
            index -= 1;
            let Some(mut item) = self.queue.remove(index) else { break };
            row_count += item.chunk.get_row_count();
            self.queued_bytes -= item.chunk.payload.len();
            (item.targets, item.earlier_samples) = stream.known_tokens.advance_to_chunk(&item.chunk, item.start_index);
            item.masks = stream.masks.remove(&item.chunk.index).unwrap_or_default();
            items.push(item);
        }
        if let Some((version, weights)) = version {
            self.job_start_time = Some(context.now);
            submit_batch(context, version.position, weights, items);
        }
    }

    /// Names the running job, if it has taken longer than `threshold`.
    pub fn describe_slow_job(&self, now: Instant, threshold: Duration) -> Option<String> {
        let seconds = Some(now - self.job_start_time?).filter(|duration| *duration > threshold)?.as_secs();
        Some(format!(
            "this node has computed one inference batch for {seconds} s; its processor is overloaded or too slow"
        ))
    }

    pub fn handle_job_result(&mut self, context: &mut Context, output: BatchOutput) {
        self.job_start_time = None;
        let position = output.position;
        let mut chunks = Vec::new();
        let mut results_by_gateway: BTreeMap<MemberId, Vec<ChunkResult>> = BTreeMap::new();
        for (BatchItem { chunk, cache, arrival_time, targets, earlier_samples, masks, .. }, item_output) in output.items
        {
            // A stream that was closed and reopened during the job has another cache.
            let Some(stream) = self.streams.get_mut(&chunk.stream).filter(|stream| stream.cache == cache) else {
                continue;
            };
            self.service_duration = (self.service_duration * 7 + (context.now - arrival_time)) / 8;
            stream.input_transcript.append_chunk(position, &chunk);
            let input = stream.input_transcript;
            // The last stage gets these from the gateway, so no transcript covers them.
            let input_digest = (usize::from(chunk.lane_count) > REQUIRED_OPERATOR_COUNT).then(|| {
                compute_digest(
                    SIGNED_INPUT_DOMAIN,
                    &(stream.input_salt, input.to_bytes(), targets, earlier_samples, masks),
                )
            });
            let attested_count = if chunk.lane_count > 0 { context.stage_index } else { 0 };
            let attested_input = chunk.attestations.as_chunks().0.last().map(Transcript::from_attestation);
            let is_input_altered = chunk.attestations.len() != attested_count * ATTESTATION_BYTES
                || attested_input.is_some_and(|attested| attested != input);
            match if is_input_altered { InferenceOutput::Invalid } else { item_output } {
                InferenceOutput::Activations(payload) => {
                    let chunk = Chunk { payload, input_salt: None, ..chunk };
                    stream.output_transcript.append_chunk(position, &chunk);
                    let output = stream.output_transcript;
                    chunks.push(self.attest_chunk(context, chunk, (input, input_digest), output));
                }
                InferenceOutput::Tokens(tokens) => {
                    stream.known_tokens.record_result(&chunk, &tokens);
                    let Chunk { stream, index, route, attestations, signed_results, .. } =
                        self.attest_chunk(context, chunk, (input, input_digest), Transcript::from_tokens(&tokens));
                    let result = ChunkResult {
                        stream_number: stream.number,
                        index,
                        route,
                        tokens,
                        attestations,
                        signed_results,
                    };
                    results_by_gateway.entry(stream.gateway).or_default().push(result);
                }
                InferenceOutput::MissingCache => {
                    report_failure(context, chunk.stream, Failure::MissingCache { stage_index: context.stage_index });
                    self.close_streams(context, &[chunk.stream]);
                }
                InferenceOutput::Invalid => {
                    let sender = self.streams.get(&chunk.stream).map_or(context.member_id, |stream| stream.sender);
                    let (stage_index, mut suspects) = (context.stage_index, [context.member_id, sender]);
                    if stage_index > 0 && (is_input_altered || !chunk.has_finite_activations()) {
                        suspects.reverse();
                    }
                    report_failure(context, chunk.stream, Failure::InvalidResult { stage_index, suspects });
                    self.close_streams(context, &[chunk.stream]);
                }
            }
        }
        self.router.send_chunks(context, position, chunks);
        for (gateway, results) in results_by_gateway {
            send_message(context, gateway, ServingMessage::Results { position, results });
        }
        self.start_job(context);
    }

    /// Appends this node's attestation if the stream is verified, and with an `input_digest` also its signed result.
    fn attest_chunk(
        &mut self,
        context: &Context,
        mut chunk: Chunk,
        (input, input_digest): (Transcript, Option<[u8; 32]>),
        output: Transcript,
    ) -> Chunk {
        if chunk.lane_count == 0 {
            return chunk;
        }
        let provenance = Provenance::from_chunk(&chunk);
        let attestation =
            self.attestation_keys.create_attestation(context, chunk.stream.gateway, &provenance, input, output);
        chunk.attestations = [&chunk.attestations[..], &attestation.unwrap_or_default()].concat().into();
        chunk.signed_results.extend(input_digest.map(|input_digest| {
            let (process, signer) = ((context.member_id, context.incarnation), &context.environment.signer);
            SignedResult::new(context.ledger, process, (input_digest, output.to_bytes()), signer)
        }));
        chunk
    }

    /// Returns the number of open streams and the memory that is set aside for their caches.
    pub fn get_cache_usage(&self) -> (usize, usize) {
        (self.streams.len(), self.cache_bytes)
    }
}
