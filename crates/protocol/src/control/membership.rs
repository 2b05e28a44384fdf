//! The coordinator's decisions about who is available and who is a replica.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::absences::{Absences, ContactLevel};
use super::departure_rule::count_present_members;
use super::grace_periods::{GracePeriods, get_grace_period};
use super::handover::{select_checkpoint_sources, select_dataset_sources};
use super::missing_inputs::{can_be_live, find_missing_input};
use super::quarantine::{Quarantines, StepTiming, WithholdingIncidents};
use super::{HEARTBEAT_INTERVAL, MAX_TIMEOUT_MARGIN, decode_margin};
use crate::context::{
    Context, MIN_SHRINK_TIMEOUT, NOTICE_INTERVAL, SurveyStart, get_refutation_period, get_shrink_timeout,
};
use crate::event::{Event, QuarantineCause};
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::committee::{VALIDATOR_STAGE_COUNT, list_keys};
use crate::ledger::evidence::{Evidence, Submission, VersionCertificate};
use crate::ledger::{Command, Ledger, MemberId, StageShrink};
use crate::message::{Health, MemberSummary, Performance, StageReport};

/// A report outranks those of smaller groups in its stage for this long.
const REPORT_PRECEDENCE: Duration = Duration::from_secs(1);
/// A stage without a report for this long is unreachable as a whole.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces a longer eviction timeout while spare volunteers wait for a slot in a forming run.
const FORMATION_EVICTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer time without a block shows that messages are delayed.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds [`Membership::overload_delay`] by this many timeout margins, so that it is zero without an overload.
const MAX_MARGINS_PER_OVERLOAD_DELAY: u32 = 6;

pub(super) struct ReceivedReport {
    pub lead_id: MemberId,
    pub time: Instant,
    pub report: StageReport,
}

pub(super) struct Membership {
    reports: BTreeMap<usize, ReceivedReport>,
    absences: Absences,
    /// When each leaving validator was first reported.
    departure_starts: BTreeMap<MemberId, SurveyStart>,
    /// The stages that have reported since the last decision.
    undecided_stages: BTreeSet<usize>,
    pub quarantines: Quarantines,
    pub withholding: WithholdingIncidents,
    grace_periods: GracePeriods,
    pub timeout_margin: Duration,
    /// Extends the grace periods.
    overload_delay: Duration,
    /// Since when each silent learner has been silent.
    learner_silence_times: BTreeMap<MemberId, Instant>,
    learner_check_time: Instant,
}

impl Membership {
    pub fn new(ledger: &Ledger, now: Instant) -> Self {
        let (reports, departure_starts, undecided_stages, learner_silence_times) = Default::default();
        Self {
            reports,
            absences: Absences::new(now),
            departure_starts,
            undecided_stages,
            quarantines: Quarantines::from_ledger(ledger, now),
            withholding: WithholdingIncidents::default(),
            grace_periods: GracePeriods::default(),
            timeout_margin: Duration::ZERO,
            overload_delay: Duration::ZERO,
            learner_silence_times,
            learner_check_time: now,
        }
    }

    /// Discards the coordinator's own evidence of silence, after it was stalled or cut off.
    pub fn restart_timeouts(&mut self, now: Instant) {
        self.absences.restart_timeouts(now);
    }

