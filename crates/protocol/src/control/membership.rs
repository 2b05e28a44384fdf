//! The coordinator's decisions about who is available and who is a replica.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::slow_members::SlowMembers;
use crate::context::Context;
use crate::event::{Event, QuarantineCause};
use crate::ledger::admission::{AdmissionCommand, MINIMUM_VOTER_COUNT};
use crate::ledger::{Command, Ledger, MemberId};
use crate::message::{MemberSummary, Performance, StageReport};

/// A report outranks those of smaller groups in its stage for this long.
const REPORT_PRECEDENCE: Duration = Duration::from_secs(1);
/// A stage without a report for this long is unreachable as a whole.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// A shorter delay is never worth a repair.
const MIN_STRAGGLER_DELAY: Duration = Duration::from_secs(2);
/// How long a straggler, or a member with a broken link, gets no work.
const QUARANTINE_DURATION: Duration = Duration::from_secs(30);

pub(super) struct ReceivedReport {
    pub lead_id: MemberId,
    pub time: Instant,
    pub report: StageReport,
}

pub(super) struct Membership {
    start_time: Instant,
    reports: BTreeMap<usize, ReceivedReport>,
    /// When each member last reported a working disk.
    contact_times: BTreeMap<MemberId, Instant>,
    quarantine_deadlines: BTreeMap<MemberId, Instant>,
    pub slow_members: SlowMembers,
    /// Since when each silent learner has been silent.
    learner_silence_times: BTreeMap<MemberId, Instant>,
    learner_check_time: Instant,
}

impl Membership {
    pub fn new(now: Instant) -> Self {
        let (reports, contact_times, quarantine_deadlines, learner_silence_times) = Default::default();
        Self {
            start_time: now,
            reports,
            contact_times,
            quarantine_deadlines,
            slow_members: SlowMembers::default(),
            learner_silence_times,
            learner_check_time: now,
        }
    }

    /// Discards all evidence of silence, after the coordinator itself was stalled or cut off.
    pub fn restart_timeouts(&mut self, now: Instant) {
        self.start_time = now;
    }

    pub fn record_report(&mut self, ledger: &Ledger, stage_index: usize, mut received: ReceivedReport) {
        received.report.members.retain(|member| ledger.get_member_stage(member.member_id) == Some(stage_index));
        received.report.slow_members.retain(|member_id| ledger.get_member_stage(*member_id) == Some(stage_index));
        // A member without access to its stage is neither promoted nor available, whatever it reports.
        for member in &mut received.report.members {
            member.health.is_current &= ledger.admission.is_active(member.member_id);
        }
        let working = received.report.members.iter().filter(|member| !member.health.has_storage_failed);
        self.contact_times.extend(working.map(|member| (member.member_id, received.time)));
        let supersedes = self.reports.get(&stage_index).is_none_or(|previous| {
            previous.lead_id == received.lead_id
                || received.time - previous.time > REPORT_PRECEDENCE
                // A delayed lead's reports describe the past.
                || (received.report.ledger_index >= previous.report.ledger_index.min(ledger.index)
                    && received.report.members.len() >= previous.report.members.len())
        });
        if supersedes {
            self.reports.insert(stage_index, received);
        }
    }

    pub fn get_reports(&self, now: Instant) -> impl Iterator<Item = (usize, &ReceivedReport)> {
        let reports = self.reports.iter().map(|(stage_index, received)| (*stage_index, received));
        reports.filter(move |(_, received)| now - received.time < REPORT_PRECEDENCE)
    }

    pub fn get_performances(&self) -> BTreeMap<MemberId, &Performance> {
        let members = self.reports.values().flat_map(|received| &received.report.members);
        members.map(|member| (member.member_id, &member.performance)).collect()
    }

