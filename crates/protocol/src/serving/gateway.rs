//! The role of a stage-0 node that accepts requests: admission, scheduling of chunks, failover and responses.

mod admission;
mod backlog;
mod caching;
mod final_charges;
mod results;
mod scheduling;
mod stalls;
mod starvation;

pub(crate) use self::final_charges::handle_final_charges;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub(super) use self::admission::Slot;
use self::admission::{QUEUE_TIMEOUT_FACTOR, find_client_id, select_payer_identities};
use self::backlog::Backlogs;
pub(super) use self::starvation::AnswerRank;
use super::charge_replication::ChargeSender;
use super::chunk_window::ChunkWindow;
use super::lanes::{check_stages, split_stream_number};
use super::lease::{LeaseHolder, find_refusal};
use super::pacing::Pacing;
use super::prefix_caches::PrefixCaches;
use super::request::{Billing, Phase, Request, list_charged_requests};
use super::router::Router;
use super::suspects::Suspects;
use super::task::Task;
use super::verification::Verifier;
use super::worker::Worker;
use super::{send_message, send_response};
use crate::context::{Context, Environment};
use crate::inference::{Failure, GenerationRequest, ScoringRequest, ServingError, ServingRequest, ServingResponse};
use crate::ledger::MemberId;
use crate::ledger::serving::Lease;
use crate::message::{ServingMessage, StreamId};
use crate::metering::{ReservationRequest, TokenCounts};
use crate::version::Position;

/// The most by which an answer's last response lags its progress, apart from the wait for a tick.
pub const PROGRESS_RESPONSE_INTERVAL: Duration = Duration::from_millis(500);
const CACHE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Gateway {
    requests: BTreeMap<u64, Request>,
    /// The slots of `Replay` requests.
    replay_slots: BTreeMap<u64, Slot>,
    backlogs: Backlogs,
    /// The request and the stream index of each attempt, by the stream number of its first lane.
    open_streams: BTreeMap<u64, (u64, usize)>,
    /// Streams whose caches are to be freed.
    closed_streams: Vec<StreamId>,
    /// Streams that have become prefix caches, each with its number of chunks.
    suspended_streams: Vec<(StreamId, u32)>,
    pub prefix_caches: PrefixCaches,
    /// Whether a slot has become free, or a request has been queued, since the queue was last served.
    has_queue_changed: bool,
    /// When the prefix caches are next checked for their expiry.
    cache_check_time: Option<Instant>,
    stream_count: u64,
    pub lease: LeaseHolder,
    charge_sender: ChargeSender,
    pacing: Pacing,
    chunk_window: ChunkWindow,
    /// When any request last advanced, and the value that this had at the previous tick.
    progress_times: [Option<Instant>; 2],
    pub suspects: Suspects,
    verifier: Verifier,
    /// When a further wrong replica was last identified. That is progress for the requests that a disagreement delays,
    /// so that they outlast a wrong replica in every stage.
    detection_time: Option<Instant>,
    /// Routes the lanes that this node does not compute itself.
    pub token_router: Option<Router>,
    pub failover_count: u64,
    /// The last version that a request has given up. The replicas of a stage may have lost it in restarts.
    pub failed_position: Option<Position>,
    /// The last response to `CHECK_REQUEST_ID`, until the version checker takes it.
    pub check_response: Option<ServingResponse>,
}

impl Gateway {
    pub fn has_request(&self, request_id: u64) -> bool {
        self.requests.contains_key(&request_id)
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.len() + self.replay_slots.len()
    }

    pub fn count_pending_charges(&self, lease: &Lease) -> usize {
        let stored_charges = &self.lease.stored_charges;
        list_charged_requests(&self.requests).count()
            + stored_charges.list_previous_charges(lease).count()
            + stored_charges.list_replaced_charges(lease).count()
    }

    pub fn has_unstored_charges(&self, environment: &Environment) -> bool {
        self.lease.stored_charges.has_unstored_charges(environment, &self.requests)
    }

