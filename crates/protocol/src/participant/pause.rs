//! A pause is a departure without a deadline, so the node keeps working for as long as the run needs it.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::Rng;

use super::{LEAVE_TIMEOUT, Participant};
use crate::context::{Context, Environment};
use crate::control::describe_recorded_shortage;
use crate::io::PausePhase;
use crate::ledger::{Ledger, MemberId, get_quorum_size};

/// A leaver gets no work, and once evicted it cannot upload its copies, so a longer handover is cancelled.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// The delay is random, so that replicas which pause together do not cancel each other's handovers again.
const RETRY_DELAYS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(15);
/// Replicas that can pause at the same moment start this far apart, so that each sees the handovers before its own.
const START_INTERVAL: Duration = Duration::from_millis(2500);
const MAX_START_RANK: usize = 8;
/// In a stage with more live replicas, the first handover of a pause starts at once, because it rarely needs the same spare one.
const MAX_STAGGERED_REPLICA_COUNT: usize = 4;
/// The ledger's shortages are evaluated at this interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A handover lasts this long before it can be `PausePhase::Unconfirmed`, which outlasts an election and early evictions.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct PendingPause {
    phase: PausePhase,
    serves_http: bool,
    /// When this node last reached a coordinator, or else when the pause was requested.
    contact_time: Instant,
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

/// Says what else the run would lack without `member_id`. A handover would close a gateway's API in vain.
fn describe_copy_or_vote_shortage(ledger: &Ledger, member_id: MemberId) -> Option<String> {
    ledger.saved.as_ref().filter(|_| ledger.is_live(member_id))?;
    let shortage = describe_recorded_shortage(ledger, &[member_id].into(), &|id| !ledger.is_live(id))?;
    Some(format!("without this node, {shortage}"))
}

/// Returns the number of live replicas in the stage of `context`, and the delay that follows from this node's rank among them.
fn find_start_delay(context: &Context) -> (usize, Duration) {
    let replicas = context.ledger.replicas[context.stage_index].iter().filter(|id| context.ledger.is_live(**id));
    let rank = replicas.clone().position(|id| *id == context.member_id).unwrap_or(0) % MAX_START_RANK;
    (replicas.count(), (START_INTERVAL + context.environment.timeout_margin / 2) * rank as u32)
}

impl Participant {
    /// Handles `Input::Pause` and `Input::GatewayPause`.
    pub(super) fn request_pause(&mut self, environment: &mut Environment, serves_http: bool) {
        if self.leave_deadline.is_none() && self.pause.is_none() {
            let (phase, now, wait_reason) =
                (PausePhase::Deferred, environment.now, "its handover has yet to start".to_owned());
            let (replica_count, delay) = find_start_delay(&self.process.get_context(environment));
            let retry_time = if replica_count <= MAX_STAGGERED_REPLICA_COUNT { now + delay } else { now };
            self.pause = Some(PendingPause { phase, serves_http, contact_time: now, retry_time, wait_reason });
            self.advance_pause(environment);
        }
    }

    /// Handles `Input::HttpStopped`.
    pub(super) fn finish_draining(&mut self, environment: &mut Environment) {
        if let Some(pause) = self.pause.as_mut().filter(|pause| pause.phase == PausePhase::Draining) {
            (pause.phase, self.leave_deadline) = (PausePhase::HandingOver, Some(environment.now + LEAVE_TIMEOUT));
            self.advance_pause(environment);
        }
    }

    pub fn get_pause_phase(&self) -> Option<PausePhase> {
        self.pause.as_ref().map(|pause| pause.phase)
    }

    /// Starts a handover if the stage can work without this node, and cancels one that cannot succeed.
    pub(super) fn advance_pause(&mut self, environment: &mut Environment) {
        let is_unconfirmed = self.is_handover_unconfirmable(environment);
        let Some(pause) = &mut self.pause else { return };
        let (now, process) = (environment.now, &self.process);
        if self.is_registered && self.group.has_coordinator_contact(now) {
            pause.contact_time = now;
        }
        let shortage = describe_worker_shortage(process.feed.get_ledger(), process.member_id, process.stage_index);
        let Some(deadline) = self.leave_deadline else {
            let is_due = pause.phase == PausePhase::Deferred && now >= pause.retry_time;
            let find_other_shortage = || {
                is_due.then(|| describe_copy_or_vote_shortage(process.feed.get_ledger(), process.member_id)).flatten()
            };
            match shortage.or_else(find_other_shortage) {
                Some(reason) => {
                    let delay = find_start_delay(&process.get_context(environment)).1;
                    (pause.wait_reason, pause.retry_time) =
                        (reason, pause.retry_time.max(now + CHECK_INTERVAL + delay));
                }
                None if now < pause.retry_time => {}
                None if pause.serves_http => {
                    pause.phase = PausePhase::Draining;
                    "its last charges have yet to commit".clone_into(&mut pause.wait_reason);
                }
                None => (pause.phase, self.leave_deadline) = (PausePhase::HandingOver, Some(now + LEAVE_TIMEOUT)),
            }
            return;
        };
        pause.phase = if is_unconfirmed { PausePhase::Unconfirmed } else { PausePhase::HandingOver };
        let is_overdue = !is_unconfirmed && now > deadline + HANDOVER_TIMEOUT + 4 * environment.timeout_margin;
        if let Some(wait_reason) = shortage.or_else(|| self.departure.wait_reason.clone().filter(|_| is_overdue)) {
            (pause.phase, pause.wait_reason) = (PausePhase::Deferred, wait_reason);
            pause.retry_time = now + environment.rng.random_range(RETRY_DELAYS);
            (self.leave_deadline, self.departure.survey_start) = (None, None);
            self.departure_barrier.cancel_request();
        }
    }

    /// Whether the handover waits only for a coordinator, or for an admission that is stopped with this node too.
    fn is_handover_unconfirmable(&self, environment: &mut Environment) -> bool {
        let (Some(pause), Some(deadline)) = (&self.pause, self.leave_deadline) else { return false };
        let timeout = CONFIRMATION_TIMEOUT + environment.timeout_margin;
        let context = &self.process.get_context(environment);
        let Context { ledger, now, member_id, .. } = *context;
        if now + LEAVE_TIMEOUT < deadline + timeout || self.departure.wait_reason.is_none() {
            return false;
        }
        let is_present = |id| self.departure.survey_start.is_some_and(|it| context.find_presence(it, id).is_some());
        let is_lost = |id| !ledger.is_live(id) && !is_present(id);
        match now - pause.contact_time >= timeout {
            true => describe_recorded_shortage(ledger, &[member_id].into(), &is_lost).is_none(),
            false => self.describe_handover_wait(context, &is_lost).is_none(),
        }
    }
}
