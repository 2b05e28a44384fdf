//! The order in which a gateway sends its chunks, and how many it has in flight.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Instant;

use super::Gateway;
use crate::context::Context;
use crate::ledger::serving::{get_cache_bytes, get_row_bytes};
use crate::message::{Chunk, ServingMessage};
use crate::serving::draft_model::MAX_MODEL_ANSWER_COUNT;
use crate::serving::lanes::list_lane_replicas;
use crate::serving::request::{Phase, Request};
use crate::serving::router::Router;
use crate::serving::send_message;
use crate::serving::stream::{Attempt, derive_stream_id, get_chunk_bytes};
use crate::serving::worker::Worker;

/// Half the bandwidth-delay product of 32 hops at 100 Mbit/s and 80 ms.
const MAX_PENDING_PROMPT_BYTES: usize = 8 << 20;

/// While started answers rebuild their caches, the others keep this part of their window.
const REBUILD_WINDOW_DIVISOR: usize = 4;

/// One client's decoding steps or prompts.
#[derive(Default)]
struct ClientQueue {
    /// The size of its chunks in flight.
    pending_bytes: usize,
    /// The streams that can send: since when each has waited, its request and its index.
    streams: VecDeque<(Instant, (u64, usize))>,
}

/// By client ID.
type ClientQueues = BTreeMap<u64, ClientQueue>;

fn has_waiting_streams(queues: &ClientQueues) -> bool {
    queues.values().any(|queue| !queue.streams.is_empty())
}

impl Gateway {
    /// Sends decoding steps and prompt chunks, each kind while it has less than one window in flight. A client whose
    /// decoding steps wait starts no answer, so the window also bounds its started ones. Those still rebuild lost caches.
    pub(super) fn send_chunks(&mut self, context: &mut Context, worker: &mut Worker) {
        let (config, model) = (context.ledger.get_config(), &context.ledger.get_config().model);
        let (window_bytes, row_bytes) = (self.chunk_window.get_byte_count(model.stage_count), get_row_bytes(model));
        let is_running = |request: &Request| matches!(request.phase, Phase::Running(_));
        let answer_count = self.requests.values().filter(|it| is_running(it) && it.task.is_answer()).count();
        let paced_draft_limit =
            config.serving.get_draft_token_count(model, answer_count, self.pacing.get_draft_scale());
        // A draft is less likely to yield a token than another answer's next row.
        let answer_bytes = (window_bytes / answer_count.max(1)).saturating_sub(get_chunk_bytes(model, 1));
        let draft_limit = paced_draft_limit.min(answer_bytes.div_ceil(row_bytes));

        let (mut decoding_queues, mut prompt_queues) = (ClientQueues::new(), ClientQueues::new());
        for (&request_id, request) in self.requests.iter_mut().filter(|(_, request)| is_running(request)) {
            request.task.prepare_draft(context, request_id, draft_limit, answer_count <= MAX_MODEL_ANSWER_COUNT);
            let [decoding, prompts] = [&mut decoding_queues, &mut prompt_queues]
                .map(|queues| queues.entry(request.slot.client_id).or_default());
            for (stream_index, stream) in request.task.streams.iter().enumerate() {
                for chunk in stream.attempt.iter().flat_map(|attempt| &attempt.sent_chunks) {
                    let is_decoding = chunk.index > 0 && chunk.token_range.len() == 1;
                    let queue = if is_decoding { &mut *decoding } else { &mut *prompts };
                    queue.pending_bytes += chunk.get_byte_count(model);
                }
                let location = (request_id, stream_index);
                match (stream.count_unsent_tokens(context.now), &stream.attempt) {
                    (0, _) => {}
                    _ if !request.task.can_send_chunks() => {}
                    (1, Some(attempt)) => {
                        decoding.streams.push_back((attempt.activity_time.unwrap_or(request.admission_time), location))
                    }
                    _ => prompts.streams.push_back((request.admission_time, location)),
                }
            }
        }
        decoding_queues.values_mut().for_each(|queue| queue.streams.make_contiguous().sort_unstable());
        let is_started =
            |requests: &BTreeMap<u64, Request>, request_id| requests[&request_id].task.count_generated_tokens() > 0;
        let mut prompts = prompt_queues.values().flat_map(|queue| &queue.streams);
        let has_rebuilds = prompts.any(|(_, (request_id, _))| is_started(&self.requests, *request_id));
        let max_decoding_bytes = if has_rebuilds { window_bytes / REBUILD_WINDOW_DIVISOR } else { window_bytes };
        self.send_queued_chunks(context, worker, &mut decoding_queues, max_decoding_bytes, draft_limit);
        for (client_id, prompts) in &mut prompt_queues {
            if !decoding_queues[client_id].streams.is_empty() {
                prompts.streams.retain(|(_, (request_id, _))| is_started(&self.requests, *request_id));
            }
        }
        // Only half of the cache memory can be pending, so that scoring, which has no admission per stream, fits.
        let max_prompt_bytes = MAX_PENDING_PROMPT_BYTES
            .min((config.serving.cache_bytes / 2 / get_cache_bytes(model, 1)).saturating_mul(row_bytes));
        self.send_queued_chunks(context, worker, &mut prompt_queues, window_bytes.min(max_prompt_bytes), draft_limit);
        let decoding_bytes: usize = decoding_queues.values().map(|queue| queue.pending_bytes).sum();
        self.chunk_window.is_limiting = (draft_limit < paced_draft_limit && 2 * decoding_bytes > window_bytes)
            || has_waiting_streams(&decoding_queues)
            || (has_waiting_streams(&prompt_queues) && window_bytes < max_prompt_bytes);
    }

