//! What a gateway does with the results and the failures of its streams.

use shapeshift_data::GrammarError;

use super::Gateway;
use crate::context::Context;
use crate::event::Event;
use crate::inference::{ChargeTemplate, Failure, ServingError, ServingResponse};
use crate::ledger::MemberId;
use crate::ledger::serving::{ModelVersion, Purpose};
use crate::message::ChunkResult;
use crate::serving::attestation::ATTESTATION_BYTES;
use crate::serving::draft_jobs::DraftOutput;
use crate::serving::lanes::split_stream_number;
use crate::serving::request::{Phase, Request};
use crate::serving::send_response;
use crate::serving::task::ResultError;
use crate::serving::verification::{AcceptedResult, check_route_members};
use crate::version::Position;

/// A request that has returned nothing yet takes a new version after this many consecutive failures of a stream.
const MAX_FAILURES_PER_VERSION: u32 = 3;
/// After more consecutive failures, rebuilding the caches that a stream had before is no progress.
const MAX_REBUILD_COUNT: u32 = 3;

impl Gateway {
    /// Follows a ledger that lacks entries of its predecessor, and fails the requests that have relied on that one. A
    /// complete answer whose reservation has survived is still charged.
    pub fn discard_history(&mut self, context: &mut Context) {
        let lease = context.ledger.serving.leases.get(&context.member_id);
        let started = self.requests.iter().filter(|(request_id, request)| match request.phase {
            Phase::Queued | Phase::AwaitingPin => request.is_reserved() || request.prefix_hit.is_some(),
            Phase::Running(_) => true,
            Phase::AwaitingFinish | Phase::Settling(_) => {
                !lease.is_some_and(|lease| lease.has_unsettled_reservation(context.incarnation, **request_id))
            }
        });
        let request_ids = Vec::from_iter(started.map(|(request_id, _)| *request_id));
        self.lease.discard_history(context);
        self.prefix_caches.remove_caches(|_| true);
        for request_id in request_ids {
            self.end_request(context, request_id, ServingResponse::Failed(ServingError::LeaseExpired));
        }
        self.handle_ledger_change(context);
    }

