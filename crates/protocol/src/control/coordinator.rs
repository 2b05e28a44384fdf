//! The coordinator: turns stage reports into ledger commands.
//!
//! It keeps one entry in flight and decides only from the committed ledger, so it holds nothing that its successor
//! cannot rebuild from the next round of reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::bottleneck::find_run_bottleneck;
use super::certificates::CertificatePool;
use super::checksum_audit::ChecksumAuditor;
use super::command_queue::{ByteBudget, CommandQueue};
use super::handover::is_premature_rollback;
use super::lead_penalties::LeadPenalties;
use super::membership::{Membership, ReceivedReport};
use super::omission_monitor::{OverdueCommand, OverdueQueue};
use super::quarantine::{StepTiming, find_blocked_links};
use super::removals::PendingRemovals;
use super::schedule::{Schedule, find_running_step};
use super::stall_explanations::StallExplanations;
use super::succession::Succession;
use crate::context::Context;
use crate::event::Event;
use crate::io::ConsensusRequest;
use crate::ledger::evidence::{Evidence, Submission};
use crate::ledger::{Command, Ledger, MemberId, Registration, Rotation};
use crate::message::{Bottleneck, ChecksumTrace, MemberSummary, StageMetrics, StageReport, StepKey};
use crate::planning::{Planner, requires_new_attempt};
use crate::version::Position;

/// An entry that has not committed by then is considered lost.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// A longer pause between two calls means that this process was stalled.
const STALL_THRESHOLD: Duration = Duration::from_secs(1);

pub(crate) struct Coordinator {
    membership: Membership,
    certificates: CertificatePool,
    checksum_auditor: ChecksumAuditor,
    schedule: Schedule,
    planner: Planner,
    /// When the decisions that read every member's report last ran on the present ledger.
    review_time: Option<Instant>,
    succession: Succession,
    lead_penalties: LeadPenalties,
    stall_explanations: StallExplanations,
    /// The saved position, and when this coordinator first saw it.
    last_save: (Option<Position>, Instant),
    registrations: BTreeMap<MemberId, Registration>,
    queued_commands: CommandQueue,
    /// The commands for whose omission the validators would replace this coordinator.
    reminders: OverdueQueue,
    removals: PendingRemovals,
    proposal_time: Option<Instant>,
    /// The last proposal timed out, so this node may have lost its quorum.
    is_commit_overdue: bool,
    poll_time: Instant,
}

impl Coordinator {
    pub fn new(ledger: &Ledger, now: Instant, last_rotation_time: Instant) -> Self {
        Self {
            membership: Membership::new(ledger, now),
            certificates: CertificatePool::default(),
            checksum_auditor: ChecksumAuditor::default(),
            schedule: Schedule::new(ledger, now, last_rotation_time),
            planner: Planner::default(),
            review_time: None,
            succession: Succession::new(now),
            lead_penalties: LeadPenalties::default(),
            stall_explanations: StallExplanations::new(ledger.get_saved_step(), now),
            last_save: (ledger.get_saved_position(), now),
            registrations: BTreeMap::new(),
            queued_commands: CommandQueue::default(),
            reminders: OverdueQueue::default(),
            removals: PendingRemovals::default(),
            proposal_time: None,
            is_commit_overdue: false,
            poll_time: now,
        }
    }

    pub fn is_commit_overdue(&self) -> bool {
        self.is_commit_overdue
    }

    pub fn handle_report(&mut self, context: &Context, lead_id: MemberId, mut report: StageReport) {
        let (ledger, time) = (context.ledger, context.now);
        let stage_index = ledger.members[&lead_id].stage_index;
        for registration in std::mem::take(&mut report.registrations) {
            let is_queued = self.registrations.get(&registration.member_id).is_some_and(|next| next.is_next(ledger));
            if !is_queued && registration.verify(ledger) {
                self.registrations.insert(registration.member_id, registration);
            }
        }
        // Registrations are signed by their members. The rest of a report is trusted only from a member that may lead.
        if !ledger.is_quorum_member(lead_id) {
            return;
        }
        for certificate in std::mem::take(&mut report.certificates) {
            self.certificates.add_certificate(ledger, stage_index, certificate);
        }
        self.membership.record_report(ledger, stage_index, ReceivedReport { lead_id, time, report });
    }

