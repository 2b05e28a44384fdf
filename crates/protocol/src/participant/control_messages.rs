//! Passes heartbeats to the stage group, and reports and proposals to the coordinator, here or on another voter.

use super::Participant;
use crate::context::Environment;
use crate::control::{MAX_RELAY_COUNT, OverdueCommand, is_bulk_command, record_refutations, relay_bulk_commands};
use crate::identity::PublicKey;
use crate::ledger::MemberId;
use crate::ledger::evidence::{EvidenceError, Submission};
use crate::message::{ControlMessage, Message, StageReport};

/// Returns the ledger index of the author of `message`, if it has one.
fn get_sender_index(message: &ControlMessage) -> Option<u64> {
    match message {
        ControlMessage::Heartbeat(heartbeat) => Some(heartbeat.ledger_index),
        ControlMessage::Report(report) | ControlMessage::RelayedReport { report, .. } => Some(report.ledger_index),
        ControlMessage::ReportReply { ledger_index, .. } => Some(*ledger_index),
        _ => None,
    }
}

impl Participant {
    pub(super) fn handle_control_message(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        sender: MemberId,
        message: ControlMessage,
    ) {
        // The members of a later generation must neither lead nor count as available in this one.
        if let Some(index) = get_sender_index(&message).filter(|it| self.get_ledger().compare_generation(*it).is_lt()) {
            return self.process.feed.observe_peer_index(environment, peer, index);
        }
        let context = &mut self.process.get_context(environment);
        let (ledger, sender_stage) = (context.ledger, context.ledger.members[&sender].stage_index);
        // A relay is trusted no further than a coordinator, which any voter can become.
        let may_relay = |member_id: MemberId| {
            ledger.is_voter(sender)
                && ledger.members.contains_key(&member_id)
                && !ledger.admission.is_removed(member_id)
        };
        let is_follower = sender_stage == context.stage_index && sender_stage != 0;
        match message {
            ControlMessage::Heartbeat(heartbeat) if sender_stage == context.stage_index => {
                let peer_index = heartbeat.ledger_index;
                self.group.handle_heartbeat(context, sender, *heartbeat);
                self.process.feed.observe_peer_index(environment, peer, peer_index);
            }
            ControlMessage::Report(report) if context.stage_index == 0 => {
                let peer_index = report.ledger_index;
                self.handle_report(environment, sender, *report);
                self.advance_coordinator(environment);
                self.process.feed.observe_peer_index(environment, peer, peer_index);
            }
            ControlMessage::ReportReply { ledger_index, announcement_version, is_accepted } if sender_stage == 0 => {
                self.group.handle_report_reply(context, sender, announcement_version, is_accepted);
                self.process.feed.observe_peer_index(environment, peer, ledger_index);
            }
            ControlMessage::Announcement(announcement) => {
                self.group.announcements.handle_announcement(context, sender, *announcement)
            }
            ControlMessage::TermProof(block) => self.group.announcements.handle_term_proof(context, &block),
            ControlMessage::CoordinatorComplaint { term } => {
                context.environment.vote_monitor.record_complaint(peer, term, context.now)
            }
            ControlMessage::EvictionConsent => context.environment.vote_monitor.record_consent(peer, context.now),
            ControlMessage::VoteWitness(vote_ages) => {
                context.environment.vote_monitor.record_witness(context.ledger, sender, vote_ages, context.now)
            }
            ControlMessage::EvictionProbe { nonce } => {
                context.environment.announced_evictions.received_probes.insert(sender, nonce);
            }
            ControlMessage::Refutations(refutations) => record_refutations(context, sender, refutations),
            ControlMessage::OverdueProposal(submission) => {
                let command = OverdueCommand { sender, proposer: sender, submission: *submission };
                self.omission_monitor.add_command(context, command, false);
            }
            ControlMessage::Reminder { proposer, submission } => {
                if ledger.is_validator(sender) && ledger.members.contains_key(&proposer) {
                    let command = OverdueCommand { sender, proposer, submission: *submission };
                    self.coordinator.iter_mut().for_each(|role| role.queue_reminder(context, command.clone()));
                    self.omission_monitor.add_command(context, command, true);
                }
            }
            ControlMessage::ChecksumTraceRequest(key) if sender_stage == 0 => {
                if let Some(trace) = self.replica.create_checksum_trace(context, key) {
                    context.send(sender, Message::Control(ControlMessage::ChecksumTrace(key, Box::new(trace))));
                }
            }
            ControlMessage::ChecksumTrace(key, trace) => {
                if let Some(coordinator) = &mut self.coordinator {
                    coordinator.add_checksum_trace(sender, key, *trace);
                }
            }
            ControlMessage::PresenceRequest { ledger_index } => {
                self.answer_presence_request(environment, sender, ledger_index)
            }
            ControlMessage::Presence(presence) => context.record_presence(sender, presence),
            ControlMessage::CopyCheckRequest { copy, ledger_index } => {
                context.answer_check_request(sender, copy, ledger_index)
            }
            ControlMessage::IntactCopy { copy, ledger_index } => context.record_intact_copy(sender, copy, ledger_index),
            ControlMessage::LeadObjection => {
                self.coordinator.iter_mut().for_each(|coordinator| coordinator.handle_lead_objection(context, sender))
            }
            ControlMessage::Proposals(submissions) if is_follower => {
                if self.group.is_lead() {
                    relay_bulk_commands(context, &self.group, sender, submissions);
                }
            }
            ControlMessage::Proposals(submissions) if self.coordinator.is_none() => {
                self.relay_proposals(environment, sender, submissions, Vec::new());
            }
            ControlMessage::Proposals(submissions) => self.queue_proposals(environment, [sender; 2], submissions),
            ControlMessage::RelayedProposals { proposer, .. } if sender_stage == 0 && !may_relay(proposer) => {}
            ControlMessage::RelayedProposals { proposer, submissions, relay_ids } if sender_stage == 0 => {
                if self.coordinator.is_some() {
                    self.queue_proposals(environment, [proposer; 2], submissions);
                } else {
                    self.relay_proposals(environment, proposer, submissions, relay_ids);
                }
            }
            ControlMessage::RelayedProposals { proposer, mut submissions, .. }
                if ledger.is_quorum_member(sender) && ledger.get_member_stage(proposer) == Some(sender_stage) =>
            {
                submissions.retain(|submission| is_bulk_command(&submission.command));
                self.queue_proposals(environment, [proposer, sender], submissions);
            }
            ControlMessage::RelayedReport { lead_id, .. } | ControlMessage::RelayedReply { lead_id, .. }
                if sender_stage == 0 && !may_relay(lead_id) => {}
            ControlMessage::RelayedReport { lead_id, report, mut relay_ids } if sender_stage == 0 => {
                let Some(coordinator) = &mut self.coordinator else {
                    return self.relay_report(environment, lead_id, report, relay_ids);
                };
                self.group.announcements.answer_version(context, sender, report.announcement_version);
                if !coordinator.is_commit_overdue() {
                    relay_ids.pop();
                    context.send(sender, Message::Control(ControlMessage::RelayedReply { lead_id, relay_ids }));
                }
                coordinator.handle_report(context, lead_id, *report);
                self.advance_coordinator(environment);
            }
            ControlMessage::RelayedReply { lead_id, mut relay_ids }
                if sender_stage == 0 && context.stage_index == 0 =>
            {
                self.coordinator_relay.record_reply(context, &self.group, sender);
                if let Some(relay_id) = relay_ids.pop() {
                    if ledger.is_voter(relay_id) && relay_ids.len() < MAX_RELAY_COUNT {
                        context.send(relay_id, Message::Control(ControlMessage::RelayedReply { lead_id, relay_ids }));
                    }
                } else {
                    self.subscribers.renew_subscription(context, lead_id);
                    self.send_report_reply(environment, lead_id, true);
                }
            }
            ControlMessage::MetricsRequest => {
                if let Some(stages) = self.coordinator.as_ref().map(|role| role.list_stage_metrics(context)) {
                    context.send(sender, Message::Control(ControlMessage::Metrics(stages)));
                } else if is_follower && self.group.is_lead() {
                    self.metrics_poller.handle_follower_request(context, &self.group, sender);
                }
            }
            ControlMessage::Metrics(stages) if sender_stage == 0 => self.metrics_poller.handle_reply(context, stages),
            ControlMessage::Metrics(stages) if sender_stage == context.stage_index => {
                if self.group.get_relaying_lead(context) == Some(sender) {
                    self.metrics_poller.handle_reply(context, stages);
                }
            }
            ControlMessage::Bottleneck(bottleneck) if [0, context.stage_index].contains(&sender_stage) => {
                if sender_stage == 0 || self.group.get_relaying_lead(context) == Some(sender) {
                    let followers = self.group.get_followers(context);
                    self.bottleneck_relay.relay_bottleneck(context, bottleneck, followers);
                }
            }
            _ => context.reject_message(sender, format_args!("stage {sender_stage} may not send this control message")),
        }
    }

