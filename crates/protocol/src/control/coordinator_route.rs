//! Chooses the voters through which reports and proposals reach the coordinator.

use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::overdue_proposals::OverdueProposals;
use super::{StageGroup, draw_fallback_delay};
use crate::context::Context;
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::checkpoints::CheckpointCommand;
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, Ledger, MemberId};
use crate::message::{ControlMessage, FeedMessage, Message};

/// How many voters a lead without contact asks at a time.
const ALTERNATE_COUNT: usize = 2;
/// How long it asks the same ones, which covers a handshake and a relayed report.
const ALTERNATE_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this long, reports also go to the members of stage 0 that are not voters.
const VOTER_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// A member that has repeated its proposals for this long bypasses its lead, which may be dropping them.
const LEAD_RELAY_TIMEOUT: Duration = Duration::from_secs(4);
/// Exceeds the interval at which a member repeats a proposal.
const MAX_REPETITION_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the other voters in the order in which they campaign when `coordinator` fails, live ones first.
fn list_successors(ledger: &Ledger, coordinator: Option<MemberId>) -> Vec<MemberId> {
    let get_key = |member_id: MemberId| ledger.members.get(&member_id).map(|member| member.public_key);
    let coordinator_key = coordinator.and_then(get_key);
    let mut voters: Vec<_> = ledger.get_voter_ids().filter(|voter| Some(*voter) != coordinator).collect();
    voters.sort_by_cached_key(|voter| (!ledger.is_live(*voter), get_key(*voter) < coordinator_key, get_key(*voter)));
    voters
}

/// Returns the further recipients of the reports of a lead that has searched for `duration`. They name the coordinator
/// or relay to it. The first are its likely successors, which thereby have every stage's report when they are elected.
pub(super) fn choose_alternates(
    context: &mut Context,
    coordinator: Option<MemberId>,
    duration: Duration,
) -> Vec<MemberId> {
    let (ledger, margin) = (context.ledger, context.environment.timeout_margin);
    let voters = list_successors(ledger, coordinator);
    let first_index = ALTERNATE_COUNT * duration.div_duration_f64(ALTERNATE_TIMEOUT + margin) as usize;
    let indices = first_index..first_index + ALTERNATE_COUNT.min(voters.len());
    let mut alternates: Vec<_> = indices.map(|index| voters[index % voters.len()]).collect();
    // Every voter of an old ledger may be gone, and another member of stage 0 may have become one since.
    if duration > VOTER_SEARCH_TIMEOUT + margin {
        let learners =
            ledger.members.iter().filter(|(id, member)| member.stage_index == 0 && !ledger.is_consensus_member(**id));
        alternates.extend(learners.map(|(member_id, _)| *member_id).choose(&mut context.environment.rng));
        // The same holds for the replicas of this stage, whose successors have a newer ledger.
        let peers = ledger
            .members
            .iter()
            .filter(|(id, member)| member.stage_index == context.stage_index && !ledger.is_replica(**id));
        if let Some((peer, _)) = peers.choose(&mut context.environment.rng).filter(|_| ledger.saved.is_some()) {
            context.send(*peer, Message::Feed(FeedMessage::Request { index: ledger.index }));
        }
    }
    alternates
}

/// Whether most members of a run may propose `command` at the same time. Its author signs it, so a relay cannot forge it.
pub(crate) fn is_bulk_command(command: &Command) -> bool {
    matches!(
        command,
        Command::Admission(AdmissionCommand::RequestAccess(_))
            | Command::Checkpoint(CheckpointCommand::ReportFiles { .. })
            | Command::RequestEviction { .. }
    )
}

/// Sends bulk commands through the stage's lead, so that they do not connect every member to the coordinator.
#[derive(Default)]
pub(crate) struct ProposalRouter {
    /// When the present series of repeated bulk commands bypasses the lead, and the time of its last command.
    series_times: Option<(Instant, Instant)>,
    overdue_proposals: OverdueProposals,
}

impl ProposalRouter {
    pub fn route_proposals(&mut self, context: &mut Context, group: &StageGroup, submissions: Vec<Submission>) {
        let Some(announcement) = group.announcements.get_announcement().filter(|_| !submissions.is_empty()) else {
            return;
        };
        self.overdue_proposals.record_submissions(context, &submissions);
        let (now, margin) = (context.now, context.environment.timeout_margin);
        if submissions.iter().all(|submission| is_bulk_command(&submission.command)) {
            let series = self.series_times.filter(|(_, last_time)| now - *last_time < MAX_REPETITION_INTERVAL + margin);
            let bypass_time =
                series.map_or_else(|| now + LEAD_RELAY_TIMEOUT + draw_fallback_delay(context), |(time, _)| time);
            self.series_times = Some((bypass_time, now));
            if let Some(lead_id) = group.get_relaying_lead(context)
                && now < bypass_time + margin
            {
                return context.send(lead_id, Message::Control(ControlMessage::Proposals(submissions)));
            }
        }
        send_proposals(context, announcement.member_id, submissions);
    }
}

/// Passes a follower's bulk commands on to the coordinator.
pub(crate) fn relay_bulk_commands(
    context: &mut Context,
    group: &StageGroup,
    proposer: MemberId,
    mut submissions: Vec<Submission>,
) {
    submissions.retain(|submission| is_bulk_command(&submission.command));
    if let Some(announcement) = group.announcements.get_announcement().filter(|_| !submissions.is_empty()) {
        let message = ControlMessage::RelayedProposals { proposer, submissions, relay_ids: Vec::new() };
        context.send(announcement.member_id, Message::Control(message));
    }
}

/// Sends `submissions` to `coordinator`, and while that link is broken also to a random other voter, if possible to one
/// whose link is not.
fn send_proposals(context: &mut Context, coordinator: MemberId, submissions: Vec<Submission>) {
    let message = Message::Control(ControlMessage::Proposals(submissions));
    let is_broken = |member_id| context.get_link(member_id).is_some_and(|link| !link.unreachable_duration.is_zero());
    if is_broken(coordinator) {
        let (ledger, own_id) = (context.ledger, context.member_id);
        // The ledger can list the only reachable voter as unavailable.
        let get_rank = |relay: &MemberId| (is_broken(*relay), !ledger.is_live(*relay));
        let mut relays = Vec::from_iter(ledger.get_voter_ids().filter(|id| ![coordinator, own_id].contains(id)));
        let best_rank = relays.iter().map(get_rank).min();
        relays.retain(|relay| Some(get_rank(relay)) == best_rank);
        if let Some(relay) = relays.into_iter().choose(&mut context.environment.rng) {
            context.send(relay, message.clone());
        }
    }
    context.send(coordinator, message);
}