    pub fn list_stage_metrics(&self, context: &Context) -> Vec<StageMetrics> {
        let mut stages = vec![StageMetrics::default(); context.ledger.get_stage_count()];
        self.membership.get_reports(context.now).for_each(|(index, received)| stages[index] = received.report.metrics);
        stages
    }

    /// Returns the bottleneck, and the leads that pass it on.
    pub fn find_bottleneck(&self, context: &Context) -> Option<(Bottleneck, Vec<MemberId>)> {
        let reports = self.membership.get_reports(context.now);
        let (stages, lead_ids): (Vec<_>, _) =
            reports.map(|(_, it)| Some((it.report.metrics.resource_times?, it.lead_id))).collect::<Option<_>>()?;
        Some((find_run_bottleneck(context.ledger, &stages, self.schedule.get_step_duration()?)?, lead_ids))
    }

    /// `objector` says that the reports of its stage misstate its health.
    pub fn handle_lead_objection(&mut self, Context { ledger, now, .. }: &Context, objector: MemberId) {
        let mut reports = self.membership.get_reports(*now);
        if let Some((_, received)) = reports.find(|(index, _)| ledger.get_member_stage(objector) == Some(*index)) {
            self.lead_penalties.record_objection(ledger, *now, objector, received.lead_id);
        }
    }

    /// The evidence of `submissions` must be valid, or else the voters blame this node for it.
    pub fn queue_commands(&mut self, submissions: impl IntoIterator<Item = Submission>) {
        submissions.into_iter().for_each(|submission| self.queued_commands.push_submission(submission));
    }

    pub fn add_checksum_trace(&mut self, sender: MemberId, key: StepKey, trace: ChecksumTrace) {
        self.checksum_auditor.add_trace(sender, key, trace);
    }

    pub fn queue_reminder(&mut self, context: &Context, command: OverdueCommand) {
        self.reminders.push_command(context, command);
    }

    /// Returns the targets of each removal that is withheld.
    pub fn list_removal_targets(&self) -> impl Iterator<Item = &BTreeSet<MemberId>> {
        self.removals.list_targets()
    }

    /// Follows every entry.
    pub fn handle_commit(&mut self) {
        (self.proposal_time, self.is_commit_overdue) = (None, false);
    }

    pub fn handle_ledger_change(&mut self, context: &Context) {
        self.review_time = None;
        if self.last_save.0 != context.ledger.get_saved_position() {
            self.last_save = (context.ledger.get_saved_position(), context.now);
        }
        self.schedule.observe_ledger(context.ledger, context.now);
        self.removals.handle_ledger_change(context);
    }

