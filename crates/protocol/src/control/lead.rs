//! The stage lead: condenses its members' reports into one report for the coordinator.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::{IteratorRandom, SliceRandom};

use super::HEARTBEAT_INTERVAL;
use super::announcement::AnnouncementTracker;
use super::responsiveness::LinkMonitor;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{ControlMessage, MemberReport, MemberSummary, Message, SeedName, StageReport, VersionCertificate};
use crate::version::Version;

/// A new lead first waits for a better one to show itself.
const SETTLING_TIME: Duration = Duration::from_millis(100);
/// Without a reply for this long, reports also go to other voters, who name the coordinator.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(800);
/// Without a reply for this long, reports also go to the members of stage 0 that are not voters.
const VOTER_SEARCH_TIMEOUT: Duration = Duration::from_secs(6);
/// Without a reply for this long, the lead lets another replica try.
const DEMOTION_TIMEOUT: Duration = Duration::from_secs(8);
const CERTIFICATE_RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the report rate while many members change at once.
const MIN_MEMBERSHIP_REPORT_INTERVAL: Duration = Duration::from_millis(40);

/// The reports that the lead has received from its stage, its own included.
pub(super) struct StageView<'a> {
    pub reports: BTreeMap<MemberId, &'a MemberReport>,
    pub silent_members: Vec<MemberId>,
    pub slow_members: Vec<MemberId>,
}

pub(super) struct Lead {
    pub timeout_margin: Duration,
    start_time: Instant,
    contact_time: Option<Instant>,
    coordinator_link: LinkMonitor,
    demotion_deadline: Instant,
    report_time: Option<Instant>,
    last_report: StageReport,
    /// The term and the coordinator to which the last report went.
    last_coordinator: Option<(u64, MemberId)>,
    /// Signatures are most of a report's bytes, so a certificate is repeated less often than the rest.
    certificate_times: BTreeMap<(u64, Version), Instant>,
}

impl Lead {
    pub fn new(now: Instant) -> Self {
        Self {
            timeout_margin: Duration::ZERO,
            start_time: now,
            contact_time: None,
            coordinator_link: LinkMonitor::default(),
            demotion_deadline: now + DEMOTION_TIMEOUT,
            report_time: None,
            last_report: StageReport::default(),
            last_coordinator: None,
            certificate_times: BTreeMap::new(),
        }
    }