    pub fn record_report(&mut self, ledger: &Ledger, stage_index: usize, mut received: ReceivedReport) {
        received.report.members.retain(|member| ledger.get_member_stage(member.member_id) == Some(stage_index));
        received.report.silent_members.retain(|member_id| ledger.get_member_stage(*member_id) == Some(stage_index));
        // A member without access to its stage is neither promoted nor available, whatever it reports.
        for member in received.report.members.iter_mut().filter(|it| !ledger.has_stage_access(it.member_id)) {
            (member.health.is_current, member.health.missing_input) = (false, None);
        }
        let missing_input = find_missing_input(ledger, stage_index, &mut received.report);
        received.report.metrics.missing_input = missing_input.map(|input| (ledger.get_saved_step() + 1, input));
        self.absences.record_contacts(received.time, &received.report.members);
        let supersedes = self.reports.get(&stage_index).is_none_or(|previous| {
            let (age, report) = (received.time - previous.time, &received.report);
            // A delayed lead's reports describe the past.
            let is_current = report.ledger_index >= previous.report.ledger_index.min(ledger.index);
            let (vote_count, previous_count) = (count_votes(ledger, report), count_votes(ledger, &previous.report));
            let is_takeover = age > 2 * HEARTBEAT_INTERVAL + self.timeout_margin
                && vote_count >= ledger.get_quorum_size(stage_index)
                && report.silent_members.contains(&previous.lead_id);
            // Two separate groups of equal size must not alternate.
            let has_previous_lead = report.members.iter().any(|member| member.member_id == previous.lead_id);
            // A lead with a penalty may claim members that it does not have.
            let rank_lead = |lead_id, vote_count| {
                (vote_count >= ledger.get_quorum_size(stage_index)).then(|| Reverse(ledger.get_lead_penalty(lead_id)))
            };
            let is_preferred = previous.lead_id == received.lead_id
                || (rank_lead(received.lead_id, vote_count), vote_count, report.members.len(), has_previous_lead)
                    > (
                        rank_lead(previous.lead_id, previous_count),
                        previous_count,
                        previous.report.members.len(),
                        false,
                    );
            !self.is_recent(previous, received.time) || is_takeover || (is_current && is_preferred)
        });
        if supersedes {
            self.reports.insert(stage_index, received);
            self.undecided_stages.insert(stage_index);
        }
    }

    fn is_recent(&self, received: &ReceivedReport, now: Instant) -> bool {
        now - received.time
            < REPORT_PRECEDENCE + self.timeout_margin.max(decode_margin(received.report.margin_milliseconds))
    }

    pub fn get_reports(&self, now: Instant) -> impl Iterator<Item = (usize, &ReceivedReport)> {
        let reports = self.reports.iter().map(|(stage_index, received)| (*stage_index, received));
        reports.filter(move |(_, received)| self.is_recent(received, now))
    }

    /// Whether no replica of some stage can train, according to its last report.
    pub fn has_missing_input(&self) -> bool {
        self.reports.values().any(|received| received.report.metrics.missing_input.is_some())
    }

    pub fn get_performances(&self) -> BTreeMap<MemberId, &Performance> {
        let members = self.reports.values().flat_map(|received| &received.report.members);
        members.map(|member| (member.member_id, &member.performance)).collect()
    }

    pub fn decide_changes(&mut self, context: &mut Context, timing: StepTiming, commands: &mut Vec<Submission>) {
        let Context { ledger, now, .. } = *context;
        self.overload_delay = self.measure_overload_delay(context);
        let undecided_stages = std::mem::take(&mut self.undecided_stages);
        for stage_index in &undecided_stages {
            let ReceivedReport { time, report, .. } = &self.reports[stage_index];
            self.absences.record_lead_counts(context, *stage_index, *time, report);
        }
        if !undecided_stages.is_empty() {
            let refuted_members = context.environment.announced_evictions.list_refuted_members();
            refuted_members.for_each(|member_id| self.absences.record_contact(now, member_id, Health::default()));
        }
        self.expire_learners(ledger, now, commands);
        if undecided_stages.iter().any(|stage_index| *stage_index < VALIDATOR_STAGE_COUNT) {
            self.survey_validators(context);
        }
        let has_broken_links = |stage_index: &usize| {
            self.grace_periods.has_broken_links() || !self.reports[stage_index].report.broken_links.is_empty()
        };
        if undecided_stages.iter().any(has_broken_links) {
            let mut links = self.list_broken_links(ledger, now);
            let stage_index = links.first().map(|(reporter, _)| ledger.members[reporter].stage_index);
            let grace_period = stage_index.map(|index| self.get_stage_grace_period(ledger, index, timing));
            self.grace_periods.retain_expired_links(ledger, now, &mut links, grace_period.unwrap_or_default());
            self.quarantines.record_broken_links(ledger, now, &links, None);
        }
        self.record_withholding(context, timing, &undecided_stages);
        for stage_index in 0..ledger.get_stage_count() {
            let received = self.reports.get(&stage_index);
            let start_time = self.absences.start_time;
            let age = now - received.map_or(start_time, |received| received.time.max(start_time));
            let timeout = REPORT_TIMEOUT + self.timeout_margin;
            if age > timeout && age - timeout > self.get_stage_grace_period(ledger, stage_index, timing) {
                let live_replicas = ledger.replicas[stage_index].iter().filter(|member_id| ledger.is_live(**member_id));
                commands.extend(live_replicas.map(|member_id| set_availability(ledger, *member_id, false, None)));
            } else if let Some(received) = received.filter(|received| self.is_recent(received, now))
                && undecided_stages.contains(&stage_index)
            {
                self.quarantines.record_stragglers(ledger, now, &received.report, timing);
                let awaited_members = self.list_awaited_members(ledger, now, stage_index, timing);
                commands.extend(self.announce_evictions(ledger, now, stage_index).map(Submission::from));
                self.decide_stage(context, stage_index, &awaited_members, timing, commands);
            }
        }
    }

