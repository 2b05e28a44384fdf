//! A pause is a departure without a deadline, so the node keeps working for as long as the run needs it.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::Rng;

use super::{LEAVE_TIMEOUT, Participant};
use crate::context::Environment;
use crate::ledger::{Ledger, MemberId, get_quorum_size};

/// A leaver gets no work, and once evicted it cannot upload its copies, so a longer handover is cancelled.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// The delay is random, so that replicas which pause together do not cancel each other's handovers again.
const RETRY_DELAYS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(15);

pub(super) struct PendingPause {
    /// No handover starts earlier.
    retry_time: Instant,
    /// Why the last handover was cancelled or has not started.
    pub wait_reason: String,
}

/// Says why the stage of `member_id` would stop saving as soon as that member got no work.
fn describe_worker_shortage(ledger: &Ledger, member_id: MemberId, stage_index: usize) -> Option<String> {
    ledger.saved.as_ref().filter(|_| ledger.is_quorum_replica(member_id))?;
    let mut others = ledger.replicas[stage_index].clone();
    others.remove(&member_id);
    let live_replicas = others.iter().copied().filter(|id| ledger.is_live(*id)).collect();
    let live_count = ledger.count_votes(&live_replicas, &others).0;
    let required_count = get_quorum_size(ledger.count_votes(&others, &others).0);
    (live_count < required_count).then(|| {
        format!(
            "without this node, stage {stage_index} has {live_count} of the {required_count} working vetted replicas \
             that it needs"
        )
    })
}

impl Participant {
    /// Handles `Input::Pause`.
    pub(super) fn request_pause(&mut self, environment: &mut Environment) {
        if self.leave_deadline.is_none() && self.pause.is_none() {
            self.pause = Some(PendingPause { retry_time: environment.now, wait_reason: String::new() });
            self.advance_pause(environment);
        }
    }

    /// Starts a handover if the stage can work without this node, and cancels one that cannot succeed.
    pub(super) fn advance_pause(&mut self, environment: &mut Environment) {
        let Some(pause) = &mut self.pause else { return };
        let (now, process) = (environment.now, &self.process);
        let shortage = describe_worker_shortage(process.feed.get_ledger(), process.member_id, process.stage_index);
        let Some(deadline) = self.leave_deadline else {
            match shortage {
                Some(reason) => pause.wait_reason = reason,
                None => self.leave_deadline = (now >= pause.retry_time).then_some(now + LEAVE_TIMEOUT),
            }
            return;
        };
        let is_overdue = now > deadline + HANDOVER_TIMEOUT + 4 * environment.timeout_margin;
        if let Some(wait_reason) = shortage.or_else(|| self.departure.wait_reason.clone().filter(|_| is_overdue)) {
            *pause = PendingPause { retry_time: now + environment.rng.random_range(RETRY_DELAYS), wait_reason };
            (self.leave_deadline, self.departure.survey_start) = (None, None);
            self.departure_barrier.cancel_request();
        }
    }
}
