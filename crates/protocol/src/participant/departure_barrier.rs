//! Decides whether the ledger of a leaving node shows who else is reachable.
//!
//! Contact with a coordinator does not prove that. It returns before the entries that record the failures and the
//! departures of an outage.

use std::time::{Duration, Instant};

use super::{LEAVE_TIMEOUT, Participant};
use crate::context::Environment;

/// A longer time without a coordinator is an outage. A change of the coordinator or of the lead takes less.
const MAX_CONTACT_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct DepartureBarrier {
    /// The start and the end of the latest period of contact without an outage.
    contact_period: Option<(Instant, Instant)>,
    /// The `registration_count` of the read barrier that was requested in that period, after the request to leave.
    registration_count: Option<u64>,
    pub is_passed: bool,
}

impl DepartureBarrier {
    /// Makes the next request to leave wait for another read barrier.
    pub fn cancel_request(&mut self) {
        (self.registration_count, self.is_passed) = (None, false);
    }
}

impl Participant {
    /// Updates `DepartureBarrier::is_passed`. It is called on every tick, also before the node is asked to leave.
    pub(super) fn advance_departure_barrier(&mut self, environment: &mut Environment) {
        let (now, margin, barrier) = (environment.now, environment.timeout_margin, &mut self.departure_barrier);
        barrier.is_passed = false;
        if barrier.contact_period.take_if(|(_, end_time)| now - *end_time > MAX_CONTACT_GAP + margin).is_some() {
            barrier.registration_count = None;
        }
        if !self.is_registered || !self.group.has_coordinator_contact(now) {
            return;
        }
        let (start_time, end_time) = barrier.contact_period.get_or_insert((now, now));
        *end_time = now;
        // After an outage, the leads need this long to report their silent members.
        if self.leave_deadline.is_none() || now - *start_time < LEAVE_TIMEOUT + margin {
            return;
        }
        let required_count = barrier.registration_count.or_else(|| self.request_read_barrier());
        let context = &self.process.get_context(environment);
        let (ledger, member_id) = (context.ledger, context.member_id);
        let followers = self.group.get_followers(context);
        let mut live_replicas = ledger.replicas[context.stage_index]
            .iter()
            .copied()
            .filter(|id| ledger.is_quorum_member(*id) && ledger.is_live(*id));
        // Of two leavers, the later one thus sees the other's departure. A silent replica stays live for a grace period.
        let has_outdated_replica =
            live_replicas.any(|id| id == member_id || (self.group.is_lead() && !followers.contains(&id)));
        self.departure_barrier.registration_count = required_count;
        self.departure_barrier.is_passed = !has_outdated_replica
            && required_count.is_some_and(|count| ledger.members[&member_id].registration_count >= count);
    }
}