    /// Returns how much longer than its lead's timeout a member may be silent, because blocks are late too. The margin
    /// is bounded, since peers announce it, whereas this node measures the blocks itself.
    fn measure_overload_delay(&self, context: &Context) -> Duration {
        let Context { now, ref environment, .. } = *context;
        // After an election or an overdue entry, the members need one more timeout to agree on their leads.
        if now - self.absences.start_time < 2 * self.timeout_margin {
            return Duration::MAX;
        }
        let block_age = environment.block_time.map_or(Duration::ZERO, |(_, time)| now - time);
        (2 * block_age.saturating_sub(MAX_BLOCK_INTERVAL))
            .max(environment.commit_pace.get_commit_delay())
            .min(MAX_MARGINS_PER_OVERLOAD_DELAY * self.timeout_margin)
    }

    /// While a validator is leaving, asks the present and the future validators whether they run.
    fn survey_validators(&mut self, context: &mut Context) {
        let ledger = context.ledger;
        let reports = self.reports.range(..VALIDATOR_STAGE_COUNT);
        let members = reports.flat_map(|(_, received)| &received.report.members);
        let leavers = members.clone().filter(|it| it.health.is_leaving && ledger.is_validator(it.member_id));
        let get_start = |id| self.departure_starts.get(&id).copied().unwrap_or(SurveyStart::new(ledger, context.now));
        self.departure_starts = leavers.map(|member| (member.member_id, get_start(member.member_id))).collect();
        if let Some(start) = self.departure_starts.values().max() {
            let member_ids = members.map(|member| member.member_id).filter(|id| ledger.is_active_quorum_member(*id));
            context.request_presence(*start, member_ids.chain(ledger.list_validators()));
        }
    }

    /// Whether more than two thirds of the committee would be present if `replicas` were the set of `stage_index` after
    /// `commands`. Leavers count, because they stay while a ratification needs them.
    fn keeps_two_thirds(
        &self,
        context: &Context,
        stage_index: usize,
        replicas: &BTreeSet<MemberId>,
        commands: &[Submission],
    ) -> bool {
        let dropped = context.ledger.replicas[stage_index].difference(replicas);
        let Some(start) = dropped.filter_map(|member_id| self.departure_starts.get(member_id)).max() else {
            return true;
        };
        let earlier_sets = commands.iter().filter_map(|submission| match &submission.command {
            Command::SetReplicas { stage_index, replicas, .. }
            | Command::ShrinkStage(StageShrink { stage_index, replicas, .. }) => Some((*stage_index, replicas)),
            _ => None,
        });
        let replica_sets = earlier_sets.chain([(stage_index, replicas)]).collect();
        context.ledger.predict_committee(&replica_sets).is_some_and(|committee| {
            let is_present = |member_id| context.find_voting_presence(*start, member_id).is_some();
            count_present_members(context.ledger, list_keys(&committee), is_present) >= committee.get_supermajority()
        })
    }

    /// Records the missing proofs in the reports of `stage_indices` and the breaches of probations, and keeps one end of each
    /// incident a suspect.
    fn record_withholding(&mut self, context: &Context, timing: StepTiming, stage_indices: &BTreeSet<usize>) {
        let Context { ledger, now, .. } = *context;
        for member in stage_indices.iter().flat_map(|stage_index| &self.reports[stage_index].report.members) {
            for peer in &member.performance.withholding_members {
                self.withholding.record_incident(context, (member.member_id, *peer));
            }
        }
        if !stage_indices.is_empty() {
            // A stage that has stopped reporting blocks the step itself, and its last report may name any sender.
            let has_all_reports = self.get_reports(now).count() == ledger.get_stage_count();
            let reports = self.reports.values().filter(|_| has_all_reports);
            self.withholding.check_probations(context, timing, reports.flat_map(|received| &received.report.members));
            let links = self.withholding.list_links(ledger, now);
            self.quarantines.record_broken_links(ledger, now, &links, Some(QuarantineCause::Withholding));
        }
    }