    pub fn handle_request(&mut self, context: &mut Context, request_id: u64, request: ServingRequest) {
        let admitted = match request {
            ServingRequest::Probe => self.admit_probe(context, request_id),
            ServingRequest::Score(request) => self.admit_scoring(context, request_id, request),
            ServingRequest::Generate(request) => return self.start_generations(context, request_id, vec![request]),
            ServingRequest::GenerateChoices(requests) => return self.start_generations(context, request_id, requests),
            ServingRequest::Replay { key_hash } => match self.admit_replay(context, &key_hash) {
                Ok(slot) => {
                    self.replay_slots.insert(request_id, slot);
                    return send_response(context, request_id, ServingResponse::Settled);
                }
                Err(error) => Err(error),
            },
            ServingRequest::Stop => return self.stop_generation(context, request_id),
            ServingRequest::Finish { delivered_tokens } => {
                return self.finish_request(context, request_id, delivered_tokens);
            }
            ServingRequest::Complete { delivered_tokens } => {
                return self.complete_request(context, request_id, delivered_tokens);
            }
            ServingRequest::Abort => return self.abort_request(context, request_id, ServingResponse::Settled),
            ServingRequest::Synchronize if !context.is_registered() => Err(ServingError::NotGateway),
            ServingRequest::Synchronize => {
                self.lease.barrier_requests.insert(request_id);
                return;
            }
        };
        match admitted {
            Ok(request) => drop(self.requests.insert(request_id, request)),
            Err(error) => self.send_last_response(context, request_id, ServingResponse::Failed(error)),
        }
    }

    fn send_last_response(&mut self, context: &mut Context, request_id: u64, response: ServingResponse) {
        match request_id {
            super::CHECK_REQUEST_ID => self.check_response = Some(response),
            _ => send_response(context, request_id, response),
        }
    }

    /// Runs a probe for `sender`, which has at most one in progress here.
    pub fn handle_probe_request(&mut self, context: &mut Context, sender: MemberId, sender_request_id: u64) {
        let request_id = u64::MAX - u64::from(sender.0);
        if self.requests.contains_key(&request_id) {
            return;
        }
        match self.admit_probe(context, request_id) {
            Ok(request) => {
                drop(self.requests.insert(request_id, Request { origin: Some((sender, sender_request_id)), ..request }))
            }
            Err(error) => send_message(
                context,
                sender,
                ServingMessage::ProbeResult { request_id: sender_request_id, result: Err(error) },
            ),
        }
    }

    fn admit_probe(&self, context: &Context, request_id: u64) -> Result<Request, ServingError> {
        self.admit_scoring(context, request_id, ScoringRequest::create_probe(&context.ledger.get_config().model))
    }

    fn admit_scoring(
        &self,
        context: &Context,
        request_id: u64,
        request: ScoringRequest,
    ) -> Result<Request, ServingError> {
        let task = Task::from_scoring(request, context.ledger.get_config())?;
        Ok(self.admit_tasks(context, request_id, vec![(task, None)])?.remove(0))
    }

    /// Admits all of `requests`, numbered from `first_id`, or refuses all.
    fn start_generations(&mut self, context: &mut Context, first_id: u64, mut requests: Vec<GenerationRequest>) {
        select_payer_identities(context.ledger, &mut requests);
        let request_ids = first_id..first_id + requests.len() as u64;
        let tasks: Result<_, _> =
            requests.into_iter().map(|request| Self::create_generation(context, request)).collect();
        match tasks.and_then(|tasks| self.admit_tasks(context, first_id, tasks)) {
            Ok(requests) => {
                let is_queued = requests.iter().any(|request| request.phase == Phase::Queued || request.slot.is_vacant);
                self.backlogs.record_admission(&requests);
                self.requests.extend(request_ids.clone().zip(requests));
                self.has_queue_changed |= is_queued;
                request_ids.filter(|_| !is_queued).for_each(|request_id| self.find_prefix_hit(context, request_id));
            }
            Err(error) => request_ids.for_each(|id| send_response(context, id, ServingResponse::Failed(error.clone()))),
        }
    }

    fn create_generation(
        context: &Context,
        request: GenerationRequest,
    ) -> Result<(Task, Option<ReservationRequest>), ServingError> {
        let (prompt_length, payer) = (request.prompt.len() as u64, request.payer);
        let task = Task::from_generation(request, context.ledger)?;
        // A body's prompt is paid once, even if another chat template has made it longer since.
        let paid_length = payer.and_then(|it| context.ledger.metering.find_paid_prompt(&it.key_hash, it.idempotency?));
        let limit = TokenCounts {
            prompt: prompt_length.min(paid_length.unwrap_or(u64::MAX)),
            completion: task.funded_token_count as u64,
        };
        let reservation = payer.map(|payer| ReservationRequest {
            key_hash: payer.key_hash,
            limit,
            idempotency: payer.idempotency,
            later_choice: payer.later_choice,
            checkpoint: task.checkpoint,
            cached_position: None,
        });
        Ok((task, reservation))
    }

