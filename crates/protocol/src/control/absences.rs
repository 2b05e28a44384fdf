//! For how long each member has been absent.
//!
//! A coordinator knows only its own term, so each lead also reports what it has counted. The coordinator believes that
//! for no longer than its ledger has listed the member as not live, during which the member could object to the lead.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::stage_summary::StageView;
use crate::context::{Context, list_present_members};
use crate::ledger::{Ledger, MemberId};
use crate::message::{Health, MemberSummary, StageReport};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// What a member can show in a report. Each level includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ContactLevel {
    Heartbeat,
    WorkingDisk,
    /// The member is not reading its stage from its disk.
    Restored,
}

/// The coordinator's view.
pub(super) struct Absences {
    pub start_time: Instant,
    contact_times: BTreeMap<(MemberId, ContactLevel), Instant>,
    /// Since when the leads have seen no working disk of a member, by stage.
    reported_start_times: BTreeMap<usize, BTreeMap<MemberId, Instant>>,
}

impl Absences {
    pub fn new(now: Instant) -> Self {
        Self { start_time: now, contact_times: BTreeMap::new(), reported_start_times: BTreeMap::new() }
    }

    /// Discards the evidence of silence. The next reports restore the part that the leads have counted.
    pub fn restart_timeouts(&mut self, now: Instant) {
        self.start_time = now;
        self.reported_start_times.clear();
    }

    pub fn record_contacts(&mut self, now: Instant, members: &[MemberSummary]) {
        members.iter().for_each(|member| self.record_contact(now, member.member_id, member.health));
    }

    pub fn record_contact(&mut self, now: Instant, member_id: MemberId, health: Health) {
        let levels = [ContactLevel::Heartbeat, ContactLevel::WorkingDisk, ContactLevel::Restored];
        let level_count = if health.has_storage_failed { 1 } else { 3 - usize::from(health.is_restoring) };
        self.contact_times.extend(levels[..level_count].iter().map(|level| ((member_id, *level), now)));
    }

    pub fn record_lead_counts(&mut self, context: &Context, stage_index: usize, time: Instant, report: &StageReport) {
        let start_times = report.absence_seconds.iter().filter_map(|(member_id, seconds)| {
            let unavailability_time = *context.environment.unavailability_log.start_times.get(member_id)?;
            let reported_time = time.checked_sub(Duration::from_secs((*seconds).into())).unwrap_or(unavailability_time);
            Some((*member_id, reported_time.max(unavailability_time)))
        });
        self.reported_start_times.insert(stage_index, start_times.collect());
    }

    pub fn remove_old_contacts(&mut self, now: Instant, timeout: Duration) {
        self.contact_times.retain(|_, time| now - *time <= timeout);
    }

    pub fn find_contact_time(&self, member_id: MemberId, level: ContactLevel) -> Option<Instant> {
        self.contact_times.get(&(member_id, level)).copied()
    }

    /// Returns for how long the lead of `member_id` has seen no working disk of it, and no report has shown one.
    pub fn get_reported_duration(&self, ledger: &Ledger, now: Instant, member_id: MemberId) -> Duration {
        let start_times = ledger.get_member_stage(member_id).and_then(|index| self.reported_start_times.get(&index));
        let contact_time = self.find_contact_time(member_id, ContactLevel::WorkingDisk);
        let start_time = start_times.and_then(|times| times.get(&member_id));
        start_time.map_or(Duration::ZERO, |time| now - contact_time.unwrap_or(*time).max(*time))
    }

    /// Returns for how long `member_id` has not reached `level`.
    pub fn get_duration(&self, ledger: &Ledger, now: Instant, member_id: MemberId, level: ContactLevel) -> Duration {
        let duration = now - self.find_contact_time(member_id, level).unwrap_or(self.start_time).max(self.start_time);
        match level {
            ContactLevel::Heartbeat => duration,
            _ => duration.max(self.get_reported_duration(ledger, now, member_id)),
        }
    }
}

/// A lead's count of the time in which it has reached a coordinator, but no working disk of a member.
#[derive(Default)]
pub(super) struct AbsenceCounter {
    sample_time: Option<Instant>,
    durations: BTreeMap<MemberId, Duration>,
}

impl AbsenceCounter {
    /// Returns [`StageReport::absence_seconds`]. Time without `has_contact` does not count, because the lead itself may
    /// then be cut off.
    pub fn count_absences(&mut self, context: &Context, view: &StageView, has_contact: bool) -> Vec<(MemberId, u32)> {
        let Context { ledger, now, stage_index, .. } = *context;
        let is_absent = |id: &MemberId| view.reports.get(id).is_none_or(|report| report.health.has_storage_failed);
        self.durations.retain(|member_id, _| is_absent(member_id));
        let elapsed = now - *self.sample_time.get_or_insert(now);
        if elapsed >= SAMPLE_INTERVAL {
            // A longer interval is a pause of this process.
            let max_increment = 2 * SAMPLE_INTERVAL + context.environment.timeout_margin;
            let increment = if has_contact { elapsed.min(max_increment) } else { Duration::ZERO };
            let get_duration = |id| self.durations.get(&id).map_or(Duration::ZERO, |duration| *duration + increment);
            let member_ids =
                list_present_members(ledger).filter(|id| ledger.get_member_stage(*id) == Some(stage_index));
            self.durations = member_ids.filter(is_absent).map(|id| (id, get_duration(id))).collect();
            self.sample_time = Some(now);
        }
        let seconds = self.durations.iter().map(|(member_id, duration)| (*member_id, duration.as_secs() as u32));
        seconds.filter(|(_, seconds)| *seconds > 0).collect()
    }
}
