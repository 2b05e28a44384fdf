//! The one place that decides which live replicas get no training work (`journal/quarantine.md`).
//!
//! A *suspect* is a straggler or one end of a broken link. It is quarantined only if that shortens the step. A
//! quarantined replica still follows the saved version and votes.

mod links;
mod prediction;
mod withholding;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

pub(super) use self::links::{Link, is_link_planned};
pub(super) use self::prediction::StepTiming;
use self::prediction::{PeakDelays, is_step_shorter_without};
use self::withholding::MIN_INCIDENT_DURATION;
pub(super) use self::withholding::{WithholdingIncidents, find_blocked_links};
use crate::ledger::{Ledger, MemberId, QuarantineCause};
use crate::message::StageReport;
use crate::planning::can_hold_batch;
use crate::responsiveness::CONFIRMATION_DURATION;

/// How long after the last evidence a member with late heartbeats stays a suspect. Each recurrence doubles it.
const MIN_DURATION: Duration = Duration::from_secs(5);
/// A larger stage hardly needs a suspect's work, and each return and quarantine costs a new plan, so `MIN_DURATION` grows
/// in proportion.
const MAX_UNSCALED_STAGE_SIZE: usize = 8;
/// The same for late jobs and broken links, whose recurrence stalls a step for seconds.
const MIN_DURATION_AFTER_STALL: Duration = Duration::from_secs(30);
const MAX_DURATION: Duration = Duration::from_secs(160);
/// A later suspicion does not count as a recurrence.
const RECURRENCE_WINDOW: Duration = Duration::from_secs(300);
/// Heartbeats must be late for this fraction of a step, because a quarantine makes peers recompute the member's
/// microbatches, which takes longer than a short delay (`journal/rehearsal.md`).
const MIN_LATE_STEP_FRACTION: f32 = 0.25;
/// With longer steps, `MAX_DURATION`, `RECURRENCE_WINDOW` and the suspicion for a late job grow in proportion.
const MAX_UNSCALED_STEP_DURATION: Duration = Duration::from_secs(15);

struct Suspicion {
    cause: QuarantineCause,
    /// The step cannot finish at all while the member has work.
    is_blocking: bool,
    duration: Duration,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Quarantines {
    /// Since when each member's heartbeats have been reported as late without interruption.
    slowness_start_times: BTreeMap<MemberId, Instant>,
    peak_delays: PeakDelays,
    suspicions: BTreeMap<MemberId, Suspicion>,
    /// When the ends of a broken link were last found to be the only workers of their stages.
    replacement_time: Option<Instant>,
    /// The measured time between two saved steps, or zero.
    step_duration: Duration,
}

/// Returns for how long heartbeats must be late before a member loses its work or a role.
fn get_confirmation_duration(step_duration: Duration) -> Duration {
    CONFIRMATION_DURATION.max(step_duration.mul_f32(MIN_LATE_STEP_FRACTION))
}

impl Quarantines {
    /// Continues the quarantines that earlier coordinators have recorded in `ledger`.
    pub fn from_ledger(ledger: &Ledger, now: Instant) -> Self {
        let mut quarantines = Self::default();
        for (member_id, cause) in ledger.members.iter().filter_map(|(id, member)| Some((*id, member.quarantine?))) {
            // Other causes are reported again while they last, whereas a member without work withholds nothing.
            let min_duration = match cause {
                QuarantineCause::Withholding => MIN_INCIDENT_DURATION + MIN_DURATION_AFTER_STALL,
                QuarantineCause::MissingInput | QuarantineCause::Suspension => continue,
                _ => MIN_DURATION,
            };
            quarantines.record_suspicion(now, member_id, cause, min_duration);
        }
        quarantines
    }

    fn find_suspicion(&self, member_id: MemberId, now: Instant) -> Option<&Suspicion> {
        self.suspicions.get(&member_id).filter(|suspicion| now < suspicion.deadline)
    }

    fn scale_duration(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.step_duration.div_duration_f64(MAX_UNSCALED_STEP_DURATION).max(1.0))
    }

    /// Starts or extends a suspicion that lasts for at least `min_duration`.
    fn record_suspicion(
        &mut self,
        now: Instant,
        member_id: MemberId,
        cause: QuarantineCause,
        min_duration: Duration,
    ) -> &mut Suspicion {
        let [max_duration, recurrence_window] = [MAX_DURATION, RECURRENCE_WINDOW].map(|it| self.scale_duration(it));
        self.suspicions.retain(|_, suspicion| now < suspicion.deadline + recurrence_window);
        let first = Suspicion { cause, is_blocking: false, duration: Duration::ZERO, deadline: now };
        let suspicion = self.suspicions.entry(member_id).or_insert(first);
        if now >= suspicion.deadline {
            (suspicion.is_blocking, suspicion.duration) = (false, 2 * suspicion.duration);
        }
        if !suspicion.is_blocking {
            (suspicion.cause, suspicion.is_blocking) = (cause, cause != QuarantineCause::Straggler);
        }
        suspicion.duration = suspicion.duration.clamp(min_duration, max_duration);
        suspicion.deadline = now + suspicion.duration;
        suspicion
    }