    /// Refuses at once what a missing stage, unpaid work or the gateway's capacity rules out. `tasks` have one payer.
    fn admit_tasks(
        &self,
        context: &Context,
        group_id: u64,
        tasks: Vec<(Task, Option<ReservationRequest>)>,
    ) -> Result<Vec<Request>, ServingError> {
        let (ledger, config) = (context.ledger, context.ledger.get_config());
        let mut client_id = group_id;
        if let Some((task, Some(reservation))) = tasks.first() {
            if !context.is_registered() {
                return Err(ServingError::NotGateway);
            }
            client_id = find_client_id(context, &reservation.key_hash)?;
            check_stages(ledger, task.checkpoint)?;
            let member = ledger.metering.get_member(&reservation.key_hash)?;
            if let Some(delay) = self.lease.unpaid_work.find_delay(context, member) {
                return Err(ServingError::UnpaidWork { delay_seconds: delay.as_secs() + 1 });
            }
            self.backlogs.check_client(context.now, config.serving.progress_timeout, client_id)?;
        }
        let mut slots =
            Vec::from_iter(tasks.iter().map(|(task, _)| Slot::new(config, client_id, task.get_required_capacity())));
        let mut phase = match tasks.first() {
            Some((_, Some(_))) => self.choose_first_phase(config, &slots)?,
            Some((task, None)) if !task.is_answer() && self.has_reserved_slot(group_id) => Phase::AwaitingPin,
            _ => self.check_capacity(config, &slots).map(|()| Phase::AwaitingPin)?,
        };
        let reservations = Vec::from_iter(tasks.iter().filter_map(|(_, reservation)| reservation.as_ref()));
        if phase == Phase::Queued && ledger.find_reservations_error(&reservations).is_some_and(|it| !it.is_transient())
        {
            phase = Phase::AwaitingPin;
            slots.iter_mut().for_each(|slot| slot.is_vacant = true);
        }
        let create_request = |((task, reservation), slot): ((_, Option<_>), _)| Request {
            task,
            phase,
            billing: reservation.map(|request| Billing { request, is_reserved: false, has_stopped: false }),
            slot,
            group_id,
            admission_time: context.now,
            start_index: context.ledger.index,
            progress_time: context.now,
            response_time: context.now,
            origin: None,
            last_failure: None,
            has_failed_after_wait: false,
            route: Vec::new(),
            prefix_hit: None,
            cache_pin_time: None,
        };
        Ok(tasks.into_iter().zip(slots).map(create_request).collect())
    }

    fn stop_generation(&mut self, context: &Context, request_id: u64) {
        if self.requests.get(&request_id).is_some_and(|request| matches!(request.phase, Phase::Running(_))) {
            self.retire_stream(context, request_id);
            self.requests.entry(request_id).and_modify(|request| {
                request.phase = Phase::AwaitingFinish;
                request.task.draft_jobs.cancel_job();
            });
        }
    }

    fn complete_request(&mut self, context: &mut Context, request_id: u64, delivered_tokens: usize) {
        if let Some(Request { billing: Some(billing), task, .. }) = self.requests.get_mut(&request_id) {
            billing.has_stopped =
                billing.request.idempotency.is_some() && delivered_tokens < task.get_max_token_count();
        }
        self.finish_request(context, request_id, delivered_tokens);
    }

    fn finish_request(&mut self, context: &mut Context, request_id: u64, delivered_tokens: usize) {
        self.lease.barrier_requests.remove(&request_id);
        self.replay_slots.remove(&request_id);
        self.stop_generation(context, request_id);
        let Some(request) = self.requests.get_mut(&request_id) else {
            return send_response(context, request_id, ServingResponse::Settled);
        };
        let token_count = delivered_tokens.min(request.task.count_generated_tokens());
        let lease = context.ledger.serving.leases.get(&context.member_id);
        if let Some(reservation) = lease.and_then(|lease| lease.find_reservation(request_id)) {
            let charged_tokens = reservation.count_chargeable_tokens(token_count as u64);
            let unpaid_tokens = (request.task.count_computed_tokens() as u64).saturating_sub(charged_tokens);
            self.lease.unpaid_work.record_tokens(&reservation.member, unpaid_tokens);
        }
        if !request.is_reserved() || token_count == 0 {
            return self.end_request(context, request_id, ServingResponse::Settled);
        }
        request.phase = Phase::Settling(token_count as u64);
        self.prefix_caches.record_charge(request_id, token_count);
    }

