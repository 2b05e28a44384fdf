//! The stage lead: decides when its stage's report is due, and where it goes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::absences::AbsenceCounter;
use super::announcement::AnnouncementTracker;
use super::coordinator_route::choose_alternates;
use super::stage_summary::{StageView, summarize_stage};
use super::{HEARTBEAT_INTERVAL, decode_margin, get_heartbeat_interval};
use crate::context::Context;
use crate::ledger::MemberId;
use crate::ledger::evidence::VersionCertificate;
use crate::message::{ControlMessage, MemberSummary, Message, StageReport};
use crate::responsiveness::LinkMonitor;
use crate::version::Version;

/// A new lead first waits for a better one to show itself.
const SETTLING_TIME: Duration = Duration::from_millis(100);
/// Without a reply for this long, reports also go to other voters, who name the coordinator or relay to it.
pub(super) const CONTACT_TIMEOUT: Duration = Duration::from_millis(800);
/// Without a reply, or in a split stage without a save, for this long, the lead lets another replica try.
const DEMOTION_TIMEOUT: Duration = Duration::from_secs(8);
const CERTIFICATE_RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the report rate while many members change at once.
const MIN_MEMBERSHIP_REPORT_INTERVAL: Duration = Duration::from_millis(40);

pub(super) struct Lead {
    pub timeout_margin: Duration,
    start_time: Instant,
    contact_time: Option<Instant>,
    /// The voter that relays this lead's reports while the coordinator's own replies are missing.
    pub relay_id: Option<MemberId>,
    /// Since when the stage has had a second lead and saved nothing.
    split_time: Option<Instant>,
    coordinator_link: LinkMonitor,
    absence_counter: AbsenceCounter,
    demotion_deadline: Instant,
    report_time: Option<Instant>,
    last_report: StageReport,
    /// The term and the coordinator to which the last report went.
    last_coordinator: Option<(u64, MemberId)>,
    /// Signatures are most of a report's bytes, so only the next save's certificate is repeated, and rarely.
    certificate_times: BTreeMap<(u64, Version), Instant>,
    /// The quorum size for `certificate_times`, and whether the coordinator was answering.
    certificate_scope: (usize, bool),
}

impl Lead {
    pub fn new(now: Instant) -> Self {
        Self {
            timeout_margin: Duration::ZERO,
            start_time: now,
            contact_time: None,
            relay_id: None,
            split_time: None,
            coordinator_link: LinkMonitor::default(),
            absence_counter: AbsenceCounter::default(),
            demotion_deadline: now + DEMOTION_TIMEOUT,
            report_time: None,
            last_report: StageReport::default(),
            last_coordinator: None,
            certificate_times: BTreeMap::new(),
            certificate_scope: (0, false),
        }
    }

