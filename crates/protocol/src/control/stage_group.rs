//! Heartbeats within a stage, and the choice of its lead.
//!
//! A member heartbeats its lead, and a lead heartbeats its stage. A replica that receives none from a better rank acts
//! as lead, so after a failure the first few replicas broadcast and all follow the best. Two leads at once are
//! harmless: a lead only relays. An open member never leads.

mod election;
mod slow_members;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use self::election::find_lead_candidates;
use super::acknowledgements::{restore_omitted_votes, select_unsent_votes};
use super::announcement::AnnouncementTracker;
use super::failure_detector::FailureDetector;
use super::holder_acknowledgement::acknowledge_saved_version;
use super::lead::Lead;
use super::lead_monitor::LeadMonitor;
use super::stage_summary::StageView;
use super::{HEARTBEAT_INTERVAL, decode_margin, get_heartbeat_interval};
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{AnnouncementVersion, ControlMessage, Heartbeat, MemberReport, Message};
use crate::responsiveness::{LinkMonitor, OutageFraction};
use crate::version::Acknowledgement;

/// A longer pause between two calls means that this process was stalled.
const STALL_THRESHOLD: Duration = Duration::from_millis(250);
/// A new lead gives members this long to find it before it reports them as silent.
const TAKEOVER_GRACE_PERIOD: Duration = Duration::from_millis(2000);
/// A member sends its heartbeat in reply to its lead's, within these bounds.
const MIN_REPLY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REPLY_INTERVAL: Duration = Duration::from_millis(280);
const FIRST_LEAD_CANDIDATE_COUNT: usize = 3;
const PEER_RETENTION: Duration = Duration::from_secs(60);

struct Peer {
    detector: FailureDetector,
    link: LinkMonitor,
    heartbeat: Heartbeat,
    arrival_time: Instant,
    /// The peer failed while it was this node's lead, so it needs no `TAKEOVER_GRACE_PERIOD`.
    has_failed_as_lead: bool,
    /// The peer has once timed out as this node's lead. Its heartbeats may now be old, so it leads only while available.
    has_timed_out_as_lead: bool,
}

pub(crate) struct StageGroup {
    peers: BTreeMap<MemberId, Peer>,
    lead_id: Option<MemberId>,
    lead: Option<Lead>,
    /// An open member without a lead reports itself to the voters, because its ledger may name no present replica.
    own_reporter: Option<Lead>,
    demotion_count: u32,
    lead_monitor: LeadMonitor,
    own_pauses: OutageFraction,
    /// While this node leads, the median margin of its followers' machines.
    median_margin: Duration,
    /// The margin in the last heartbeat, by which peers time the next.
    announced_margin: Duration,
    /// Empty unless this node leads.
    slow_members: BTreeSet<MemberId>,
    /// Since when this node has been too slow to lead.
    slowness_start_time: Option<Instant>,
    /// When this replica last ranked itself lower because all its links were slow.
    link_demotion_time: Option<Instant>,
    pub announcements: AnnouncementTracker,
    /// Empty outside stage 0.
    pub own_report: MemberReport,
    /// The acknowledgements that the present lead has had.
    sent_votes: Vec<Acknowledgement>,
    heartbeat_time: Option<Instant>,
    poll_time: Instant,
    start_time: Instant,
    /// The ledger index at this process's first heartbeat.
    start_ledger_index: Option<u64>,
}

impl StageGroup {
    pub fn new(now: Instant) -> Self {
        Self {
            peers: BTreeMap::new(),
            lead_id: None,
            lead: None,
            own_reporter: None,
            demotion_count: 0,
            lead_monitor: LeadMonitor::default(),
            own_pauses: OutageFraction::default(),
            median_margin: Duration::ZERO,
            announced_margin: Duration::ZERO,
            slow_members: BTreeSet::new(),
            slowness_start_time: None,
            link_demotion_time: None,
            announcements: AnnouncementTracker::default(),
            own_report: MemberReport::default(),
            sent_votes: Vec::new(),
            heartbeat_time: None,
            poll_time: now,
            start_time: now,
            start_ledger_index: None,
        }
    }

    pub fn get_process_age(&self, now: Instant) -> Duration {
        now - self.start_time
    }

    pub fn is_lead(&self) -> bool {
        self.lead.is_some()
    }