    /// Removes a request with its last response. The next lease update releases whatever it held.
    fn end_request(&mut self, context: &mut Context, request_id: u64, response: ServingResponse) {
        let Some(request) = self.requests.get(&request_id) else { return };
        self.closed_streams.extend(request.prefix_hit.iter().flat_map(|hit| hit.cache.attempt.list_lane_streams()));
        self.prefix_caches.remove_unpaid_cache(request_id);
        self.has_queue_changed = true;
        (0..request.task.streams.len()).for_each(|stream_index| self.close_stream(request_id, stream_index));
        let Some((recipient, request_id)) = self.requests.remove(&request_id).and_then(|request| request.origin) else {
            return self.send_last_response(context, request_id, response);
        };
        let result = match response {
            ServingResponse::Scores(scores) => Ok(scores),
            ServingResponse::Failed(error) => Err(error),
            _ => return,
        };
        send_message(context, recipient, ServingMessage::ProbeResult { request_id, result });
    }

    fn close_stream(&mut self, request_id: u64, stream_index: usize) {
        let request = self.requests.get_mut(&request_id);
        if let Some(attempt) = request.and_then(|request| request.task.streams[stream_index].attempt.take()) {
            self.open_streams.remove(&attempt.id.number);
            self.closed_streams.extend(attempt.list_lane_streams());
        }
    }

    /// Returns the request and the stream index of the open attempt that has a lane with `stream_number`.
    fn find_stream(&self, stream_number: u64) -> Option<(u64, usize)> {
        self.open_streams.get(&split_stream_number(stream_number).0).copied()
    }

    /// Answers a replica of the last stage.
    pub fn send_targets(&self, context: &mut Context, recipient: MemberId, stream_number: u64) {
        let Some((request_id, stream_index)) = self.find_stream(stream_number) else { return };
        if let Some(targets) = self.requests[&request_id].task.get_targets(stream_index) {
            send_message(context, recipient, ServingMessage::Targets { stream_number, targets: targets.to_vec() });
        }
    }

    /// Sends the masks of a chunk to a replica of the last stage.
    pub fn send_masks(&self, context: &mut Context, recipient: MemberId, stream_number: u64, index: u32) {
        let request = self.find_stream(stream_number).map(|(request_id, _)| &self.requests[&request_id]);
        if let Some(masks) = request.and_then(|request| request.task.find_masks(index)) {
            send_message(context, recipient, ServingMessage::Masks { stream_number, index, masks: masks.to_vec() });
        }
    }