    pub(super) fn broadcast_bottleneck(&mut self, environment: &mut Environment) {
        let context = &mut self.process.get_context(environment);
        let coordinator = self.coordinator.as_ref().filter(|_| self.bottleneck_relay.is_broadcast_due(context.now));
        if let Some((bottleneck, mut recipients)) = coordinator.and_then(|role| role.find_bottleneck(context)) {
            recipients.extend(self.group.get_followers(context));
            self.bottleneck_relay.relay_bottleneck(context, bottleneck, recipients);
        }
    }

    pub(super) fn handle_report(&mut self, environment: &mut Environment, lead_id: MemberId, report: StageReport) {
        let context = &mut self.process.get_context(environment);
        let Some(lead) = context.ledger.members.get(&lead_id).map(|member| member.public_key) else { return };
        self.group.announcements.answer_version(context, lead_id, report.announcement_version);
        // Consensus may not tell a coordinator that is evicted, or cut off from its successor, about the election.
        let is_accepted = self.coordinator.as_ref().is_some_and(|role| !role.is_commit_overdue())
            && context.ledger.is_consensus_member(context.member_id)
            && !self.group.announcements.has_later_term();
        if let Some(coordinator) = &mut self.coordinator {
            let lead_index = report.ledger_index;
            coordinator.handle_report(context, lead_id, report);
            // A successor lacks the entries that went to the failed lead, and a request would cost a round trip.
            if self.subscribers.renew_subscription(context, lead_id) && context.ledger.is_available(lead_id) {
                self.process.feed.answer_request(environment, lead, Some(lead_index));
            }
        } else {
            self.standby_reports.insert_report(context, lead_id, report.clone());
            self.relay_report(environment, lead_id, Box::new(report), Vec::new());
        }
        self.send_report_reply(environment, lead_id, is_accepted);
    }