    /// Whether this node leads and its reports reach the coordinator.
    pub fn is_established_lead(&self, now: Instant) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.has_coordinator_contact(now))
    }

    /// Whether this node's reports reach the coordinator, directly or through its lead.
    pub fn has_coordinator_contact(&self, now: Instant) -> bool {
        let lead = self.lead_id.and_then(|lead_id| self.peers.get(&lead_id));
        self.is_established_lead(now)
            || lead.is_some_and(|peer| peer.heartbeat.is_established_lead)
            || self.own_reporter.as_ref().is_some_and(|reporter| reporter.has_coordinator_contact(now))
    }

    /// The member through which this node's reports reach the coordinator, unless they go there directly or not at all.
    pub fn get_next_hop(&self, now: Instant) -> Option<MemberId> {
        self.lead.as_ref().map_or(self.lead_id, |lead| lead.relay_id).filter(|_| self.has_coordinator_contact(now))
    }

    /// The lead through which this node reaches the coordinator. Stage 0 is connected to the coordinator anyway.
    pub fn get_relaying_lead(&self, context: &Context) -> Option<MemberId> {
        self.lead_id.filter(|_| context.stage_index != 0 && !self.is_lead())
    }

    /// Whether this node follows a lead that reaches the coordinator and whose latest heartbeat is not overdue.
    pub fn has_punctual_lead(&self, now: Instant, margin: Duration) -> bool {
        let lead = self.lead_id.and_then(|lead_id| self.peers.get(&lead_id));
        lead.is_some_and(|peer| {
            peer.heartbeat.is_established_lead && now - peer.arrival_time < 2 * HEARTBEAT_INTERVAL + margin
        })
    }

    /// The timeout margin that the stage's other members call for. All use the lead's, which sets their heartbeat rate.
    pub fn get_stage_margin(&self) -> Duration {
        let lead = self.lead_id.and_then(|lead_id| self.peers.get(&lead_id));
        lead.map_or(self.median_margin, |peer| decode_margin(peer.heartbeat.margin_milliseconds))
    }

    /// The members to which this node relays ledger entries.
    pub fn get_followers(&self, context: &Context) -> Vec<MemberId> {
        if self.is_lead() { self.get_live_peers(context).map(|(id, _)| id).collect() } else { Vec::new() }
    }

    fn get_live_peers<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = (MemberId, &'a Peer)> {
        let peers = self.peers.iter().map(|(member_id, peer)| (*member_id, peer));
        let margin = context.environment.timeout_margin;
        peers.filter(move |(id, peer)| peer.detector.is_alive(context.now, context.get_round_trip_time(*id), margin))
    }

    pub fn handle_heartbeat(&mut self, context: &mut Context, sender: MemberId, mut heartbeat: Heartbeat) {
        self.extend_deadlines_after_pause(context);
        self.announcements.answer_version(context, sender, heartbeat.announcement_version);
        // A fenced process must not hide the state of its successor.
        let is_recorded = context.ledger.members[&sender].incarnation == heartbeat.report.incarnation;
        if !is_recorded && heartbeat.report.registration.is_none() {
            return;
        }
        if heartbeat.ping.is_some() && context.ledger.is_quorum_replica(sender) {
            self.observe_other_lead(context, sender, &heartbeat);
        }
        let previous = self.peers.remove(&sender);
        previous.iter().for_each(|peer| restore_omitted_votes(&mut heartbeat.report, &peer.heartbeat.report));
        let is_urgent =
            previous.as_ref().is_none_or(|peer| has_urgent_change(&peer.heartbeat.report, &heartbeat.report));
        let is_returning = previous.as_ref().is_none_or(|peer| {
            !peer.detector.is_alive(context.now, Duration::ZERO, context.environment.timeout_margin)
        });
        let has_timed_out_as_lead = previous.as_ref().is_some_and(|peer| peer.has_timed_out_as_lead);
        let mut link = previous.as_ref().map(|peer| peer.link).unwrap_or_default();
        let mut detector = previous.map_or_else(|| FailureDetector::new(context.now), |peer| peer.detector);
        let arrival_time = context.now;
        detector.record_arrival(arrival_time, context.environment.timeout_margin);
        link.record_arrival(arrival_time, context.environment.timeout_margin);
        let peer = Peer { detector, link, heartbeat, arrival_time, has_failed_as_lead: false, has_timed_out_as_lead };
        self.peers.insert(sender, peer);
        // An immediate reply carries the transport's acknowledgement, and the lead reads all replies in one wakeup.
        let is_reply_due = self.lead_id == Some(sender)
            && self.heartbeat_time.take_if(|time| context.now - *time >= MIN_REPLY_INTERVAL).is_some();
        // A member that returns with a long round trip must not be reported as healthy first.
        if is_returning {
            self.update_slow_members(context);
        }
        if is_urgent || is_reply_due {
            self.update_group(context);
        }
    }

    pub fn handle_report_reply(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        announcement_version: AnnouncementVersion,
        is_accepted: bool,
    ) {
        self.announcements.answer_version(context, sender, announcement_version);
        if let Some(lead) = self.lead.as_mut().or(self.own_reporter.as_mut()).filter(|_| is_accepted) {
            lead.record_coordinator_contact(context.now, sender);
        }
    }

    /// Replaces this node's own report, and sends it at once if a commit may be waiting for it.
    pub fn set_own_report(&mut self, context: &mut Context, mut report: MemberReport) {
        acknowledge_saved_version(context, &mut report, self.own_report.holder_acknowledgement.take());
        if has_urgent_change(&self.own_report, &report) && !self.is_lead() {
            self.heartbeat_time = None;
        }
        if report.health.is_leaving {
            self.demotion_count = u32::MAX;
        } else if self.own_report.health.is_leaving {
            self.demotion_count = 0;
        }
        self.own_report = report;
        self.update_group(context);
    }

    /// Extends every deadline by a pause of this process, during which it could not receive heartbeats.
    fn extend_deadlines_after_pause(&mut self, context: &Context) {
        let pause = context.now - std::mem::replace(&mut self.poll_time, context.now);
        let is_stalled = pause > STALL_THRESHOLD + context.environment.timeout_margin / 4;
        // Nobody else judges a lead, and its own margin grows with its pauses.
        let is_outage = if self.is_lead() { pause > STALL_THRESHOLD + self.median_margin / 4 } else { is_stalled };
        self.own_pauses.record_interval(pause, is_outage);
        if is_stalled {
            for peer in self.peers.values_mut() {
                peer.detector.extend_deadline(pause);
                peer.link.discount_pause(pause);
            }
            self.lead.iter_mut().for_each(|lead| lead.extend_deadlines(pause));
            self.lead_monitor.extend_deadline(pause);
        }
    }

    fn update_group(&mut self, context: &mut Context) {
        self.extend_deadlines_after_pause(context);
        self.peers.retain(|_, peer| context.now - peer.arrival_time < PEER_RETENTION);
        let margin = context.environment.timeout_margin;
        self.lead.iter_mut().for_each(|lead| lead.timeout_margin = margin);
        self.lead_monitor.timeout_margin = margin;
        let is_stage_split = self
            .get_live_peers(context)
            .any(|(id, peer)| peer.heartbeat.has_second_lead && context.ledger.is_quorum_replica(id));
        if self.lead.as_mut().is_some_and(|lead| lead.take_demotion(context.now, is_stage_split)) {
            self.demotion_count = self.demotion_count.saturating_add(1);
        }
        let followed = self.lead_id.and_then(|id| {
            let heartbeat = &self.peers.get(&id)?.heartbeat;
            Some((id, heartbeat.demotion_count, heartbeat.is_established_lead))
        });
        self.lead_monitor.observe_lead(
            context.now,
            followed,
            self.announcements.get_announcement(),
            context.ledger.index,
        );
        self.choose_lead(context);
        let is_follower = self.lead_id.is_some() && !self.is_lead();
        let interval = if is_follower {
            MAX_REPLY_INTERVAL + self.get_stage_margin() / 3
        } else {
            get_heartbeat_interval(margin.min(self.announced_margin))
        };
        let may_report = self.lead.as_ref().is_some_and(|lead| self.may_report(context, lead));
        if self.heartbeat_time.is_none_or(|time| context.now - time >= interval) {
            self.update_median_margin(context);
            self.update_slow_members(context);
            self.send_heartbeats(context, may_report);
        }
        if let Some(mut lead) = self.lead.take_if(|_| may_report) {
            let view = self.get_stage_view(context, &lead);
            lead.send_due_report(context, &view, &self.announcements);
            self.lead = Some(lead);
        }
        self.report_without_lead(context);
    }

    fn report_without_lead(&mut self, context: &mut Context) {
        if self.lead_id.is_some() {
            self.own_reporter = None;
            return;
        }
        let reporter = self.own_reporter.get_or_insert_with(|| Lead::new(context.now));
        if reporter.get_age(context.now) > TAKEOVER_GRACE_PERIOD {
            let reports = [(context.member_id, &self.own_report)].into();
            let view = StageView { reports, silent_members: Vec::new(), slow_members: Vec::new() };
            reporter.send_due_report(context, &view, &self.announcements);
        }
    }

    fn send_heartbeats(&mut self, context: &mut Context, may_report: bool) {
        self.heartbeat_time = Some(context.now);
        let start_ledger_index = *self.start_ledger_index.get_or_insert(context.ledger.index);
        let mut recipients: BTreeSet<_> = match self.lead_id {
            Some(lead_id) if !self.is_lead() => [lead_id].into(),
            // A better replica broadcasts first, so this one need not connect to its whole stage.
            Some(_) if !may_report && context.ledger.is_replica(context.member_id) => {
                let candidates = context.ledger.get_quorum_replicas(context.stage_index);
                // In a simultaneous start, each registration would otherwise replace a candidate that is running.
                let is_starting = |id: &MemberId| {
                    context.now - self.start_time < TAKEOVER_GRACE_PERIOD
                        && context.ledger.members[id].incarnation_index > start_ledger_index
                };
                let candidates = candidates.filter(|id| context.ledger.is_available(*id) || is_starting(id));
                candidates.take(FIRST_LEAD_CANDIDATE_COUNT).chain(self.peers.keys().copied()).collect()
            }
            Some(_) => {
                let replicas = context.ledger.replicas[context.stage_index].iter().copied();
                replicas.chain(find_lead_candidates(context)).chain(self.get_followers(context)).collect()
            }
            // The lead is usually among the first replicas, and a surge of joiners would otherwise dial all of them.
            None if context.now - self.start_time
                < (TAKEOVER_GRACE_PERIOD + context.environment.timeout_margin) / 2 =>
            {
                let mut candidates = Vec::from_iter(find_lead_candidates(context));
                candidates.sort_by_key(|id| (!context.ledger.is_live(*id), context.ledger.get_lead_penalty(*id)));
                candidates.into_iter().take(2 * FIRST_LEAD_CANDIDATE_COUNT).collect()
            }
            None => find_lead_candidates(context),
        };
        // The other members may still follow a suspected lead, which then needs this node's acknowledgements.
        recipients.extend(self.lead_monitor.get_suspected_members());
        recipients.remove(&context.member_id);
        let votes = &self.own_report.acknowledgements;
        let sent_votes = std::mem::replace(&mut self.sent_votes, votes.clone());
        self.announced_margin =
            if self.is_lead() { context.environment.timeout_margin } else { context.environment.machine_margin };
        let heartbeat = Heartbeat {
            margin_milliseconds: self.announced_margin.as_millis() as u16,
            ledger_index: context.ledger.index,
            announcement_version: self.announcements.get_version(),
            is_established_lead: self.is_established_lead(context.now),
            has_second_lead: self.get_live_peers(context).any(|(id, peer)| {
                peer.heartbeat.ping.is_some() && Some(id) != self.lead_id && context.ledger.is_quorum_replica(id)
            }),
            demotion_count: self.demotion_count,
            ping: self.is_lead().then(|| (context.now - self.start_time).as_millis() as u64),
            pong: None,
            pause_percent: self.own_pauses.to_percent(),
            report: MemberReport { acknowledgements: Vec::new(), ..self.own_report.clone() },
        };
        for recipient in recipients {
            let peer_ping = self.peers.get(&recipient).map(|peer| peer.heartbeat.ping);
            let pong = peer_ping.map(Option::unwrap_or_default);
            let mut heartbeat = Box::new(Heartbeat { pong, ..heartbeat.clone() });
            if Some(recipient) == self.lead_id {
                heartbeat.report.acknowledgements = select_unsent_votes(votes, &sent_votes);
            } else if peer_ping != Some(None) {
                // Only a recipient that may lead needs votes.
                heartbeat.report.acknowledgements.clone_from(votes);
            }
            context.send(recipient, Message::Control(ControlMessage::Heartbeat(heartbeat)));
        }
    }

    fn get_stage_view(&self, context: &Context, lead: &Lead) -> StageView<'_> {
        let mut reports = BTreeMap::from([(context.member_id, &self.own_report)]);
        let live_ids: Vec<_> = self.get_live_peers(context).map(|(member_id, _)| member_id).collect();
        reports.extend(live_ids.into_iter().map(|member_id| (member_id, &self.peers[&member_id].heartbeat.report)));
        let slow_members = self.slow_members.iter().copied().collect();
        let view = StageView { reports, silent_members: Vec::new(), slow_members };
        // A lead that hears neither the coordinator nor a quorum may itself be the one that receives nothing.
        let is_receiving = lead.has_recent_reply(context.now) || view.has_quorum(context);
        let is_silent = |member_id: &MemberId| {
            !view.reports.contains_key(member_id)
                && is_receiving
                && (lead.get_age(context.now) > TAKEOVER_GRACE_PERIOD + context.environment.timeout_margin
                    || self.peers.get(member_id).is_some_and(|peer| peer.has_failed_as_lead))
        };
        let silent_members = context.ledger.replicas[context.stage_index].iter().copied().filter(is_silent).collect();
        StageView { silent_members, ..view }
    }
}

/// Whether `current` says something that the coordinator may be waiting for.
fn has_urgent_change(previous: &MemberReport, current: &MemberReport) -> bool {
    let get_newest_vote = |report: &MemberReport| {
        report
            .acknowledgements
            .last()
            .map(|acknowledgement| (acknowledgement.record.attempt, acknowledgement.record.version))
    };
    let get_registration = |report: &MemberReport| report.registration.as_ref().map(|next| next.registration_count);
    (get_newest_vote(current).is_some() && get_newest_vote(previous) != get_newest_vote(current))
        || current.seeds.iter().any(|seed| !previous.seeds.contains(seed))
        || previous.health != current.health
        || get_registration(previous) != get_registration(current)
}