    /// Ends a request that has failed, without a charge. A schema can make any choice of its request fail or time out,
    /// so an answer under a grammar counts as unpaid work, unless the pipeline is failing it.
    fn abort_request(&mut self, context: &mut Context, request_id: u64, response: ServingResponse) {
        let lease = context.ledger.serving.leases.get(&context.member_id);
        if let Some(Request { task, .. }) = self.requests.get(&request_id)
            && let Some(reservation) = lease.and_then(|lease| lease.find_reservation(request_id))
            && task.draft_jobs.grammar.is_some()
            && task.streams[0].failure_count == 0
        {
            self.lease.unpaid_work.record_tokens(&reservation.member, task.count_computed_tokens() as u64);
        }
        self.end_request(context, request_id, response);
    }

    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        for (request_id, response) in self.lease.resolve_update(context, &mut self.requests, &mut self.prefix_caches) {
            self.end_request(context, request_id, response);
        }
        self.prefix_caches.handle_ledger_change(context);
        self.resume_prefix_hits();
    }

    /// Fails overdue streams and ends the requests that make no progress.
    pub fn handle_tick(&mut self, context: &mut Context, worker: &mut Worker) {
        self.lease.expire_leases(context);
        self.lease.stored_charges.propose_replaced_charges(context);
        self.suspects.handle_tick(context);
        if context.now >= *self.cache_check_time.get_or_insert(context.now) {
            self.cache_check_time = Some(context.now + CACHE_CHECK_INTERVAL);
            self.prefix_caches.remove_unusable(context);
            self.free_unfunded_caches(context);
            // A proposal may have raised the capacity.
            self.has_queue_changed = true;
        }
        self.lease.unpaid_work.follow_ledger(context);
        self.token_router.iter_mut().for_each(|router| router.handle_tick(context));
        self.pacing.record_tick(context.now);
        self.check_late_streams(context, worker);
        self.extend_timeouts(context);
        let timeout = context.ledger.get_config().serving.progress_timeout;
        self.backlogs.update_counts(context.now, timeout, self.progress_times[0], self.requests.values());
        for (request_id, error) in self.backlogs.list_dropped_requests(&self.requests) {
            self.end_request(context, request_id, ServingResponse::Failed(error));
        }
        let find_error = |(request_id, request): (&u64, &Request)| {
            let error = match (request.phase, request.last_failure) {
                _ if context.now - request.progress_time <= timeout => return None,
                (Phase::AwaitingFinish | Phase::Settling(_), _) => return None,
                (Phase::Queued, _) => self.explain_queueing(context.ledger.get_config(), request),
                (Phase::AwaitingPin, None) => {
                    let group = self.requests.range(request.group_id..).map(|(_, other)| other);
                    let group = group.take_while(|other| other.group_id == request.group_id);
                    let refusal = find_refusal(context.ledger, group.filter(|other| other.phase == Phase::AwaitingPin));
                    // A lasting refusal needs a barrier, which would have ended the request.
                    let error = refusal.filter(|error| error.is_transient());
                    error.map_or(ServingError::PinTimeout { timeout }, ServingError::from)
                }
                (_, cause) => ServingError::ProgressTimeout { timeout, cause: cause.unwrap_or(Failure::Timeout) },
            };
            Some((*request_id, error))
        };
        for (request_id, error) in self.requests.iter().filter_map(find_error).collect::<Vec<_>>() {
            self.abort_request(context, request_id, ServingResponse::Failed(error));
        }
    }

    /// Names the request that has waited longest for the pipeline, if that is longer than `threshold`.
    pub fn describe_stalled_request(&self, now: Instant, threshold: Duration) -> Option<String> {
        let requests = self.open_streams.values().filter_map(|(request_id, _)| self.requests.get(request_id));
        let request = requests.min_by_key(|request| request.progress_time)?;
        let seconds = Some(now - request.progress_time).filter(|duration| *duration > threshold)?.as_secs();
        let cause = request.last_failure.unwrap_or(Failure::Timeout);
        Some(format!("an inference request has made no progress for {seconds} s: {cause}"))
    }

    /// Suspends the timeout of queued prompts while the pipeline advances, and reports progress that yields no token.
    fn extend_timeouts(&mut self, context: &mut Context) {
        let [latest_time, previous_time] = self.progress_times;
        self.progress_times[1] = latest_time;
        let queue_duration =
            context.ledger.get_config().serving.progress_timeout.saturating_mul(QUEUE_TIMEOUT_FACTOR - 1);
        let starved_rank = AnswerRank::find_starved(context, &self.requests);
        for (&request_id, request) in &mut self.requests {
            if request.awaits_lost_version(context.ledger) && request.task.streams[0].capacity == 0 {
                continue;
            }
            let yields_memory = starved_rank.is_some_and(|rank| AnswerRank::new(context, request_id, request) > rank)
                && request.task.count_generated_tokens() > 0
                && request.task.streams[0].capacity == 0;
            // The requests that it waits for may be at other gateways, where each ends, times out or expires.
            if (yields_memory || request.task.awaits_funds()) && self.lease.has_recent_commit(context.now) {
                request.progress_time = context.now;
            }
            let may_queue = request.phase == Phase::Queued && context.now - request.admission_time < queue_duration;
            if let Some(latest_time) = latest_time.filter(|time| request.progress_time < *time)
                && (may_queue || request.awaits_other_requests(context.now))
            {
                let elapsed = latest_time - previous_time.unwrap_or(latest_time);
                request.progress_time = latest_time.min(request.progress_time + elapsed);
            }
            if let Some(detection_time) = self.detection_time
                && matches!(request.last_failure, Some(Failure::Disagreement { .. } | Failure::SingleOperator { .. }))
            {
                request.progress_time = request.progress_time.max(detection_time);
            }
            if request.task.is_answer() && request.progress_time > request.response_time + PROGRESS_RESPONSE_INTERVAL {
                request.response_time = context.now;
                send_response(context, request_id, ServingResponse::Progress);
            }
        }
    }

    /// Sends whatever has become possible. It follows every input.
    pub fn advance_requests(&mut self, context: &mut Context, worker: &mut Worker) {
        self.queue_funded_requests(context);
        self.admit_queued_requests(context);
        self.grow_caches(context);
        self.closed_streams.append(&mut self.prefix_caches.closed_streams);
        self.token_router.iter().for_each(|router| router.suspend_streams(context, &self.suspended_streams));
        worker.suspend_streams(context, context.member_id, std::mem::take(&mut self.suspended_streams));
        self.token_router.iter_mut().for_each(|router| router.close_streams(context, &self.closed_streams));
        worker.close_streams(context, &std::mem::take(&mut self.closed_streams));
        self.charge_sender.send_charges(context, &self.requests);
        self.lease.stored_charges.store_charges(context, &self.requests);
        self.lease.propose_update(context, &self.requests, &self.prefix_caches);
        self.send_chunks(context, worker);
        worker.start_job(context);
    }
}