    /// Sends chunks until more than `max_bytes` are in flight: least served client first, and among those the one that
    /// has waited longest.
    fn send_queued_chunks(
        &mut self,
        context: &mut Context,
        worker: &mut Worker,
        queues: &mut ClientQueues,
        max_bytes: usize,
        draft_limit: usize,
    ) {
        let get_rank =
            |client_id, queue: &ClientQueue| Some(Reverse((queue.pending_bytes, *queue.streams.front()?, client_id)));
        let mut ranks = BinaryHeap::from_iter(queues.iter().filter_map(|(id, queue)| get_rank(*id, queue)));
        let mut pending_bytes: usize = queues.values().map(|queue| queue.pending_bytes).sum();
        while pending_bytes <= max_bytes
            && let Some(Reverse((_, (_, location), client_id))) = ranks.pop()
            && let Some(queue) = queues.get_mut(&client_id)
        {
            let (byte_count, has_more) = self.send_chunk(context, worker, location, draft_limit);
            queue.pending_bytes += byte_count;
            pending_bytes += byte_count;
            queue.streams.pop_front_if(|_| !has_more);
            ranks.extend(get_rank(client_id, queue));
        }
    }

    /// Sends a stream's next chunk. Returns its size and whether the stream has more to send.
    fn send_chunk(
        &mut self,
        context: &mut Context,
        worker: &mut Worker,
        location: (u64, usize),
        draft_limit: usize,
    ) -> (usize, bool) {
        let (request_id, stream_index) = location;
        let Some(Request { phase: Phase::Running(position), task, .. }) = self.requests.get_mut(&request_id) else {
            return (0, false);
        };
        let attempt_id = task.streams[stream_index].attempt.as_ref().map(|attempt| attempt.id);
        let new_id = attempt_id.unwrap_or_else(|| derive_stream_id(context, self.stream_count));
        let mut chunk = task.create_chunk(stream_index, new_id, *position, context, draft_limit);
        if chunk.index == 0 {
            chunk.suspects = self.suspects.list_penalties(&task.streams[stream_index].blocked_replicas);
            if let Some(attempt) = &mut task.streams[stream_index].attempt {
                attempt.predict_last_replicas(context.ledger, &chunk);
            }
            self.stream_count += 1;
            self.open_streams.insert(new_id.number, location);
        }
        let byte_count = get_chunk_bytes(&context.ledger.get_config().model, chunk.get_row_count());
        for stream in task.streams[stream_index].attempt.iter().flat_map(Attempt::list_lane_streams) {
            let chunk = Chunk { stream, ..chunk.clone() };
            let is_routed = match (chunk.index, chunk.lane_count) {
                (0, 0) => chunk.get_penalty(context.member_id) > 0,
                (0, _) => !list_lane_replicas(context.ledger, 0, &chunk).contains(&context.member_id),
                _ => self.token_router.as_ref().is_some_and(|router| router.has_hop(stream)),
            };
            let routed_chunk = if is_routed { Some(chunk) } else { worker.submit_chunk(context, *position, chunk) };
            if let Some(chunk) = routed_chunk {
                self.token_router.get_or_insert_with(Router::for_tokens).send_chunks(context, *position, vec![chunk]);
            }
        }
        if let Some((masks, attempt)) = task.find_masks(chunk.index).zip(task.streams[0].attempt.as_ref()) {
            for (stream_number, recipient) in attempt.list_last_replicas() {
                let message = ServingMessage::Masks { stream_number, index: chunk.index, masks: masks.to_vec() };
                send_message(context, recipient, message);
            }
        }
        (byte_count, task.streams[stream_index].count_unsent_tokens(context.now) > 0)
    }
}