    /// Proposes the next entry. `held_step` is the newest step that this node's own replica has finished.
    pub fn propose_next_entry(&mut self, context: &mut Context, held_step: u64, is_rotation_requested: bool) {
        let (ledger, now) = (context.ledger, context.now);
        let (margin, pace) = (context.environment.timeout_margin, context.environment.commit_pace);
        self.membership.timeout_margin = margin;
        if now - std::mem::replace(&mut self.poll_time, now) > STALL_THRESHOLD + margin / 4 || self.is_commit_overdue {
            self.membership.restart_timeouts(now);
        }
        if let Some(proposal_time) = self.proposal_time {
            if now - proposal_time < COMMIT_TIMEOUT + margin + pace.get_commit_delay() {
                return;
            }
            (self.proposal_time, self.is_commit_overdue) = (None, true);
        }
        let mut commands = Vec::new();
        let mut budget = ByteBudget::new(pace.get_byte_budget(context.environment.uplink_bytes_per_second));
        let mut saved_step = ledger.get_saved_step();
        for (save, certificates) in self.certificates.build_saves(ledger) {
            let position = save.position;
            let submission = Submission { command: Command::Save(save), evidence: Evidence::Holders(certificates) };
            if commands.is_empty() {
                budget.count_required_bytes(&submission);
            } else if !budget.reserve_bytes(&submission) {
                break;
            }
            let is_rotation = ledger
                .rotation
                .as_ref()
                .is_some_and(|next| (next.after_step, next.epoch) == (position.step, position.epoch));
            context.emit_event(Event::SaveProposed { position, is_rotation });
            commands.push(submission);
            saved_step = position.step;
        }
        let is_review_due = self.review_time.is_none_or(|time| now - time >= REVIEW_INTERVAL + margin / 8);
        if is_review_due {
            self.review_time = Some(now);
            let lead_ids = self.stall_explanations.select_leads(context, &self.membership, &self.schedule);
            lead_ids.into_iter().for_each(|lead_id| self.lead_penalties.penalize_lead(lead_id));
        }
        self.schedule.observe_inputs(self.membership.has_missing_input(), now);
        let is_aborted = commands.is_empty() && is_review_due && self.is_attempt_stalled(context);
        let running_step = find_running_step(ledger, held_step);
        if is_aborted {
            commands.push(Command::Abort { attempt: ledger.attempt }.into());
        } else if let Some(command) = self.schedule.decide_rotation(ledger, now, running_step, is_rotation_requested)
            && (commands.is_empty()
                || matches!(command, Command::BeginRotation { after_step, .. } if after_step > saved_step))
        {
            commands.push(command.into());
        }
        // Membership commands name the saved position, so they precede the save.
        let mut entry = Vec::new();
        let timing = StepTiming {
            step_duration: self.schedule.get_step_duration(),
            save_age: now - self.last_save.1,
            running_step_count: running_step.saturating_sub(ledger.get_saved_step()) as u32,
        };
        self.membership.decide_changes(context, timing, &mut entry);
        ledger.list_rotations().for_each(|rotation| self.decide_seeds(ledger, rotation, now, &mut entry));
        if entry.is_empty() && ledger.is_training() && is_review_due {
            let next_step = self.schedule.find_plannable_step(ledger, now, running_step);
            let performances = self.membership.get_performances();
            let plan = self.planner.decide_plan(
                ledger,
                now,
                next_step,
                self.schedule.get_step_duration(),
                &performances,
                &mut context.environment.rng,
            );
            if plan.as_ref().is_some_and(|plan| requires_new_attempt(ledger, plan, &performances)) {
                entry.push(Command::Abort { attempt: ledger.attempt }.into());
            }
            entry.extend(plan.map(|plan| Command::SetPlan(plan).into()));
            let depth = self.planner.decide_depth(ledger, self.schedule.get_step_duration());
            entry.extend(depth.map(|depth| Command::SetDepth(depth).into()));
        }
        entry.extend(self.schedule.decide_epoch_start(context).map(Submission::from));
        entry.append(&mut commands);
        entry.extend(self.lead_penalties.take_commands().map(Submission::from));
        budget.begin_part();
        self.reminders.0.retain(|it| ledger.lacks_mandatory_command(&it.submission.command));
        let reminders = std::iter::from_fn(|| self.reminders.0.pop_front_if(|it| budget.reserve_bytes(&it.submission)));
        let mut queued = Vec::from_iter(reminders.map(|it| it.submission));
        let registrations = std::mem::take(&mut self.registrations).into_values();
        let registrations = registrations.filter(|next| next.is_next(ledger)).map(|next| next.into_submission(ledger));
        // Members repeat the registrations that do not fit.
        budget.begin_part();
        entry.extend(registrations.take_while(|it| budget.reserve_bytes(it)));
        budget.begin_part();
        queued.extend(self.queued_commands.take_submissions(ledger, &mut budget));
        // The replicas of stage 0 repeat a dropped command.
        queued.retain(|it| !is_premature_rollback(ledger, &self.membership, now, &it.command));
        let queued = queued.into_iter().filter(|it| !self.removals.withhold_command(ledger, now, &it.command));
        entry.extend(queued);
        // An overdue entry may still commit, and may hold a removal too.
        if !self.is_commit_overdue {
            entry.extend(self.removals.take_safe_removal(context, &self.membership, &entry).map(Submission::from));
        }
        if !entry.is_empty() || self.is_commit_overdue {
            self.proposal_time = Some(now);
            let request = ConsensusRequest::Propose { ledger_index: ledger.index, submissions: entry };
            context.environment.outbox.request_consensus(request);
        }
        if let Some(successor) = self.succession.choose_successor(context, &self.membership) {
            let request = ConsensusRequest::TransferLeadership(ledger.members[&successor].public_key);
            context.environment.outbox.request_consensus(request);
        }
    }