    /// Handles a result from `sender`, a replica of the last stage.
    pub fn handle_result(&mut self, context: &mut Context, sender: MemberId, position: Position, result: ChunkResult) {
        let stream_number = result.stream_number;
        let Some((request_id, stream_index)) = self.find_stream(stream_number) else { return };
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        if request.phase != Phase::Running(position) {
            return context
                .reject_message(sender, format_args!("a result for {position:?} is not of its request's version"));
        }
        let stream = &mut request.task.streams[stream_index];
        let Some(attempt) = &mut stream.attempt else { return };
        let (lane_index, stage_count) = (split_stream_number(stream_number).1, context.ledger.get_stage_count());
        let Some((chunk, mut results)) = attempt.add_result(lane_index, sender, stage_count, result) else { return };
        attempt.activity_time = Some(context.now);
        self.pacing.record_traversal(context.now - chunk.send_time, context.now);
        let (byte_count, is_rerouted) =
            (chunk.get_byte_count(&context.ledger.get_config().model), attempt.is_rerouted());
        self.chunk_window.record_traversal(stage_count, byte_count, context.now - chunk.send_time);
        // A replica can make the later ones omit their attestations, which leaves only the route to identify it.
        for result in
            results.iter().filter(|it| results.len() > 1 && it.attestations.len() != stage_count * ATTESTATION_BYTES)
        {
            stream.block_replicas(result.route.iter().copied(), 1);
        }
        let mut wrong_replicas = Vec::new();
        let verdict = if results.len() > 1 {
            self.verifier.verify_results(context, chunk.transcript, results, &mut wrong_replicas)
        } else {
            check_route_members(context.ledger, &results).map(|()| {
                let ChunkResult { tokens, route, .. } = results.swap_remove(0);
                AcceptedResult { tokens, routes: route }
            })
        };
        if verdict.is_ok() || !wrong_replicas.is_empty() {
            stream.disputants = None;
        }
        for (member_id, proof) in wrong_replicas {
            if self.suspects.record_wrong_result((member_id, proof), context.ledger) {
                (stream.failure_count, self.detection_time) = (0, Some(context.now));
                context.emit_event(Event::WrongResult { member: context.ledger.members[&member_id].public_key });
            }
        }
        let result = match verdict {
            Ok(result) => result,
            // A replica that was presumed lost may have forwarded some chunks, which other replicas have then attested.
            Err(Failure::InvalidAttestation { stage_index, suspects }) if is_rerouted => {
                stream.block_replicas(suspects, 1);
                return self.handle_failure(context, stream_number, Failure::MissingCache { stage_index });
            }
            Err(failure) => return self.handle_failure(context, stream_number, failure),
        };
        request.route = result.routes;
        let (answered_token_count, had_tokens) = (chunk.token_range.end, request.task.count_generated_tokens() > 0);
        let response =
            match request.task.apply_result(stream_index, chunk, &result.tokens, position, context.ledger.get_config())
            {
                Ok(response) => response,
                Err(ResultError::Invalid) => {
                    let failure = Failure::InvalidResult { stage_index: stage_count - 1, suspects: [sender; 2] };
                    return self.handle_failure(context, stream_number, failure);
                }
            };
        if !had_tokens && request.task.count_generated_tokens() > 0 {
            self.backlogs.record_first_token(request.slot.client_id);
        }
        let stream = &mut request.task.streams[stream_index];
        let is_stream_complete = stream.is_complete;
        // Both conditions end a rebuild that repeats forever.
        let is_progress =
            answered_token_count > stream.max_answered_token_count || stream.failure_count <= MAX_REBUILD_COUNT;
        stream.max_answered_token_count = stream.max_answered_token_count.max(answered_token_count);
        if is_stream_complete || response.is_some() {
            (stream.failure_count, stream.max_answered_token_count) = (0, 0);
        }
        if is_progress || stream.failure_count == 0 {
            (request.progress_time, self.progress_times[0]) = (context.now, Some(context.now));
        }
        match response {
            Some(ServingResponse::Scores(scores)) => {
                if let Some(validation) = request.task.create_validation(position, &scores) {
                    self.lease.validation = Some(validation);
                }
                self.end_request(context, request_id, ServingResponse::Scores(scores));
            }
            Some(response) if request.task.draft_jobs.awaits_root_mask() => {
                return request.task.draft_jobs.withheld_response = Some(response);
            }
            Some(response) => self.send_tokens(context, request_id, response),
            None => {}
        }
        if is_stream_complete {
            self.close_stream(request_id, stream_index);
        }
    }

    fn send_tokens(&mut self, context: &mut Context, request_id: u64, mut response: ServingResponse) {
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        if let ServingResponse::Tokens { details, .. } = &mut response
            && request.is_reserved()
        {
            details.charge_template = Some(ChargeTemplate {
                incarnation: context.incarnation,
                request_id,
                route: request.route.clone(),
                cached_tokens: request.task.cached_token_count as u64,
                max_token_count: request.task.get_max_token_count() as u64,
            });
        }
        request.response_time = context.now;
        if request.task.streams[0].is_complete {
            self.stop_generation(context, request_id);
        }
        send_response(context, request_id, response);
    }

    pub fn handle_draft(&mut self, context: &mut Context, output: DraftOutput) {
        let request_id = output.request_id;
        let Some(Request { phase, task, .. }) = self.requests.get_mut(&request_id) else { return };
        if matches!(phase, Phase::AwaitingFinish | Phase::Settling(_)) {
            return;
        }
        let error = match task.draft_jobs.finish_job(output, task.streams[0].tokens.len()) {
            Ok(completes_grammar) => {
                let Some(mut response) = task.draft_jobs.withheld_response.take() else { return };
                if let ServingResponse::Tokens { is_final, details, .. } = &mut response
                    && completes_grammar
                {
                    (task.streams[0].is_complete, *is_final, details.completes_grammar) = (true, true, true);
                }
                return self.send_tokens(context, request_id, response);
            }
            Err(error @ GrammarError::Rejected(_)) => {
                ServingError::InvalidRequest(format!("the answer cannot continue under its schema: {error}"))
            }
            Err(error @ GrammarError::Unavailable(_)) => ServingError::GrammarUnavailable(error.to_string()),
        };
        self.abort_request(context, request_id, ServingResponse::Failed(error));
    }