    pub fn decide_changes(
        &mut self,
        context: &mut Context,
        step_duration: Option<Duration>,
        commands: &mut Vec<Command>,
    ) {
        let Context { ledger, now, .. } = *context;
        self.contact_times.retain(|_, time| now - *time <= ledger.get_config().membership.eviction_timeout);
        self.quarantine_deadlines.retain(|_, deadline| now < *deadline);
        let stragglers = step_duration.map(|duration| self.find_stragglers(ledger, now, duration)).unwrap_or_default();
        let stragglers = stragglers.into_iter().map(|member_id| (member_id, QuarantineCause::Straggler));
        for (member_id, cause) in stragglers.chain(self.find_broken_link_end(ledger, now)) {
            if self.quarantine_deadlines.insert(member_id, now + QUARANTINE_DURATION).is_none() {
                context.emit_event(Event::Quarantined { member: ledger.members[&member_id].public_key, cause });
            }
        }
        let reported = self.get_reports(now).flat_map(|(_, received)| &received.report.slow_members).copied().collect();
        for member_id in self.slow_members.record_reports(now, reported) {
            let member = ledger.members.get(&member_id).map(|member| member.public_key);
            let event = member.map(|member| Event::Quarantined { member, cause: QuarantineCause::Straggler });
            event.into_iter().for_each(|event| context.emit_event(event));
        }
        self.expire_learners(ledger, now, commands);
        for stage_index in 0..ledger.get_stage_count() {
            let received = self.reports.get(&stage_index);
            let age = now - received.map_or(self.start_time, |received| received.time.max(self.start_time));
            if age > REPORT_TIMEOUT + context.environment.timeout_margin {
                let available = ledger.get_available_replicas(stage_index);
                commands.extend(available.map(|member_id| set_availability(ledger, member_id, false)));
            } else if let Some(received) = received.filter(|received| now - received.time < REPORT_PRECEDENCE) {
                self.decide_stage(ledger, now, stage_index, &received.report, commands);
            }
        }
    }

    /// Ends the access of learners that have been silent for the eviction timeout, so that the draw replaces them.
    fn expire_learners(&mut self, ledger: &Ledger, now: Instant, commands: &mut Vec<Command>) {
        if now - self.learner_check_time < REPORT_PRECEDENCE {
            return;
        }
        self.learner_check_time = now;
        let is_silent = |id: &MemberId| {
            !ledger.is_replica(*id) && self.contact_times.get(id).is_none_or(|time| now - *time > REPORT_PRECEDENCE)
        };
        let learners = ledger.members.keys().copied().filter(|id| ledger.admission.is_active(*id) && is_silent(id));
        self.learner_silence_times =
            learners.map(|id| (id, self.learner_silence_times.get(&id).copied().unwrap_or(now))).collect();
        let timeout = ledger.get_config().membership.eviction_timeout;
        let expired = self.learner_silence_times.iter().filter(|(_, time)| now - self.start_time.max(**time) > timeout);
        commands.extend(expired.map(|(member_id, _)| AdmissionCommand::ExpireLearner(*member_id).into()));
    }

    fn decide_stage(
        &self,
        ledger: &Ledger,
        now: Instant,
        stage_index: usize,
        report: &StageReport,
        commands: &mut Vec<Command>,
    ) {
        // A report says nothing about a process that registered after the lead wrote it.
        let is_described = |member_id: MemberId| {
            ledger.members.get(&member_id).is_some_and(|member| member.incarnation_index <= report.ledger_index)
        };
        let members: Vec<_> = report.members.iter().filter(|member| is_described(member.member_id)).collect();
        let mut replicas = &ledger.replicas[stage_index];
        let changed_replicas = self.choose_replicas(ledger, now, stage_index, report, &members);
        let changed_replicas = changed_replicas.filter(|(replicas, _)| !ledger.awaits_voter_signatures(replicas));
        if let Some((new_replicas, holders)) = &changed_replicas {
            replicas = new_replicas;
            commands.push(Command::SetReplicas {
                stage_index,
                replicas: replicas.clone(),
                position: ledger.get_saved_position(),
                holders: holders.clone(),
                ledger_index: ledger.index,
            });
        }
        let silent = report.silent_members.iter().filter(|id| is_described(**id)).map(|member_id| (*member_id, false));
        let heard = members.iter().map(|MemberSummary { member_id, health, .. }| {
            let is_quarantined = self.quarantine_deadlines.contains_key(member_id);
            (*member_id, health.is_current && !health.is_leaving && !health.has_storage_failed && !is_quarantined)
        });
        let working = heard.clone().filter(|(id, is_working)| *is_working && replicas.contains(id)).map(|(id, _)| id);
        let excluded = self.choose_excluded_members(ledger, now, stage_index, working.collect());
        for (member_id, is_working) in silent.chain(heard) {
            let is_available = is_working && !excluded.contains(&member_id);
            if replicas.contains(&member_id) && ledger.is_available(member_id) != is_available {
                commands.push(set_availability(ledger, member_id, is_available));
            }
        }
    }