    fn get_stage_grace_period(&self, ledger: &Ledger, stage_index: usize, timing: StepTiming) -> Duration {
        let estimate_duration = |received: &ReceivedReport| timing.estimate_step_duration(ledger, &received.report);
        get_grace_period(ledger, self.reports.get(&stage_index).map(estimate_duration).unwrap_or_default())
            .saturating_add(self.overload_delay)
    }

    /// Returns the replicas of `stage_index` that are silent or lagging, but keep their work for a grace period.
    fn list_awaited_members(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        stage_index: usize,
        timing: StepTiming,
    ) -> Vec<MemberId> {
        let report = &self.reports[&stage_index].report;
        let heard = report.members.iter().map(|MemberSummary { member_id, health, .. }| {
            (*member_id, !health.is_current && !health.is_leaving && !health.has_storage_failed)
        });
        let members = heard.chain(report.silent_members.iter().map(|member_id| (*member_id, true)));
        let outages = Vec::from_iter(members.filter_map(|(member_id, has_outage)| {
            let has_outage = has_outage && ledger.is_available(member_id);
            Some((member_id, self.grace_periods.measure_outages(ledger, now, member_id, has_outage)?))
        }));
        let grace_period = LazyCell::new(|| self.get_stage_grace_period(ledger, stage_index, timing));
        outages.into_iter().filter(|(_, duration)| *duration < *grace_period).map(|(member_id, _)| member_id).collect()
    }

    /// Returns the reported links between live replicas. A peer that reaches no lead has crashed instead.
    fn list_broken_links(&self, ledger: &Ledger, now: Instant) -> Vec<(MemberId, MemberId)> {
        let heard = self.get_reports(now).flat_map(|(_, received)| &received.report.members);
        let live: BTreeSet<_> = heard.map(|member| member.member_id).filter(|id| ledger.is_live(*id)).collect();
        let links = self.get_reports(now).flat_map(|(_, received)| &received.report.broken_links);
        links.copied().filter(|(reporter, peer)| live.contains(reporter) && live.contains(peer)).collect()
    }

    fn get_eviction_timeout(&self, ledger: &Ledger) -> Duration {
        let timeout = ledger.get_config().membership.eviction_timeout;
        let has_spares = ledger.saved.is_none() && !ledger.admission.candidates.is_empty() && !ledger.is_draw_due();
        self.timeout_margin.saturating_add(if has_spares { timeout.min(FORMATION_EVICTION_TIMEOUT) } else { timeout })
    }

    /// Whether `member_id` has not reached `level` for the eviction timeout.
    pub fn has_contact_expired(&self, ledger: &Ledger, now: Instant, member_id: MemberId, level: ContactLevel) -> bool {
        self.absences.get_duration(ledger, now, member_id, level) > self.get_eviction_timeout(ledger)
    }

    fn get_shrink_timeout(&self, ledger: &Ledger) -> Duration {
        self.timeout_margin.saturating_add(get_shrink_timeout(ledger))
    }

    /// Returns the time after which an absent validator is evicted early, if the committee has little margin. Admission
    /// stops once a third is absent, and an eviction can then no longer be ratified.
    fn find_validator_timeout(&self, context: &Context) -> Option<Duration> {
        let Context { ledger, now, .. } = *context;
        let is_absent = |member_id: &MemberId| {
            let duration = self.absences.get_duration(ledger, now, *member_id, ContactLevel::WorkingDisk);
            duration > REPORT_PRECEDENCE + self.timeout_margin
        };
        let (committee, absent_count) = (ledger.get_committee(), ledger.list_validators().filter(is_absent).count());
        let tolerated_count = committee.get_validators().len() - committee.get_supermajority();
        // Without a leaver, the survey is that of a removal.
        let departing_count = self.departure_starts.len().max(usize::from(context.has_open_survey()));
        if departing_count > 0 && absent_count + departing_count > tolerated_count {
            return Some(self.timeout_margin + MIN_SHRINK_TIMEOUT);
        }
        // One validator that restarts always has the whole eviction timeout.
        (absent_count > 1 && 2 * absent_count > tolerated_count).then(|| self.get_shrink_timeout(ledger))
    }