    pub fn get_age(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.start_time)
    }

    pub fn extend_deadlines(&mut self, duration: Duration) {
        self.demotion_deadline += duration;
        self.coordinator_link.discount_pause(duration);
    }

    /// Records that the coordinator has accepted a report, according to `sender`.
    pub fn record_coordinator_contact(&mut self, now: Instant, sender: MemberId) {
        let is_direct = self.last_coordinator.is_some_and(|(_, member_id)| member_id == sender);
        (self.contact_time, self.relay_id) = (Some(now), (!is_direct).then_some(sender));
        self.demotion_deadline = now + DEMOTION_TIMEOUT;
        self.coordinator_link.record_arrival(now, self.timeout_margin);
    }

    /// The score of the link to the coordinator, whose `round_trip_time` the transport has measured.
    pub fn get_coordinator_score(&self, now: Instant, round_trip_time: Duration) -> f64 {
        let delay = round_trip_time.max(now - self.contact_time.unwrap_or(self.start_time));
        self.coordinator_link.get_score(delay.saturating_sub(self.timeout_margin))
    }

    pub fn has_coordinator_contact(&self, now: Instant) -> bool {
        self.contact_time.is_some_and(|time| now - time < CONTACT_TIMEOUT + self.timeout_margin)
    }

    /// Whether the coordinator has answered well after the last heartbeat of any member that has timed out.
    pub fn has_recent_reply(&self, now: Instant) -> bool {
        self.contact_time.is_some_and(|time| now - time < 2 * HEARTBEAT_INTERVAL + self.timeout_margin / 2)
    }

    /// Returns true once per `DEMOTION_TIMEOUT` without contact, or without a save while `is_stage_split`. The role
    /// thereby reaches a replica that hears both parts of the stage.
    pub fn take_demotion(&mut self, now: Instant, is_stage_split: bool) -> bool {
        self.split_time = is_stage_split.then(|| self.split_time.unwrap_or(now));
        let split_deadline = self.split_time.unwrap_or(now) + DEMOTION_TIMEOUT;
        let is_due = now >= self.demotion_deadline.min(split_deadline) + self.timeout_margin;
        if is_due {
            (self.demotion_deadline, self.split_time) = (now + DEMOTION_TIMEOUT, None);
        }
        is_due
    }

    pub fn send_due_report(&mut self, context: &mut Context, view: &StageView, announcements: &AnnouncementTracker) {
        let (now, coordinator) = (
            context.now,
            announcements.get_announcement().map(|announcement| (announcement.version.term, announcement.member_id)),
        );
        if self.get_age(now) < SETTLING_TIME {
            return;
        }
        if std::mem::replace(&mut self.last_coordinator, coordinator) != coordinator {
            self.report_time = None;
            self.certificate_times.clear();
        }
        // A certificate may no longer be a quorum, and a voter that now gets reports has had none.
        let scope = (context.ledger.get_quorum_size(context.stage_index), self.has_coordinator_contact(now));
        if std::mem::replace(&mut self.certificate_scope, scope) != scope {
            self.certificate_times.clear();
        }
        let mut report = summarize_stage(context, view);
        report.absence_seconds = self.absence_counter.count_absences(context, view, self.has_coordinator_contact(now));
        report.announcement_version = announcements.get_version();
        let get_key = |certificate: &VersionCertificate| (certificate.record.attempt, certificate.record.version);
        let saved = context.ledger.get_saved_version(context.stage_index);
        self.certificate_times.retain(|key, time| {
            let is_recent = now - *time < CERTIFICATE_RESEND_INTERVAL + self.timeout_margin;
            report.certificates.iter().any(|it| get_key(it) == *key && (is_recent || it.record.parent != saved))
        });
        report.certificates.retain(|certificate| !self.certificate_times.contains_key(&get_key(certificate)));
        let elapsed = self.report_time.map_or(Duration::MAX, |time| now - time);
        let is_due = elapsed
            >= get_heartbeat_interval(self.timeout_margin.min(decode_margin(self.last_report.margin_milliseconds)))
            || !report.certificates.is_empty()
            || report.seeds.iter().any(|seed| !self.last_report.seeds.contains(seed))
            || (elapsed >= MIN_MEMBERSHIP_REPORT_INTERVAL + self.timeout_margin / 8
                && has_membership_changed(&self.last_report, &report));
        if !is_due {
            return;
        }
        self.certificate_times.extend(report.certificates.iter().map(|certificate| (get_key(certificate), now)));
        let coordinator_id = coordinator.map(|(_, member_id)| member_id);
        let mut recipients: BTreeSet<_> = coordinator_id.into_iter().chain(self.relay_id).collect();
        let timeout = coordinator.map_or(Duration::ZERO, |_| CONTACT_TIMEOUT + self.timeout_margin);
        if let Some(duration) = (now - self.contact_time.unwrap_or(self.start_time)).checked_sub(timeout) {
            recipients.extend(choose_alternates(context, coordinator_id, duration));
        }
        if report.saved_position != self.last_report.saved_position {
            self.split_time = None;
        }
        for recipient in recipients {
            context.send(recipient, Message::Control(ControlMessage::Report(Box::new(report.clone()))));
        }
        (self.report_time, self.last_report) = (Some(now), report);
    }
}

fn has_membership_changed(previous: &StageReport, current: &StageReport) -> bool {
    let get_state = |member: &MemberSummary| (member.member_id, member.health);
    previous.silent_members != current.silent_members
        || previous.stalled_attempt != current.stalled_attempt
        || previous.registrations.len() < current.registrations.len()
        || !previous.members.iter().map(get_state).eq(current.members.iter().map(get_state))
}