    /// Returns as many of the slow members among `working` as leave the stage a quorum.
    fn choose_excluded_members(
        &self,
        ledger: &Ledger,
        now: Instant,
        stage_index: usize,
        working: Vec<MemberId>,
    ) -> Vec<MemberId> {
        let suspects = working.iter().copied().filter(|id| self.slow_members.is_suspected(*id, now));
        let mut excluded: Vec<_> =
            suspects.filter(|id| self.slow_members.is_quarantined(*id, now) || !ledger.is_available(*id)).collect();
        if excluded.is_empty() {
            return excluded;
        }
        excluded.sort_by_key(|member_id| ledger.is_available(*member_id));
        let (mut remaining_count, quorum_size) =
            (ledger.count_quorum_members(&working), ledger.get_quorum_size(stage_index));
        excluded.retain(|member_id| {
            let vote_count = usize::from(ledger.is_quorum_member(*member_id));
            let is_spare = remaining_count >= quorum_size + vote_count;
            remaining_count -= if is_spare { vote_count } else { 0 };
            is_spare
        });
        excluded
    }

    /// A new replica set with its holders of the saved version: learners that caught up join, absent replicas leave.
    fn choose_replicas(
        &self,
        ledger: &Ledger,
        now: Instant,
        stage_index: usize,
        report: &StageReport,
        members: &[&MemberSummary],
    ) -> Option<(BTreeSet<MemberId>, BTreeSet<MemberId>)> {
        let current = &ledger.replicas[stage_index];
        let is_same_position = report.saved_position == ledger.get_saved_position();
        let reported_holders = members.iter().filter(|member| is_same_position && member.holds_saved_version);
        let mut holders: BTreeSet<_> = reported_holders.map(|member| member.member_id).collect();
        holders.extend(ledger.saved.iter().flat_map(|saved| &saved.stages[stage_index].holders));
        let has_majority = |replicas: &BTreeSet<_>| contains_majority(ledger, &holders, replicas);

        // A learner fetches each update after its save, so with short steps it is never reported as a holder in time.
        // It is promoted once it keeps up, as long as the holders remain a majority.
        let followers = members.iter().filter(|member| member.health.is_current && !member.health.is_leaving);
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

        let can_expire = now - self.start_time > ledger.get_config().membership.eviction_timeout;
        let is_leaving =
            |id: &MemberId| members.iter().any(|member| member.member_id == *id && member.health.is_leaving);
        let stays = |id: &MemberId| {
            !is_leaving(id) && ledger.admission.is_active(*id) && (!can_expire || self.contact_times.contains_key(id))
        };
        let retain_replicas = |is_retained: &dyn Fn(&MemberId) -> bool| {
            add_trailing(extended.iter().copied().filter(is_retained).collect())
        };

        // The ledger's holders may have crashed, so only those that send heartbeats can replace a leaving member.
        let working = members.iter().filter(|member| !member.health.is_leaving && !member.health.has_storage_failed);
        let successors: BTreeSet<_> =
            working.map(|member| member.member_id).filter(|id| holders.contains(id)).collect();
        // A smaller set could not save either, and would only forget who holds the stage.
        let min_size = if stage_index == 0 { MINIMUM_VOTER_COUNT } else { 2 };
        let reduced = Some(retain_replicas(&stays)).filter(|reduced| {
            ledger.count_votes(reduced, reduced).0 >= min_size && contains_majority(ledger, &successors, reduced)
        });
        let is_admissible = |replicas: &BTreeSet<_>| ledger.check_replica_admission(stage_index, replicas).is_ok();
        let replicas = reduced
            .into_iter()
            .chain(std::iter::once_with(|| retain_replicas(&|id| stays(id) || ledger.is_quorum_member(*id))))
            .filter(is_admissible)
            .find(has_majority)?;

        // A leaver that must stay in the set exits once the ledger names a quorum of other holders.
        let has_unrecorded_successor = ledger
            .saved
            .as_ref()
            .is_some_and(|saved| !(&successors & current).is_subset(&saved.stages[stage_index].holders));
        (replicas != *current || (has_unrecorded_successor && current.iter().any(is_leaving)))
            .then_some((replicas, holders))
    }