    fn record_late_heartbeats(
        &mut self,
        now: Instant,
        member_id: MemberId,
        is_late: bool,
        step_duration: Duration,
        stage_size: usize,
    ) {
        if !is_late {
            self.slowness_start_times.remove(&member_id);
            return;
        }
        let late_duration = now - *self.slowness_start_times.entry(member_id).or_insert(now);
        let is_confirmed = late_duration >= get_confirmation_duration(step_duration);
        if is_confirmed || self.find_suspicion(member_id, now).is_some() {
            let min_duration = (MIN_DURATION * (stage_size / MAX_UNSCALED_STAGE_SIZE).max(1) as u32).min(MAX_DURATION);
            self.record_suspicion(now, member_id, QuarantineCause::Straggler, min_duration);
        }
    }

    /// Records the stragglers in one stage's `report`.
    pub fn record_stragglers(&mut self, ledger: &Ledger, now: Instant, report: &StageReport, timing: StepTiming) {
        let member_ids = report.members.iter().map(|member| &member.member_id).chain(&report.silent_members);
        self.step_duration = timing.step_duration.unwrap_or_default();
        let mut step_duration = timing.step_duration.unwrap_or(timing.save_age);
        if !report.slow_members.is_empty() {
            step_duration = step_duration.max(timing.estimate_step_duration(ledger, report));
        }
        for member_id in member_ids {
            let is_late = report.slow_members.contains(member_id);
            self.record_late_heartbeats(now, *member_id, is_late, step_duration, report.members.len());
        }
        self.peak_delays.record_report(ledger, now, report);
        if let Some((member_id, is_hung)) = self.peak_delays.find_late_member(ledger, report, timing) {
            let min_duration = self.scale_duration(MIN_DURATION_AFTER_STALL);
            let suspicion = self.record_suspicion(now, member_id, QuarantineCause::Straggler, min_duration);
            suspicion.is_blocking |= is_hung;
        }
    }

    pub fn has_late_heartbeats(&self, member_id: MemberId, now: Instant) -> bool {
        self.slowness_start_times
            .get(&member_id)
            .is_some_and(|time| now - *time >= get_confirmation_duration(self.step_duration))
    }

    /// Whether the member must not be given work or a role that it does not have yet.
    pub fn is_suspected(&self, member_id: MemberId, now: Instant) -> bool {
        self.slowness_start_times.contains_key(&member_id) || self.find_suspicion(member_id, now).is_some()
    }

    /// Selects those of `live_replicas`, the live replicas of the stage of `report`, that get no work.
    pub fn select_members(
        &self,
        ledger: &Ledger,
        now: Instant,
        report: &StageReport,
        timing: StepTiming,
        live_replicas: &BTreeSet<MemberId>,
    ) -> BTreeMap<MemberId, QuarantineCause> {
        let suspects = live_replicas.iter().filter_map(|&id| match self.find_suspicion(id, now) {
            _ if ledger.get_suspension_end(id).is_some() => Some((id, QuarantineCause::Suspension, true)),
            Some(suspicion) => Some((id, suspicion.cause, suspicion.is_blocking)),
            None if self.is_suspected(id, now) && !ledger.is_available(id) => {
                Some((id, QuarantineCause::Straggler, false))
            }
            None => None,
        });
        let mut suspects: Vec<_> = suspects.collect();
        suspects.sort_by_key(|(member_id, _, is_blocking)| (!is_blocking, ledger.is_available(*member_id)));
        let with_verdict = live_replicas.iter().filter(|member_id| ledger.verdicts.contains_key(member_id));
        let mut selected = BTreeMap::from_iter(with_verdict.map(|member_id| (*member_id, QuarantineCause::Verdict)));
        suspects.retain(|(member_id, ..)| !selected.contains_key(member_id));
        for (member_id, cause, is_blocking) in suspects {
            let others = live_replicas.iter().copied().filter(|id| *id != member_id && !selected.contains_key(id));
            let others: BTreeSet<_> = others.collect();
            // A save that needs a straggler's vote waits for it with or without work.
            let has_gain = || {
                let find_member = |id: &MemberId| report.members.iter().find(|member| member.member_id == *id);
                ledger.count_quorum_members(&others) >= ledger.get_quorum_size(ledger.members[&member_id].stage_index)
                    && can_hold_batch(ledger, others.iter().map(|id| Some(&find_member(id)?.performance)))
                    && (!ledger.is_available(member_id)
                        || is_step_shorter_without(ledger, report, timing, member_id, &others))
            };
            if (is_blocking && !others.is_empty()) || has_gain() {
                selected.insert(member_id, cause);
            }
        }
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when the suspicions of a member begin that is slow every 20 s.
    fn list_start_seconds(stage_size: usize) -> Vec<u64> {
        let (mut quarantines, start_time) = (Quarantines::default(), Instant::now());
        let start_seconds = (0..600).filter(|second| {
            let now = start_time + Duration::from_secs(*second);
            let was_suspected = quarantines.find_suspicion(MemberId(0), now).is_some();
            quarantines.record_late_heartbeats(now, MemberId(0), second % 20 < 3, Duration::from_secs(1), stage_size);
            !was_suspected && quarantines.find_suspicion(MemberId(0), now).is_some()
        });
        start_seconds.collect()
    }

    #[test]
    fn stop_readmitting_a_member_that_is_slow_every_20_seconds() {
        assert_eq!(list_start_seconds(3), [1, 21, 41]);
    }

    #[test]
    fn large_stage_does_not_readmit_a_member_that_is_slow_every_20_seconds() {
        assert_eq!(list_start_seconds(64), [1]);
    }
}
