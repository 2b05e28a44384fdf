//! The key-value caches of a gateway's answers: their growth, and their use as prefix caches.

use std::collections::{BTreeMap, VecDeque};

use super::admission::MEMBER_SHARE_FACTOR;
use super::{AnswerRank, Gateway};
use crate::context::Context;
use crate::ledger::serving::{ModelVersion, Purpose, get_cache_bytes};
use crate::serving::lanes::{REQUIRED_OPERATOR_COUNT, verifies_answers};
use crate::serving::prefix_caches::{MIN_PREFIX_LENGTH, PrefixCache, PrefixHit};
use crate::serving::request::{Phase, Request};

fn find_account_id<'a>(context: &Context<'a>, request: &Request) -> Option<&'a str> {
    context.ledger.metering.get_member(&request.billing.as_ref()?.request.key_hash).ok()
}

/// Returns the cache memory that this gateway's answers may hold. Every replica holds the streams of several gateways,
/// and only an answer's own gateway can make it wait, so the gateways that have answers divide the memory equally.
fn get_cache_share(context: &Context) -> usize {
    let ledger = context.ledger;
    let other_leases = ledger.serving.leases.iter().filter(|(gateway, _)| **gateway != context.member_id);
    let gateway_count = 1 + other_leases.filter(|(_, lease)| !lease.reservations.is_empty()).count();
    let lane_count = if verifies_answers(ledger) { REQUIRED_OPERATOR_COUNT } else { 1 };
    let replica_count = ledger.replicas.iter().map(|replicas| replicas.len()).min().unwrap_or_default();
    ledger.get_config().serving.cache_bytes / gateway_count * (replica_count / lane_count).clamp(1, gateway_count)
}

/// The caches of some running answers.
#[derive(Clone, Copy, Default)]
struct CacheUsage {
    token_count: usize,
    /// The answers that have all the memory that they need, and will therefore free some.
    holder_count: usize,
}

impl Gateway {
    /// Gives a request that is about to be reserved the best prefix cache of its account.
    pub(super) fn find_prefix_hit(&mut self, context: &Context, request_id: u64) {
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let Some((account_id, prompt)) = find_account_id(context, request).zip(request.task.get_cacheable_prompt())
        else {
            return;
        };
        request.prefix_hit = self.prefix_caches.take_hit(context, account_id, request.task.checkpoint, prompt);
        let position = request.prefix_hit.as_ref().map(|hit| hit.cache.version.position);
        request.billing.iter_mut().for_each(|billing| billing.request.cached_position = position);
    }

    /// Continues the stream of each hit whose version the ledger has granted, and closes those of the others.
    pub(super) fn resume_prefix_hits(&mut self) {
        for (&request_id, request) in self.requests.iter_mut().filter(|(_, it)| matches!(it.phase, Phase::Running(_))) {
            let Some(PrefixHit { cache: PrefixCache { mut attempt, capacity, version, .. }, length }) =
                request.prefix_hit.take()
            else {
                continue;
            };
            request.billing.iter_mut().for_each(|billing| billing.request.cached_position = None);
            if request.get_pin() != Some(version.get_cache_pin()) {
                self.closed_streams.extend(attempt.list_lane_streams());
                continue;
            }
            attempt.resume_lanes(length);
            self.open_streams.insert(attempt.id.number, (request_id, 0));
            request.task.cached_token_count = length;
            (request.task.streams[0].attempt, request.task.streams[0].capacity) = (Some(attempt), capacity);
        }
    }

    /// Ends the computation of a running answer. Its stream becomes a prefix cache, or is closed.
    pub(super) fn retire_stream(&mut self, context: &Context, request_id: u64) {
        let cache = self.requests.get_mut(&request_id).and_then(|request| {
            let (account_id, (_, position)) = (find_account_id(context, request)?, request.get_pin()?);
            let prompt_length = request.task.get_cacheable_prompt()?.len();
            let (checkpoint, has_tokens) = (request.task.checkpoint, request.task.count_generated_tokens() > 0);
            let stream = &mut request.task.streams[0];
            let is_cacheable = has_tokens && stream.tokens.len() > MIN_PREFIX_LENGTH && stream.failure_count == 0;
            let mut attempt = stream.attempt.take_if(|it| is_cacheable && it.has_serving_routes(context.ledger))?;
            let (token_count, lanes) = attempt.suspend_lanes();
            // Hits must not prolong the pin of a superseded version.
            let is_newest = context.ledger.select_position(Purpose::for_answers(checkpoint)) == Some(position);
            let cache = PrefixCache {
                version: ModelVersion { position, checkpoint },
                attempt,
                tokens: stream.tokens[..token_count].to_vec(),
                prompt_length,
                paid_length: request.task.cached_token_count,
                request_id,
                capacity: stream.capacity,
                use_time: context.now,
                pin_time: if is_newest {
                    context.now
                } else {
                    request.cache_pin_time.unwrap_or(request.admission_time)
                },
            };
            Some((account_id, cache, lanes))
        });
        let Some((account_id, cache, lanes)) = cache else { return self.close_stream(request_id, 0) };
        self.open_streams.remove(&cache.attempt.id.number);
        let answer_pins = self.requests.values().filter_map(|request| {
            request.get_pin().or(request.prefix_hit.as_ref().map(|hit| hit.cache.version.get_cache_pin()))
        });
        if self.prefix_caches.insert_cache(context, account_id, cache, answer_pins) {
            self.suspended_streams.extend(lanes);
        }
    }