    /// Announces the evictions of `stage_index` so early that the validators' check does not delay them.
    fn announce_evictions(&self, ledger: &Ledger, now: Instant, stage_index: usize) -> Option<Command> {
        let lead_time = self.get_shrink_timeout(ledger) / 2;
        let timeout = self.get_eviction_timeout(ledger).saturating_sub(lead_time);
        let is_expiring =
            |id: &MemberId| self.absences.get_duration(ledger, now, *id, ContactLevel::WorkingDisk) > timeout;
        let mut member_ids = self.list_lost_majority(ledger, now, stage_index, lead_time).unwrap_or_default();
        member_ids.extend(ledger.replicas[stage_index].iter().copied().filter(is_expiring));
        member_ids.retain(|member_id| ledger.requires_eviction_announcement(*member_id));
        let announced_ids = ledger.list_announced_evictions().map(|(member_id, _)| member_id);
        let is_unchanged =
            announced_ids.filter(|id| ledger.replicas[stage_index].contains(id)).eq(member_ids.iter().copied());
        (!is_unchanged).then_some(Command::AnnounceEvictions { stage_index, member_ids })
    }

    /// Returns the replicas of `stage_index` that have been absent or reading their disks for `timeout`, if the others are
    /// no quorum.
    fn list_lost_majority(
        &self,
        ledger: &Ledger,
        now: Instant,
        stage_index: usize,
        timeout: Duration,
    ) -> Option<BTreeSet<MemberId>> {
        let is_absent = |id: &MemberId| self.absences.get_duration(ledger, now, *id, ContactLevel::Restored) > timeout;
        let present_count = ledger.get_quorum_replicas(stage_index).filter(|id| !is_absent(id)).count();
        (present_count < ledger.get_quorum_size(stage_index))
            .then(|| ledger.replicas[stage_index].iter().copied().filter(is_absent).collect())
    }

    /// Ends the access of learners that have been silent for the eviction timeout, so that the draw replaces them.
    fn expire_learners(&mut self, ledger: &Ledger, now: Instant, commands: &mut Vec<Submission>) {
        if now - self.learner_check_time < REPORT_PRECEDENCE {
            return;
        }
        self.learner_check_time = now;
        let timeout = self.get_eviction_timeout(ledger);
        let max_timeout = ledger.get_config().membership.eviction_timeout.max(MIN_SHRINK_TIMEOUT);
        self.absences.remove_old_contacts(now, max_timeout.saturating_add(MAX_TIMEOUT_MARGIN));
        let is_silent = |id: &MemberId| {
            let contact_time = self.absences.find_contact_time(*id, ContactLevel::WorkingDisk);
            !ledger.is_replica(*id) && contact_time.is_none_or(|time| now - time > REPORT_PRECEDENCE)
        };
        let learners =
            ledger.admission.records.list_present_ids().filter(|id| ledger.admission.is_active(*id) && is_silent(id));
        self.learner_silence_times =
            learners.map(|id| (id, self.learner_silence_times.get(&id).copied().unwrap_or(now))).collect();
        let expired = self.learner_silence_times.iter().filter(|(member_id, time)| {
            let reported_duration = self.absences.get_reported_duration(ledger, now, **member_id);
            reported_duration.max(now - self.absences.start_time.max(**time)) > timeout
        });
        commands
            .extend(expired.map(|(member_id, _)| Command::from(AdmissionCommand::ExpireLearner(*member_id)).into()));
    }