    /// Returns the replicas that are a whole step behind on their jobs while their peers are not.
    fn find_stragglers(&self, ledger: &Ledger, now: Instant, step_duration: Duration) -> Vec<MemberId> {
        let limit = step_duration.max(MIN_STRAGGLER_DELAY).as_millis();
        let stragglers = self.get_reports(now).filter_map(|(_, received)| {
            let members = received.report.members.iter().filter(|member| ledger.is_available(member.member_id));
            let delays =
                members.map(|member| (u128::from(member.performance.job_delay_milliseconds), member.member_id));
            let (delay, member_id) = delays.clone().max().filter(|(delay, _)| *delay > limit)?;
            let prompt_count = delays.clone().filter(|(other, _)| 4 * other < delay).count();
            (2 * prompt_count >= delays.count()).then_some(member_id)
        });
        stragglers.collect()
    }

    /// Chooses one end of a broken link to take out of the plan, since both ends look healthy to their leads.
    fn find_broken_link_end(&self, ledger: &Ledger, now: Instant) -> Option<(MemberId, QuarantineCause)> {
        if self.get_reports(now).all(|(_, received)| received.report.broken_links.is_empty()) {
            return None;
        }
        // A peer that reaches no lead has crashed, so its links are not the cause.
        let heard = self.get_reports(now).flat_map(|(_, received)| &received.report.members);
        let heard: BTreeSet<_> = heard.map(|member| member.member_id).collect();
        let is_working = |id: &MemberId| {
            heard.contains(id) && ledger.is_available(*id) && !self.quarantine_deadlines.contains_key(id)
        };
        let links = self.get_reports(now).flat_map(|(_, received)| &received.report.broken_links);
        // For each member, the broken links that it reports, and those that are reported to it.
        let mut counts = BTreeMap::<MemberId, (usize, usize)>::new();
        for (reporter, peer) in links.filter(|(reporter, peer)| is_working(reporter) && is_working(peer)) {
            counts.entry(*reporter).or_default().0 += 1;
            counts.entry(*peer).or_default().1 += 1;
        }
        let has_substitute = |member_id: &MemberId| {
            let available = ledger.get_available_replicas(ledger.members[member_id].stage_index);
            available.filter(is_working).count() > 1
        };
        let candidates = counts.into_iter().filter(|(member_id, _)| has_substitute(member_id));
        // Open members go first, so that no number of them can take a vetted replica out of the plan.
        let (member_id, (outgoing_count, incoming_count)) =
            candidates.max_by_key(|(member_id, counts)| (!ledger.is_quorum_member(*member_id), counts.0 + counts.1))?;
        let is_reporter = outgoing_count > incoming_count;
        Some((
            member_id,
            if is_reporter { QuarantineCause::UnreachablePeers } else { QuarantineCause::UnreachableMember },
        ))
    }
}

/// Whether `member_ids` contains a majority of the quorum members in `replicas`.
fn contains_majority(ledger: &Ledger, member_ids: &BTreeSet<MemberId>, replicas: &BTreeSet<MemberId>) -> bool {
    let (vote_count, majority_size) = ledger.count_votes(member_ids, replicas);
    vote_count >= majority_size
}

fn set_availability(ledger: &Ledger, member_id: MemberId, is_available: bool) -> Command {
    Command::SetAvailability { member_id, incarnation: ledger.members[&member_id].incarnation, is_available }
}