    /// Frees the caches of a running answer, which rebuilds them later. Returns their capacity.
    fn release_caches(&mut self, request_id: u64) -> usize {
        self.close_stream(request_id, 0);
        let Some(Request { task, slot, .. }) = self.requests.get_mut(&request_id) else { return 0 };
        // An answer without a token can return to `Phase::AwaitingPin`, where this means that it lacks funds.
        slot.is_vacant = task.count_generated_tokens() > 0;
        if !slot.is_vacant {
            task.cached_token_count = 0;
        }
        std::mem::take(&mut task.streams[0].capacity)
    }

    /// Frees the caches of the answers that have long waited for funds, whose holders may in turn wait for that memory.
    pub(super) fn free_unfunded_caches(&mut self, context: &Context) {
        let timeout = context.ledger.get_config().serving.progress_timeout / 3;
        let is_idle = |request: &Request| {
            let activity_time = request.task.streams[0].attempt.as_ref().and_then(|attempt| attempt.activity_time);
            request.task.awaits_funds() && activity_time.is_none_or(|time| context.now - time > timeout)
        };
        let idle_requests = self.requests.iter().filter(|(_, it)| it.task.streams[0].capacity > 0 && is_idle(it));
        Vec::from_iter(idle_requests.map(|(id, _)| *id)).into_iter().for_each(|id| _ = self.release_caches(id));
    }

    /// Gives running answers the cache memory that their next chunks need, oldest first, and an account no more than at
    /// admission. If all answers wait for more, or all of an account that is at its share, the youngest of them gives up
    /// its caches, and rebuilds them later. Prefix caches get what remains.
    pub(super) fn grow_caches(&mut self, context: &Context) {
        let config = context.ledger.get_config();
        let row_bytes = get_cache_bytes(&config.model, 1);
        let is_running = |request: &Request| matches!(request.phase, Phase::Running(_)) && request.task.is_answer();
        let is_growing = |request: &Request| request.task.streams[0].capacity < request.task.get_required_capacity();
        let starved_rank = AnswerRank::find_starved(context, &self.requests);
        // An answer of a lost version gets memory only for the moment of each attempt.
        let yields_memory = |id: u64, request: &Request| {
            starved_rank.is_some_and(|rank| AnswerRank::new(context, id, request) > rank)
                || (request.awaits_lost_version(context.ledger)
                    && request.task.streams[0].count_unsent_tokens(context.now) == 0)
        };
        // An answer that yields may only use up the caches with which it is generating.
        let takes_memory = |request: &Request| {
            let stream = &request.task.streams[0];
            let is_unstarted = request.task.count_generated_tokens() == 0 && stream.count_pending_tokens() == 0;
            stream.capacity > 0 && (is_growing(request) || stream.attempt.is_none() || is_unstarted)
        };
        let yielding =
            self.requests.iter().filter(|(id, it)| yields_memory(**id, it) && is_running(it) && takes_memory(it));
        Vec::from_iter(yielding.map(|(id, _)| *id)).into_iter().for_each(|id| _ = self.release_caches(id));
        let answers = self.requests.iter().filter(|(id, it)| {
            is_running(it) && (it.task.streams[0].capacity > 0 || !(it.task.awaits_funds() || yields_memory(**id, it)))
        });
        let mut growing_ids = VecDeque::from_iter(answers.clone().filter(|(_, it)| is_growing(it)).map(|(id, _)| *id));
        if growing_ids.is_empty() {
            return;
        }
        let (mut total, mut clients) = (CacheUsage::default(), BTreeMap::<u64, CacheUsage>::new());
        for (_, request) in answers {
            for usage in [&mut total, clients.entry(request.slot.client_id).or_default()] {
                usage.token_count += request.task.streams[0].capacity;
                usage.holder_count += usize::from(!is_growing(request));
            }
        }
        let max_count = get_cache_share(context) / row_bytes;
        while let Some(request) = growing_ids.front().and_then(|request_id| self.requests.get_mut(request_id)) {
            let (required_count, capacity) = (request.task.get_required_capacity(), request.task.streams[0].capacity);
            let (client_id, total_count) = (request.slot.client_id, total.token_count + required_count - capacity);
            let own = clients.entry(client_id).or_default();
            let exceeds_share =
                own.token_count - capacity > MEMBER_SHARE_FACTOR * max_count.saturating_sub(total_count);
            if (total_count <= max_count && !exceeds_share) || total.token_count == capacity {
                request.task.streams[0].capacity = required_count;
                (request.slot.weight, request.slot.is_vacant) =
                    (request.slot.weight.max(required_count * row_bytes), false);
                for usage in [&mut total, own] {
                    (usage.token_count, usage.holder_count) =
                        (usage.token_count + required_count - capacity, usage.holder_count + 1);
                }
                growing_ids.pop_front();
                continue;
            }
            let is_competitor = |id: &u64| !exceeds_share || self.requests[id].slot.client_id == client_id;
            let holder_count = if exceeds_share { own.holder_count } else { total.holder_count };
            let youngest_index = growing_ids.iter().rposition(is_competitor).filter(|it| holder_count == 0 && *it > 0);
            if let Some(request_id) = youngest_index.and_then(|index| growing_ids.remove(index)) {
                let freed_count = self.release_caches(request_id);
                total.token_count -= freed_count;
                clients
                    .entry(self.requests[&request_id].slot.client_id)
                    .and_modify(|usage| usage.token_count -= freed_count);
            } else {
                growing_ids.retain(|request_id| !is_competitor(request_id));
            }
        }
        self.prefix_caches
            .trim_caches(context.ledger, config.serving.cache_bytes.saturating_sub(total.token_count * row_bytes));
    }
}