    fn decide_stage(
        &self,
        context: &mut Context,
        stage_index: usize,
        awaited_members: &[MemberId],
        timing: StepTiming,
        commands: &mut Vec<Submission>,
    ) {
        let Context { ledger, now, .. } = *context;
        let report = &self.reports[&stage_index].report;
        // A report says nothing about a process that registered after the lead wrote it.
        let is_described = |member_id: MemberId| {
            ledger.members.get(&member_id).is_some_and(|member| member.incarnation_index <= report.ledger_index)
        };
        let members: Vec<_> = report.members.iter().filter(|member| is_described(member.member_id)).collect();
        let mut certificates = report.holder_certificates.clone();
        certificates.retain(|certificate| ledger.is_saved_record(stage_index, &certificate.record));
        let may_shrink = ledger.saved.is_some() && !ledger.has_available_quorum(stage_index);
        let lost_replicas = may_shrink
            .then(|| self.list_lost_majority(ledger, now, stage_index, self.get_shrink_timeout(ledger)))
            .flatten();
        let validator_timeout = LazyCell::new(|| self.find_validator_timeout(context));
        let is_expired = |id: MemberId| {
            let duration = self.absences.get_duration(ledger, now, id, ContactLevel::WorkingDisk);
            duration > self.get_eviction_timeout(ledger)
                || (duration > MIN_SHRINK_TIMEOUT
                    && ledger.is_validator(id)
                    && validator_timeout.is_some_and(|timeout| duration > timeout))
        };
        // No grace period outlasts the time of an eviction.
        let is_due = |id: &MemberId| lost_replicas.as_ref().is_some_and(|lost| lost.contains(id)) || is_expired(*id);
        let awaited_members = Vec::from_iter(awaited_members.iter().copied().filter(|id| !is_due(id)));
        let choose_change = |certificates: &[VersionCertificate]| {
            let holders = list_holders(ledger, stage_index, &members, certificates);
            let choose_replicas = |lost_replicas: &BTreeSet<MemberId>| {
                let is_absent = |id| (lost_replicas.contains(&id) || is_expired(id)) && !awaits_witnesses(context, id);
                self.choose_replicas(context, stage_index, &members, &holders, is_absent, commands)
            };
            let (position, ledger_index) = (ledger.get_saved_position(), ledger.index);
            if let Some((lost_replicas, position)) = lost_replicas.as_ref().zip(position)
                && let Some(replicas) = choose_replicas(lost_replicas).filter(|it| !lost_replicas.is_subset(it))
            {
                let shrink = StageShrink { stage_index, replicas, position, holders: holders.clone(), ledger_index };
                if ledger.check_shrink(&shrink).is_ok() {
                    return Some((shrink.replicas.clone(), Command::ShrinkStage(shrink)));
                }
            }
            let replicas = choose_replicas(&BTreeSet::new())?;
            Some((replicas.clone(), Command::SetReplicas { stage_index, replicas, position, holders, ledger_index }))
        };
        // Few reports lead to a change, so only their signatures are verified.
        let change = choose_change(&certificates).and_then(|_| {
            certificates.iter_mut().for_each(|certificate| ledger.retain_valid_signatures(stage_index, certificate));
            choose_change(&certificates)
        });
        let (new_replicas, command) = change.unzip();
        let replicas = new_replicas.as_ref().unwrap_or(&ledger.replicas[stage_index]);
        commands.extend(command.map(|command| Submission { command, evidence: Evidence::Holders(certificates) }));
        let healthy_members = members.iter().filter(|MemberSummary { member_id, health, .. }| {
            !health.is_leaving && !health.has_storage_failed && replicas.contains(member_id)
        });
        let (current_members, other_members): (Vec<&&MemberSummary>, Vec<_>) =
            healthy_members.partition(|member| member.health.is_current);
        let live_replicas = current_members.iter().map(|member| member.member_id).collect();
        let mut quarantined = self.quarantines.select_members(ledger, now, report, timing, &live_replicas);

        let idle_members = other_members.iter().filter(|member| member.health.missing_input.is_some());
        quarantined.extend(idle_members.map(|member| (member.member_id, QuarantineCause::MissingInput)));
        let silent = report.silent_members.iter().copied().filter(|member_id| is_described(*member_id));
        let member_ids = silent.chain(members.iter().map(|member| member.member_id));
        for member_id in member_ids.filter(|id| replicas.contains(id) && !awaited_members.contains(id)) {
            let (member, cause) = (&ledger.members[&member_id], quarantined.get(&member_id).copied());
            let is_available = live_replicas.contains(&member_id) && cause.is_none();

            if (member.is_available, member.quarantine) != (is_available, cause) {
                commands.push(set_availability(ledger, member_id, is_available, cause));
                let event = cause.map(|cause| Event::Quarantined { member: member.public_key, cause });
                event.into_iter().for_each(|event| context.emit_event(event));
            }
        }
    }