    fn is_attempt_stalled(&mut self, context: &mut Context) -> bool {
        let Context { ledger, now, .. } = *context;
        let is_reported = self.membership.get_reports(now).any(|(stage_index, ReceivedReport { report, .. })| {
            // A replica that the lead has not heard may still complete the quorum, until its timeout has expired.
            let is_heard = |member_id| report.members.iter().any(|member| member.member_id == member_id);
            report.stalled_attempt == Some(ledger.attempt)
                && report.saved_position == ledger.get_saved_position()
                && ledger.get_available_replicas(stage_index).all(is_heard)
        });
        self.schedule.is_rotation_blocked(ledger, now)
            || self.diagnose_stall(context)
            || is_reported
            || self.diagnose_checksum_conflict(context)
    }

    /// Returns whether a conflict of checksums requires an abort now. It first blames the forger, if there is one.
    fn diagnose_checksum_conflict(&mut self, context: &mut Context) -> bool {
        let conflict = self.certificates.detect_replaced_version(context.ledger);
        let links = conflict.and_then(|stage_indices| self.checksum_auditor.poll_audit(context, stage_indices));
        links.iter().flatten().for_each(|link| self.membership.withholding.record_incident(context, *link));
        links.is_some()
    }

    /// Returns whether the stall timeout has expired. If so, it blames the replicas or the leads that the save waits for.
    fn diagnose_stall(&mut self, context: &Context) -> bool {
        let Context { ledger, now, .. } = *context;
        let list_members = || self.membership.get_reports(now).flat_map(|(_, received)| &received.report.members);
        let links = find_blocked_links(ledger, list_members(), |awaited| awaited.is_stalled);
        // An awaited replica could claim progress for ever. Its real progress shows in that of its receivers.
        let is_awaited = |member: &&MemberSummary| links.iter().any(|(_, sender)| *sender == member.member_id);
        let mut awaited_members = Vec::from_iter(list_members().filter(is_awaited).cloned());
        awaited_members.iter_mut().for_each(|member| member.performance.is_advancing = false);
        let members = list_members().filter(|member| !is_awaited(member)).chain(&awaited_members);
        if !self.schedule.is_stalled(ledger, now, members) {
            return false;
        }
        let reports = self.membership.get_reports(now).filter(|(index, _)| ledger.has_available_quorum(*index));
        let mut lead_ids = BTreeMap::from_iter(reports.map(|(stage_index, received)| (stage_index, received.lead_id)));
        if lead_ids.len() == ledger.get_stage_count() && !self.schedule.has_recent_outage(now) {
            links.into_iter().for_each(|link| self.membership.withholding.record_incident(context, link));
            lead_ids.retain(|stage_index, _| !self.certificates.has_successor(ledger, *stage_index));
            if 2 * lead_ids.len() <= ledger.get_stage_count() {
                lead_ids.into_values().for_each(|lead_id| self.lead_penalties.penalize_lead(lead_id));
            }
        }
        true
    }

    /// Records a boundary's commitment once a quorum on each side holds its seed, so that the seed survives any
    /// minority of failures.
    fn decide_seeds(&self, ledger: &Ledger, rotation: &Rotation, now: Instant, commands: &mut Vec<Submission>) {
        let reports = self.membership.get_reports(now);
        let seeds: BTreeMap<_, _> =
            reports.map(|(stage_index, received)| (stage_index, &received.report.seeds)).collect();
        let open_boundaries = (0..ledger.get_stage_count()).filter(|index| rotation.seed_commitments[*index].is_none());
        for boundary_index in open_boundaries {
            let agreed = seeds.get(&boundary_index).into_iter().copied().flatten().find(|seed| {
                let is_held = |stage_index| seeds.get(&stage_index).is_some_and(|held| held.contains(seed));
                (seed.epoch, seed.boundary_index) == (rotation.epoch, boundary_index)
                    && ledger.get_seed_stages(boundary_index).all(is_held)
            });
            let epoch = rotation.epoch;
            let command = agreed.map(|seed| Command::CommitSeed { epoch, boundary_index, commitment: seed.commitment });
            commands.extend(command.map(Submission::from));
        }
    }
}