    fn relay_report(
        &self,
        environment: &mut Environment,
        lead_id: MemberId,
        report: Box<StageReport>,
        relay_ids: Vec<MemberId>,
    ) {
        let context = &mut self.process.get_context(environment);
        let create_message = |relay_ids| ControlMessage::RelayedReport { lead_id, report, relay_ids };
        self.coordinator_relay.relay_message(context, &self.group, lead_id, relay_ids, create_message);
    }

    fn relay_proposals(
        &self,
        environment: &mut Environment,
        proposer: MemberId,
        submissions: Vec<Submission>,
        relay_ids: Vec<MemberId>,
    ) {
        let context = &mut self.process.get_context(environment);
        let create_message = |relay_ids| ControlMessage::RelayedProposals { proposer, submissions, relay_ids };
        self.coordinator_relay.relay_message(context, &self.group, proposer, relay_ids, create_message);
    }

    fn send_report_reply(&self, environment: &mut Environment, lead_id: MemberId, is_accepted: bool) {
        let context = &mut self.process.get_context(environment);
        let ledger_index = self.subscribers.get_pushed_index(context, lead_id);
        let announcement_version = self.group.announcements.get_version();
        let reply = ControlMessage::ReportReply { ledger_index, announcement_version, is_accepted };
        context.send(lead_id, Message::Control(reply));
    }

    /// Invalid evidence counts against `source`, which is `proposer` or the lead that claims to relay for it.
    fn queue_proposals(
        &mut self,
        environment: &mut Environment,
        [proposer, source]: [MemberId; 2],
        submissions: Vec<Submission>,
    ) {
        let Some(coordinator) = &mut self.coordinator else { return };
        let context = &mut self.process.get_context(environment);
        let unix_time = context.environment.get_ledger_time().as_secs();
        crate::admission::send_expiry_notice(context, proposer, &submissions, unix_time);
        let ledger = context.ledger;
        let is_accepted = |Submission { command, evidence }: &Submission| {
            command.accepts_proposer(ledger, proposer, unix_time)
                && match ledger.check_evidence(command, evidence) {
                    Ok(()) => true,
                    Err(EvidenceError::Outdated) => false,
                    Err(error) => {
                        context.reject_message(source, error);
                        false
                    }
                }
        };
        coordinator.queue_commands(submissions.into_iter().filter(is_accepted));
        self.advance_coordinator(environment);
    }
}