    /// A new replica set, given the `holders` of the saved version: learners that caught up join, absent replicas leave.
    /// `commands` precede it in the entry.
    fn choose_replicas(
        &self,
        context: &Context,
        stage_index: usize,
        members: &[&MemberSummary],
        holders: &BTreeSet<MemberId>,
        is_absent: impl Fn(MemberId) -> bool,
        commands: &[Submission],
    ) -> Option<BTreeSet<MemberId>> {
        let Context { ledger, now, .. } = *context;
        let current = &ledger.replicas[stage_index];
        let has_majority = |replicas: &BTreeSet<_>| contains_majority(ledger, holders, replicas);

        // A learner fetches each update after its save, so with short steps it is never reported as a holder in time.
        // It is promoted once it keeps up, as long as the holders remain a majority.
        let leavers = members.iter().filter(|member| member.health.is_leaving);
        let leavers = BTreeSet::from_iter(leavers.map(|member| member.member_id));
        let is_leaving = |id: &MemberId| leavers.contains(id);
        let followers = members
            .iter()
            .filter(|it| can_be_live(it.health) && !it.health.is_leaving && !it.health.has_storage_failed);
        let (promoted, trailing): (Vec<_>, Vec<_>) =
            followers.map(|member| member.member_id).partition(|member_id| holders.contains(member_id));
        let extended: BTreeSet<_> = current.iter().copied().chain(promoted).collect();
        let add_trailing = |mut replicas: BTreeSet<_>| {
            for member_id in trailing.iter().filter(|_| ledger.saved.is_some()) {
                if replicas.insert(*member_id) && !has_majority(&replicas) {
                    replicas.remove(member_id);
                }
            }
            replicas
        };

        let checkpoint_sources = select_checkpoint_sources(ledger, stage_index, &leavers);
        let dataset_sources = select_dataset_sources(ledger, &leavers);
        let votes = &context.environment.vote_monitor;
        let is_protected = |id| {
            votes.protects_member(ledger, id, now)
                || votes.predicts_refused_eviction(ledger, context.member_id, id, now)
                || awaits_refutation(context, id)
        };
        let is_present = |id: &MemberId| ledger.admission.is_active(*id) && (!is_absent(*id) || is_protected(*id));
        let stays = |id: &MemberId| {
            let is_source = checkpoint_sources.contains(id) || dataset_sources.contains(id);
            (!is_leaving(id) || is_source || awaits_refutation(context, *id)) && is_present(id)
        };
        let retain_replicas = |is_retained: &dyn Fn(&MemberId) -> bool| {
            add_trailing(extended.iter().copied().filter(is_retained).collect())
        };

        // The ledger's holders may have crashed, so only those that send heartbeats can replace a leaving member.
        let working =
            members.iter().filter(|member| !is_leaving(&member.member_id) && !member.health.has_storage_failed);
        let successors: BTreeSet<_> =
            working.map(|member| member.member_id).filter(|id| holders.contains(id)).collect();
        let reduce_replicas = |stays: &dyn Fn(&MemberId) -> bool| {
            let mut departing =
                Vec::from_iter(current.iter().copied().filter(|id| !stays(id) && ledger.is_quorum_member(*id)));
            let is_silent = |id: &MemberId| !members.iter().any(|it| it.member_id == *id);
            departing.sort_by_key(|id| (ledger.admission.is_removed(*id), is_silent(id)));
            retain_required_replicas(ledger, retain_replicas(stays), &departing, &successors)
        };
        let is_admissible = |replicas: &BTreeSet<_>| {
            ledger.check_replica_admission(replicas).is_ok()
                && self.keeps_two_thirds(context, stage_index, replicas, commands)
        };
        // The validators may need a leaver until the absent ones are evicted.
        let stays_or_validates =
            |id: &MemberId| stays(id) || (self.departure_starts.contains_key(id) && is_present(id));
        let replicas = reduce_replicas(&stays)
            .into_iter()
            .chain(std::iter::once_with(|| reduce_replicas(&stays_or_validates)).flatten())
            .chain(std::iter::once_with(|| retain_replicas(&|id| stays(id) || ledger.is_quorum_member(*id))))
            .filter(is_admissible)
            .find(has_majority)?;

        // A vetted leaver exits once the ledger names a quorum of other holders.
        let has_unrecorded_successor = ledger
            .saved
            .as_ref()
            .is_some_and(|saved| !(&successors & current).is_subset(&saved.stages[stage_index].holders));
        let has_waiting_leaver = has_unrecorded_successor && leavers.iter().any(|id| ledger.is_quorum_member(*id));
        // The vetted machine of an operator whose open machine was its first replica gets the vote with the next set.
        let has_outdated_votes =
            ledger.count_votes(current, current).0 != ledger.get_quorum_replicas(stage_index).count();
        (replicas != *current || has_waiting_leaver || has_outdated_votes).then_some(replicas)
    }
}