    pub fn get_age(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.start_time)
    }

    pub fn extend_deadlines(&mut self, duration: Duration) {
        self.demotion_deadline += duration;
        self.coordinator_link.discount_pause(duration);
    }

    pub fn record_coordinator_contact(&mut self, now: Instant) {
        (self.contact_time, self.demotion_deadline) = (Some(now), now + DEMOTION_TIMEOUT);
        self.coordinator_link.record_arrival(now);
    }

    /// The score of the link to the coordinator, whose `round_trip_time` the transport has measured.
    pub fn get_coordinator_score(&self, now: Instant, round_trip_time: Duration) -> f64 {
        self.coordinator_link.get_score(round_trip_time.max(now - self.contact_time.unwrap_or(self.start_time)))
    }

    pub fn has_coordinator_contact(&self, now: Instant) -> bool {
        self.contact_time.is_some_and(|time| now - time < CONTACT_TIMEOUT + self.timeout_margin)
    }

    /// Returns true once per `DEMOTION_TIMEOUT` without contact.
    pub fn take_demotion(&mut self, now: Instant) -> bool {
        let is_due = now >= self.demotion_deadline + self.timeout_margin;
        if is_due {
            self.demotion_deadline = now + DEMOTION_TIMEOUT;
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
        self.certificate_times.retain(|_, time| now - *time < CERTIFICATE_RESEND_INTERVAL);
        let mut report = summarize_stage(context, view);
        report.announcement_version = announcements.get_version(context);
        let get_key = |certificate: &VersionCertificate| (certificate.record.attempt, certificate.record.version);
        report.certificates.retain(|certificate| !self.certificate_times.contains_key(&get_key(certificate)));
        let elapsed = self.report_time.map_or(Duration::MAX, |time| now - time);
        let is_due = elapsed >= HEARTBEAT_INTERVAL
            || !report.certificates.is_empty()
            || report.seeds.iter().any(|seed| !self.last_report.seeds.contains(seed))
            || (elapsed >= MIN_MEMBERSHIP_REPORT_INTERVAL && has_membership_changed(&self.last_report, &report));
        if !is_due {
            return;
        }
        self.certificate_times.extend(report.certificates.iter().map(|certificate| (get_key(certificate), now)));
        let coordinator_id = coordinator.map(|(_, member_id)| member_id);
        let mut recipients = Vec::from_iter(coordinator_id);
        if !self.has_coordinator_contact(now) {
            let others = context.ledger.get_voter_ids().filter(|voter| Some(*voter) != coordinator_id);
            recipients.extend(others.choose_multiple(&mut context.environment.rng, 2));
        }
        // Every voter of an old ledger may be gone, and another member of stage 0 may have become one since.
        if now - self.contact_time.unwrap_or(self.start_time) > VOTER_SEARCH_TIMEOUT + self.timeout_margin {
            let ledger = context.ledger;
            let learners = ledger
                .members
                .iter()
                .filter(|(id, member)| member.stage_index == 0 && !ledger.is_consensus_member(**id));
            recipients.extend(learners.map(|(member_id, _)| *member_id).choose(&mut context.environment.rng));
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

fn summarize_stage(context: &mut Context, view: &StageView) -> StageReport {
    let ledger = context.ledger;
    let saved = ledger.get_saved_version(context.stage_index);
    let quorum_size = ledger.get_quorum_size(context.stage_index);
    let mut summary = StageReport {
        ledger_index: ledger.index,
        saved_position: ledger.get_saved_position(),
        silent_members: view.silent_members.clone(),
        slow_members: view.slow_members.clone(),
        ..StageReport::default()
    };
    let mut replica_reports = Vec::new();
    for (&member_id, &report) in &view.reports {
        summary.registrations.extend(report.registration.clone().filter(|next| next.is_next(ledger)));
        if ledger.members.get(&member_id).is_none_or(|member| member.incarnation != report.incarnation) {
            continue;
        }
        let holds_saved_version = report.durable_version == saved
            || report.acknowledgements.iter().any(|vote| Some(vote.record.version) == saved);
        let (health, performance) = (report.health, report.performance.clone());
        let newer_protocol_version = report.newer_protocol_version;
        summary.members.push(MemberSummary {
            member_id,
            health,
            holds_saved_version,
            newer_protocol_version,
            performance,
        });
        summary.broken_links.extend(report.unreachable_members.iter().map(|peer| (member_id, *peer)));
        if ledger.is_quorum_replica(member_id) {
            replica_reports.push((member_id, report));
        }
    }

    let mut seed_counts = BTreeMap::<SeedName, usize>::new();
    let mut certificates = Vec::<VersionCertificate>::new();
    for (member_id, report) in &replica_reports {
        report.seeds.iter().for_each(|seed| *seed_counts.entry(*seed).or_default() += 1);
        let votes = report.acknowledgements.iter().filter(|vote| {
            vote.record.attempt == ledger.attempt && Some(vote.record.version.position) > summary.saved_position
        });
        for vote in votes {
            let signature = (*member_id, vote.signature);
            match certificates.iter_mut().find(|certificate| certificate.record == vote.record) {
                Some(certificate) => certificate.signatures.push(signature),
                None => {
                    certificates.push(VersionCertificate { record: vote.record.clone(), signatures: vec![signature] })
                }
            }
        }
    }
    summary.seeds = seed_counts.into_iter().filter(|(_, count)| *count >= quorum_size).map(|(seed, _)| seed).collect();

    let next_votes = certificates.iter().filter(|certificate| certificate.record.parent == saved);
    let vote_counts: Vec<_> = next_votes.map(|certificate| certificate.signatures.len()).collect();
    let dissent_count = vote_counts.iter().sum::<usize>() - vote_counts.iter().max().unwrap_or(&0);
    let pending_epoch = ledger.rotation.as_ref().map(|rotation| rotation.epoch);
    let lacks_seed = |report: &MemberReport| pending_epoch.is_some() && report.missing_seed_epoch == pending_epoch;
    let blocked_count = dissent_count.max(replica_reports.iter().filter(|(_, report)| lacks_seed(report)).count());
    let is_stalled = replica_reports.len() >= quorum_size && replica_reports.len() < quorum_size + blocked_count;
    summary.stalled_attempt = is_stalled.then_some(ledger.attempt);

    certificates.retain(|certificate| certificate.signatures.len() >= quorum_size);
    for certificate in &mut certificates {
        // A random subset with one extra signature tolerates invalid ones, so the lead need not verify any.
        certificate.signatures.shuffle(&mut context.environment.rng);
        certificate.signatures.truncate(quorum_size + 1);
    }
    summary.certificates = certificates;
    summary
}
