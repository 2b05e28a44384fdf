//! Withholds a removal or a revocation while it would take the ledger's majority. Its target exits at the entry.

use std::collections::BTreeSet;

use super::membership::Membership;
use super::voter_survey::VoterSurvey;
use crate::context::Context;
use crate::io::SettledVoters;
use crate::ledger::admission::{AdmissionCommand, FounderAction, Proposal};
use crate::ledger::{Command, Ledger, MemberId};

/// Submitters repeat the proposals beyond this count.
const MAX_REMOVAL_COUNT: usize = 256;

/// Returns the members of stage 0 that `proposal` removes.
pub(crate) fn list_removal_targets(ledger: &Ledger, proposal: &Proposal) -> BTreeSet<MemberId> {
    let targets = match proposal.terms.action {
        FounderAction::RemoveIdentity(key) => {
            Vec::from_iter(ledger.list_machines(key).chain(ledger.find_member_id(&key)))
        }
        FounderAction::RevokeMachine { operator, machine } => {
            let member_id = ledger.find_member_id(&machine).or_else(|| ledger.admission.find_invitee(machine));
            Vec::from_iter(member_id.filter(|member_id| ledger.get_operator(*member_id) == Some(operator)))
        }
        _ => Vec::new(),
    };
    targets
        .into_iter()
        .filter(|id| ledger.get_member_stage(*id) == Some(0) && !ledger.admission.is_removed(*id))
        .collect()
}

/// Says why the removal of `targets` is withheld, if the ledger shows it.
pub(crate) fn describe_removal_wait(ledger: &Ledger, targets: &BTreeSet<MemberId>) -> Option<String> {
    let voter = ledger.get_voter_ids().find(|voter| targets.contains(voter) && !ledger.admission.is_removed(*voter))?;
    let remaining = ledger.get_voter_ids().filter(|id| !targets.contains(id) && ledger.is_live(*id)).collect();
    let (vote_count, majority_size) = ledger.count_votes(&remaining, &ledger.replicas[0]);
    (vote_count < majority_size).then(|| {
        format!(
            "the removal of voter {} waits, because the ledger would keep {vote_count} of the {majority_size} \
             reachable voters that it needs; stage 0 needs another vetted machine",
            ledger.members[&voter].public_key
        )
    })
}

struct Removal {
    proposal: Box<Proposal>,
    unix_time: u64,
    targets: BTreeSet<MemberId>,
}

#[derive(Default)]
pub(super) struct PendingRemovals {
    removals: Vec<Removal>,
    pub voter_survey: VoterSurvey,
}

impl PendingRemovals {
    pub fn list_targets(&self) -> impl Iterator<Item = &BTreeSet<MemberId>> {
        self.removals.iter().map(|removal| &removal.targets)
    }

    /// Keeps `command` if it removes a member of stage 0, and returns it otherwise.
    pub fn withhold_command(&mut self, ledger: &Ledger, command: Command) -> Option<Command> {
        let Command::Admission(AdmissionCommand::Execute { proposal, unix_time }) = &command else {
            return Some(command);
        };
        let targets = list_removal_targets(ledger, proposal);
        if targets.is_empty() || proposal.verify_signatures(&ledger.genesis).is_err() {
            return Some(command);
        }
        let is_new = self.removals.iter().all(|removal| removal.proposal.terms != proposal.terms);
        if is_new && self.removals.len() < MAX_REMOVAL_COUNT {
            self.removals.push(Removal { proposal: proposal.clone(), unix_time: *unix_time, targets });
        }
        None
    }

    /// An operator may have added a machine since the submission.
    pub fn handle_ledger_change(&mut self, context: &Context) {
        let unix_time = context.environment.get_unix_time().as_secs();
        self.removals.retain_mut(|Removal { proposal, targets, .. }| {
            *targets = list_removal_targets(context.ledger, proposal);
            unix_time <= proposal.terms.expires_at && !context.ledger.has_executed_proposal(proposal)
        });
    }

    /// Returns one removal that may follow the commands of `entry`, and lets the targets of the others leave.
    pub fn take_safe_removal(
        &mut self,
        context: &mut Context,
        membership: &mut Membership,
        entry: &[Command],
    ) -> Option<Command> {
        if self.removals.is_empty() {
            membership.removal_targets.clear();
            return None;
        }
        let Context { ledger, now, .. } = *context;
        self.voter_survey.send_due_request(context);
        let settled = self.voter_survey.get_result(now)?;
        let (_, received) = membership.get_reports(now).find(|(stage_index, _)| *stage_index == 0)?;
        let members = received.report.members.iter();
        let members = members.filter(|member| !member.health.is_leaving && !member.health.has_storage_failed);
        let running = members.map(|member| member.member_id).filter(|id| !ledger.admission.is_removed(*id)).collect();
        let index = self.removals.iter().position(|it| keeps_majority(ledger, settled, entry, &running, &it.targets));
        let removal = index.map(|index| self.removals.remove(index));
        // A report lists a crashed voter until its timeout, and an eviction would count that voter as a successor.
        let silent_voters = settled.voters.difference(&settled.responders);
        if !silent_voters.filter_map(|key| ledger.find_member_id(key)).any(|id| running.contains(&id)) {
            membership.removal_targets = self.list_targets().flatten().copied().collect();
        }
        removal.map(|Removal { proposal, unix_time, .. }| AdmissionCommand::Execute { proposal, unix_time }.into())
    }
}

/// Whether the `running` members other than `targets` are a majority of the voters in consensus, in the ledger, and in
/// the replica set that `entry` proposes.
fn keeps_majority(
    ledger: &Ledger,
    settled: &SettledVoters,
    entry: &[Command],
    running: &BTreeSet<MemberId>,
    targets: &BTreeSet<MemberId>,
) -> bool {
    let remaining = running - targets;
    let proposed_sets = entry.iter().filter_map(|command| match command {
        Command::SetReplicas { stage_index: 0, replicas, .. } => Some(replicas),
        _ => None,
    });
    let vote_counts =
        proposed_sets.chain([&ledger.replicas[0]]).map(|replicas| ledger.count_votes(&remaining, replicas));
    let mut vote_counts = vote_counts.chain([settled.count_remaining_votes(ledger, |id| remaining.contains(&id))]);
    !targets.iter().any(|id| ledger.is_replica(*id) || settled.contains_member(ledger, *id))
        || vote_counts.all(|(vote_count, majority_size)| vote_count >= majority_size)
}
