//! The state of one request at its gateway.

use std::collections::BTreeMap;
use std::time::Instant;

use super::gateway::Slot;
use super::prefix_caches::PrefixHit;
use super::task::Task;
use crate::inference::Failure;
use crate::ledger::serving::{Purpose, Settlement};
use crate::ledger::{Ledger, MemberId};
use crate::metering::ReservationRequest;
use crate::version::Position;

pub(super) struct Request {
    pub task: Task,
    pub phase: Phase,
    /// `None` if the request is not metered.
    pub billing: Option<Billing>,
    pub slot: Slot,
    /// The number of the first of the requests that were admitted together, and are reserved together.
    pub group_id: u64,
    pub admission_time: Instant,
    /// The ledger index at its admission, which orders the answers of different gateways.
    pub start_index: u64,
    /// When the request was admitted or last advanced, plus the time that it has since waited for the chunk window.
    pub progress_time: Instant,
    /// When the request was admitted or its caller last got a response.
    pub response_time: Instant,
    /// For a probe of another node, that node and its number for the request.
    pub origin: Option<(MemberId, u64)>,
    pub last_failure: Option<Failure>,
    /// Whether, since the last token, a wait for cache memory has ended in a failure that free memory does not prevent.
    /// A full cache then neither suspends the timeout nor takes memory from other answers.
    pub has_failed_after_wait: bool,
    /// The routes of the most recent result, which earn the credit.
    pub route: Vec<MemberId>,
    /// The cache that the answer continues if the ledger grants its version.
    pub prefix_hit: Option<PrefixHit>,
    /// If the answer runs under the pin of a prefix cache, that cache's `pin_time`.
    pub cache_pin_time: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// It waits for a slot of the gateway.
    Queued,
    /// The next lease update pins a version for it.
    AwaitingPin,
    Running(Position),
    /// The answer is complete, and the caller has not yet said how much of it was delivered.
    AwaitingFinish,
    /// The next lease update charges for this many generated tokens.
    Settling(u64),
}

pub(super) struct Billing {
    pub request: ReservationRequest,
    /// Whether the ledger has granted `request` for the current version.
    pub is_reserved: bool,
    /// See `Settlement::has_stopped`.
    pub has_stopped: bool,
}

/// Returns the delivered answers whose charges have not committed.
pub(super) fn list_charged_requests(requests: &BTreeMap<u64, Request>) -> impl Iterator<Item = (&u64, &Request)> {
    requests.iter().filter(|(_, request)| matches!(request.phase, Phase::Settling(_)))
}

impl Request {
    /// Returns the pin under which the request runs.
    pub fn get_pin(&self) -> Option<(Purpose, Position)> {
        let Phase::Running(position) = self.phase else { return None };
        let cache_purpose = self.cache_pin_time.map(|_| Purpose::PrefixCache(self.task.checkpoint));
        Some((cache_purpose.unwrap_or(self.task.get_purpose()), position))
    }

    /// Must precede the stream's `schedule_retry`. A full cache can hide the failure of a later stage or of another lane.
    pub fn record_failure(&mut self, failure: Failure) {
        let is_lasting = failure.indicates_lost_version() || matches!(failure, Failure::InsufficientCache { .. });
        self.has_failed_after_wait = self.task.streams[0].failure_count > 0
            && (self.has_failed_after_wait || (is_lasting && self.awaits_cache_memory()));
        self.last_failure = Some(failure);
    }

    /// Whether it is a started answer that a replica last refused for a full cache, and that free memory may continue.
    pub fn awaits_cache_memory(&self) -> bool {
        matches!(self.last_failure, Some(Failure::FullCache { .. }))
            && !self.has_failed_after_wait
            && self.task.count_generated_tokens() > 0
    }

    /// Whether it waits for other requests: it has tokens to send and none in flight, or a replica has no memory for
    /// the growth of its answer.
    pub fn awaits_other_requests(&self, now: Instant) -> bool {
        let streams = &self.task.streams;
        let awaits_memory = (self.awaits_cache_memory()
            || matches!(self.last_failure, Some(Failure::Overloaded { .. })))
            && streams[0].failure_count > 0
            && self.task.count_generated_tokens() > 0;
        let awaits_turn = || {
            streams.iter().all(|stream| stream.count_pending_tokens() == 0)
                && streams.iter().any(|stream| stream.count_unsent_tokens(now) > 0)
        };
        matches!(self.phase, Phase::Running(_)) && (awaits_memory || awaits_turn())
    }

    /// Whether it is a started answer between two attempts at a lost version, which only the return of a holder can save.
    pub fn awaits_lost_version(&self, ledger: &Ledger) -> bool {
        let stream = &self.task.streams[0];
        stream.failure_count > 0
            && stream.attempt.is_none()
            && self.task.count_generated_tokens() > 0
            && self.last_failure.is_some_and(Failure::indicates_lost_version)
            && self.get_pin().is_some_and(|pin| ledger.serving.lost_versions.contains(&(&pin).into()))
    }

    /// Returns the settlement of a delivered answer.
    pub fn create_charge(&self, request_id: u64) -> Option<Settlement> {
        let Phase::Settling(token_count) = self.phase else { return None };
        let has_stopped = self.billing.as_ref().is_some_and(|billing| billing.has_stopped);
        Some(Settlement {
            request_id,
            completion_tokens: Some(token_count),
            route: self.route.clone(),
            has_stopped,
            cached_tokens: self.task.cached_token_count as u64,
        })
    }

    pub fn is_reserved(&self) -> bool {
        self.billing.as_ref().is_some_and(|billing| billing.is_reserved)
    }
}