/// Whether `member_id` is a validator whose witnesses could not yet say that they would refuse its eviction. They begin
/// once it is not live. A refused eviction replaces the coordinator, and so restarts the member's grace period.
fn awaits_witnesses(context: &Context, member_id: MemberId) -> bool {
    let start_time = context.environment.unavailability_log.start_times.get(&member_id);
    start_time.is_none_or(|time| context.now - *time < 3 * NOTICE_INTERVAL / 2)
        && context.ledger.is_validator(member_id)
}

/// Whether a validator that has received the announcement somewhat later could still object to evicting `member_id`.
fn awaits_refutation(Context { environment, ledger, now, .. }: &Context, member_id: MemberId) -> bool {
    ledger.requires_eviction_announcement(member_id)
        && !environment.announced_evictions.is_uncontested(member_id, *now, 3 * get_refutation_period(ledger) / 2)
}

/// Returns the holders of the saved version that the ledger records, and those of `members` that have signed one of
/// `certificates`. Before the first save, there is no version to prove.
fn list_holders(
    ledger: &Ledger,
    stage_index: usize,
    members: &[&MemberSummary],
    certificates: &[VersionCertificate],
) -> BTreeSet<MemberId> {
    let Some(saved) = &ledger.saved else {
        return members.iter().filter(|member| member.holds_saved_version).map(|member| member.member_id).collect();
    };
    let signers = certificates.iter().flat_map(VersionCertificate::list_signers);
    let signers = signers.filter(|signer| members.iter().any(|member| member.member_id == *signer));
    signers.chain(saved.stages[stage_index].holders.iter().copied()).collect()
}

/// Adds to the `staying` replicas those of `departing` that the stage cannot drop, earlier ones first.
/// Returns `None` if that is all of them, or if `successors` would lack a majority.
fn retain_required_replicas(
    ledger: &Ledger,
    staying: BTreeSet<MemberId>,
    departing: &[MemberId],
    successors: &BTreeSet<MemberId>,
) -> Option<BTreeSet<MemberId>> {
    // A smaller set could not save either, and would only forget who holds the stage.
    let min_size = 2;
    let count_operators = |replicas: &BTreeSet<_>| ledger.count_votes(replicas, replicas).0;
    let mut replicas = staying;
    for member_id in departing {
        let operator = ledger.get_operator(*member_id);
        if count_operators(&replicas) < min_size && replicas.iter().all(|id| ledger.get_operator(*id) != operator) {
            replicas.insert(*member_id);
        }
    }
    if count_operators(&replicas) < min_size || !contains_majority(ledger, successors, &replicas) {
        return None;
    }
    departing.iter().any(|member_id| !replicas.contains(member_id)).then_some(replicas)
}

fn count_votes(ledger: &Ledger, report: &StageReport) -> usize {
    ledger.count_quorum_members(
        report.members.iter().map(|member| &member.member_id).filter(|id| ledger.is_replica(**id)),
    )
}

/// Whether `member_ids` contains a majority of the quorum members in `replicas`.
fn contains_majority(ledger: &Ledger, member_ids: &BTreeSet<MemberId>, replicas: &BTreeSet<MemberId>) -> bool {
    let (vote_count, majority_size) = ledger.count_votes(member_ids, replicas);
    vote_count >= majority_size
}

fn set_availability(
    ledger: &Ledger,
    member_id: MemberId,
    is_available: bool,
    quarantine: Option<QuarantineCause>,
) -> Submission {
    Submission::from(Command::SetAvailability {
        member_id,
        incarnation: ledger.members[&member_id].incarnation,
        is_available,
        quarantine,
    })
}