    /// Abandons a stream. Its sequence starts again on a new route.
    pub fn handle_failure(&mut self, context: &mut Context, stream_number: u64, failure: Failure) {
        let Some((request_id, stream_index)) = self.find_stream(stream_number) else {
            return self.prefix_caches.remove_stream(stream_number);
        };
        if matches!(failure, Failure::Timeout | Failure::Unreachable { .. }) {
            let chunks =
                self.requests[&request_id].task.streams[stream_index].attempt.iter().flat_map(|it| &it.sent_chunks);
            self.chunk_window
                .record_timeout(chunks.map(|it| it.get_byte_count(&context.ledger.get_config().model)).sum());
        }
        self.close_stream(request_id, stream_index);
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        if request.task.count_generated_tokens() == 0 {
            request.task.cached_token_count = 0;
        }
        request.record_failure(failure);
        self.failover_count += 1;
        // This gateway cannot see the progress of the others' answers. The older ones end or time out, and the younger
        // ones yield once this one has starved.
        let mut other_leases = context.ledger.serving.leases.iter().filter(|(id, _)| **id != context.member_id);
        if request.awaits_cache_memory() && other_leases.any(|(_, lease)| !lease.reservations.is_empty()) {
            request.progress_time = context.now;
        }
        if let Failure::InvalidResult { suspects, .. } = failure
            && suspects.iter().all(|suspect| context.ledger.members.contains_key(suspect))
            && self.suspects.record_failure(suspects, context.now)
        {
            // The next route differs, so it needs no backoff.
            return;
        }
        let stream = &mut request.task.streams[stream_index];
        match failure {
            Failure::Disagreement { stage_index, replicas } => {
                let previous_stage = stream.disputants.and_then(|ids| context.ledger.get_member_stage(ids[0]));
                stream.disputants = Some(replicas);
                if previous_stage == Some(stage_index) {
                    // The third lane has confirmed neither replica, so the next attempt prefers others.
                    stream.disputants = None;
                    self.suspects.record_unverified_result(replicas, context.now);
                }
            }
            Failure::InvalidAttestation { suspects, .. } => {
                self.suspects.record_unverified_result(suspects, context.now)
            }
            Failure::SingleOperator { replicas, .. } if replicas.iter().all(|id| context.ledger.is_replica(*id)) => {
                self.suspects.record_unverified_result(replicas, context.now);
            }
            _ => {}
        }
        stream.schedule_retry(context.now);
        let newest_position = match request.task.checkpoint {
            Some(checkpoint) => context.ledger.select_position(Purpose::Published(checkpoint)),
            None => context.ledger.get_saved_position(),
        };
        let is_version_stale = newest_position.map(Phase::Running) != Some(request.phase);
        let (is_version_failing, has_tokens) = (
            stream.failure_count >= MAX_FAILURES_PER_VERSION && is_version_stale,
            request.task.count_generated_tokens() > 0,
        );
        // An overload causes timeouts too, so only a request that gives up its version counts those.
        let indicates_loss = failure.indicates_lost_version() || (failure == Failure::Timeout && !has_tokens);
        let is_superseded = |(purpose, position): &_| context.ledger.select_position(*purpose) != Some(*position);
        let lost_pin = request.get_pin().filter(|pin| is_version_failing && indicates_loss && is_superseded(pin));
        let lost_version = lost_pin.as_ref().map(ModelVersion::from);
        self.lease.lost_versions.extend(lost_version.filter(|it| !context.ledger.serving.lost_versions.contains(it)));
        // Without its prefix cache, a new answer has no use for that cache's version.
        let has_lost_hit = !has_tokens && request.cache_pin_time.take().is_some();
        if has_tokens || !(is_version_failing || has_lost_hit) {
            return;
        }
        if let Phase::Running(position) = std::mem::replace(&mut request.phase, Phase::AwaitingPin)
            && request.task.checkpoint.is_none()
            && !has_lost_hit
        {
            self.failed_position = Some(position);
        }
        request.billing.iter_mut().for_each(|billing| billing.is_reserved = false);
        request.task.streams.iter_mut().for_each(|stream| stream.is_complete = false);
        (0..request.task.streams.len()).for_each(|stream_index| self.close_stream(request_id, stream_index));
    }
}
