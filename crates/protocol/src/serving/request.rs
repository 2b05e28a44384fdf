//! The state of one request at its gateway.

use std::time::Instant;

use super::task::Task;
use crate::inference::Failure;
use crate::ledger::MemberId;
use crate::metering::ReservationRequest;
use crate::version::Position;

pub(super) struct Request {
    pub task: Task,
    pub phase: Phase,
    /// `None` if the request is not metered.
    pub billing: Option<Billing>,
    /// Requests of one client share its part of the gateway's capacity.
    pub client_id: u64,
    /// The part of the gateway's capacity that the request holds, in bytes of cache.
    pub weight: usize,
    /// When the request was admitted or last advanced.
    pub progress_time: Instant,
    /// For a probe of another node, that node and its number for the request.
    pub origin: Option<(MemberId, u64)>,
    pub last_failure: Option<Failure>,
    /// The routes of the most recent result, which earn the credit.
    pub route: Vec<MemberId>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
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
}

impl Request {
    pub fn is_reserved(&self) -> bool {
        self.billing.as_ref().is_some_and(|billing| billing.is_reserved)
    }
}
