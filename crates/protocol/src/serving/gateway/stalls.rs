//! What a gateway does about late results, and with the replicas' reports of them, which may be false.

use super::Gateway;
use crate::context::Context;
use crate::inference::{Failure, TracedStream};
use crate::ledger::MemberId;
use crate::message::StreamId;
use crate::serving::lanes::split_stream_number;
use crate::serving::stream::Stream;
use crate::serving::worker::Worker;

/// Returns `next_replica` if `reporter` can have sent it a chunk.
fn check_next_replica(context: &Context, reporter: MemberId, next_replica: Option<MemberId>) -> Option<MemberId> {
    let [own_stage, next_stage] = [reporter, next_replica?].map(|id| context.ledger.get_member_stage(id));
    next_replica.filter(|_| next_stage == own_stage.map(|index| index + 1) || reporter == context.member_id)
}

impl Gateway {
    fn find_stream_mut(&mut self, stream_number: u64) -> Option<&mut Stream> {
        let (request_id, stream_index) = self.find_stream(stream_number)?;
        Some(&mut self.requests.get_mut(&request_id)?.task.streams[stream_index])
    }

    /// Traces the streams that have used half of their result timeout, and fails those that have used all of it.
    pub(super) fn check_late_streams(&mut self, context: &mut Context, worker: &mut Worker) {
        let result_timeout = self.pacing.get_result_timeout(context.ledger.get_stage_count());
        let (mut overdue_numbers, mut traced_streams) = (Vec::new(), Vec::new());
        for (&stream_number, (request_id, stream_index)) in &self.open_streams {
            let Some(request) = self.requests.get_mut(request_id) else { continue };
            let stream = &mut request.task.streams[*stream_index];
            let timeout = result_timeout * (1 << stream.failure_count.min(3));
            let Some(attempt) = &mut stream.attempt else { continue };
            let Some(wait_start) = attempt.get_wait_start() else { continue };
            if context.now - wait_start > timeout {
                overdue_numbers.push(stream_number);
            } else if context.now - wait_start > timeout / 2 {
                let find_hop = |stream: StreamId| self.token_router.as_ref()?.find_hop(stream);
                traced_streams.extend(attempt.start_traces(wait_start, context.now, find_hop));
            }
        }
        self.token_router.iter().for_each(|router| router.trace_streams(context, &traced_streams));
        worker.trace_streams(context, context.member_id, traced_streams);
        for stream_number in overdue_numbers {
            let stream = self.find_stream_mut(stream_number);
            if let Some(member_id) = stream.and_then(|stream| stream.block_silent_replicas(context.now)) {
                self.suspects.record_missing_result(member_id, context.now);
            }
            self.handle_failure(context, stream_number, Failure::Timeout);
        }
    }

    pub fn handle_trace_report(&mut self, context: &Context, reporter: MemberId, streams: Vec<TracedStream>) {
        let Some(stage_index) = context.ledger.get_member_stage(reporter) else { return };
        for TracedStream { stream_number, chunk_count, next_replica } in streams {
            let attempt = self.find_stream_mut(stream_number).and_then(|stream| stream.attempt.as_mut());
            if let Some(trace) = attempt.and_then(|it| it.find_trace(split_stream_number(stream_number).1, chunk_count))
            {
                trace.record_report(
                    stage_index,
                    reporter,
                    check_next_replica(context, reporter, next_replica),
                    context.now,
                );
            }
        }
    }

    /// Restarts the result timeout of a stream that `reporter` has moved to another replica.
    pub fn handle_reroute(&mut self, context: &Context, reporter: MemberId, stream_number: u64) {
        let result_timeout = self.pacing.get_result_timeout(context.ledger.get_stage_count());
        if let Some(attempt) = self.find_stream_mut(stream_number).and_then(|stream| stream.attempt.as_mut()) {
            attempt.record_reroute(reporter, context.now, result_timeout);
        }
    }

    /// `failure` is that of `reporter`, or the refusal of `next_replica`. Either may be lying, or cut off from the other,
    /// so the retry avoids both.
    pub fn handle_reported_failure(
        &mut self,
        context: &mut Context,
        (reporter, next_replica): (MemberId, Option<MemberId>),
        stream_number: u64,
        failure: Failure,
    ) {
        let next_replica = check_next_replica(context, reporter, next_replica);
        let Some(stage_index) = context.ledger.get_member_stage(reporter) else { return };
        let is_predecessor = |id: MemberId| match stage_index.checked_sub(1) {
            Some(previous_index) => context.ledger.get_member_stage(id) == Some(previous_index),
            None => id == context.member_id,
        };
        // A replica that could accuse its peers would attract the next attempt.
        let is_plausible = match failure {
            Failure::InvalidResult { suspects, .. } => {
                next_replica.is_none()
                    && suspects.contains(&reporter)
                    && suspects.iter().all(|id| *id == reporter || is_predecessor(*id))
            }
            Failure::SingleOperator { replicas, .. } => replicas == [next_replica.unwrap_or(reporter); 2],
            Failure::Disagreement { .. } | Failure::InvalidAttestation { .. } => false,
            _ => true,
        };
        // The first failure of another kind is usually a restart, for which no other route is needed.
        let blocks_at_once = matches!(failure, Failure::Unreachable { .. } | Failure::InvalidResult { .. });
        if let Some(stream) = self.find_stream_mut(stream_number).filter(|it| blocks_at_once || it.failure_count > 0) {
            stream.block_replicas([reporter].into_iter().chain(next_replica), 1);
        }
        let failure = if is_plausible { failure } else { Failure::InvalidData { stage_index } };
        self.handle_failure(context, stream_number, failure);
    }
}
