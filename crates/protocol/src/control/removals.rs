//! Withholds a removal or a revocation while it would take the ledger's majority, or the last copies of the saved version or
//! a checkpoint. A revocation also waits for another source of each dataset. Its target exits at the entry.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::handover::{describe_copy_shortage, describe_dataset_shortage};
use super::membership::{Membership, ReceivedReport};
use super::voter_survey::VoterSurvey;
use crate::context::Context;
use crate::io::SettledVoters;
use crate::ledger::admission::{AdmissionCommand, FounderAction, MINIMUM_VOTER_COUNT, Proposal};
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, Ledger, MemberId};

/// Submitters repeat the proposals beyond this count.
const MAX_REMOVAL_COUNT: usize = 256;
/// A removal that keeps a majority waits at most this long for its target's eviction, which the target could obstruct.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the members that `proposal` removes.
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
        .filter(|id| ledger.get_member_stage(*id).is_some() && !ledger.admission.is_removed(*id))
        .collect()
}

/// Says why the removal of `targets` is withheld, if the ledger shows it.
pub(crate) fn describe_removal_wait(ledger: &Ledger, targets: &BTreeSet<MemberId>) -> Option<String> {
    describe_majority_wait(ledger, targets).or_else(|| {
        let key = ledger.members[targets.iter().find(|id| ledger.admission.is_active(**id))?].public_key;
        if let Some(shortage) = describe_copy_shortage(ledger, targets, &BTreeSet::new(), &BTreeSet::new()) {
            return Some(format!("the removal of member {key} waits, because without it {shortage}"));
        }
        let shortage = describe_dataset_shortage(ledger, targets, &BTreeSet::new())?;
        Some(format!("only the founders can remove member {key} now, because without it {shortage}"))
    })
}

fn describe_majority_wait(ledger: &Ledger, targets: &BTreeSet<MemberId>) -> Option<String> {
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
    /// Since when the removal would keep a majority.
    majority_time: Option<Instant>,
    /// Whether the stage still needs a copy that one of `targets` holds.
    awaits_copies: bool,
}

impl Removal {
    fn get_stage_index(&self, ledger: &Ledger) -> Option<usize> {
        ledger.get_member_stage(*self.targets.first()?)
    }

    fn into_command(self) -> Command {
        AdmissionCommand::Execute { proposal: self.proposal, unix_time: self.unix_time }.into()
    }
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

    /// Keeps `command` if it removes a member, and returns whether it does.
    pub fn withhold_command(&mut self, ledger: &Ledger, command: &Command) -> bool {
        let Command::Admission(AdmissionCommand::Execute { proposal, unix_time }) = command else {
            return false;
        };
        let targets = list_removal_targets(ledger, proposal);
        if targets.is_empty() || proposal.verify_signatures(&ledger.genesis).is_err() {
            return false;
        }
        let is_new = self.removals.iter().all(|removal| removal.proposal.terms != proposal.terms);
        if is_new && self.removals.len() < MAX_REMOVAL_COUNT {
            self.removals.push(Removal {
                proposal: proposal.clone(),
                unix_time: *unix_time,
                targets,
                majority_time: None,
                awaits_copies: false,
            });
        }
        true
    }

    /// An operator may have added a machine since the submission.
    pub fn handle_ledger_change(&mut self, context: &Context) {
        let unix_time = context.environment.get_unix_time().as_secs();
        self.removals.retain_mut(|Removal { proposal, targets, .. }| {
            *targets = list_removal_targets(context.ledger, proposal);
            unix_time <= proposal.terms.expires_at && !context.ledger.has_executed_proposal(proposal)
        });
    }

    /// Sets `awaits_copies`. The targets of the earlier removals that do not wait count as leavers.
    fn check_copies(&mut self, Context { ledger, now, .. }: &Context, membership: &Membership) {
        let (mut leavers, mut reported_holders) = (BTreeSet::new(), BTreeSet::new());
        for (_, ReceivedReport { report, .. }) in membership.get_reports(*now) {
            let is_same_position = report.saved_position == ledger.get_saved_position();
            for member in &report.members {
                leavers.extend(member.health.is_leaving.then_some(member.member_id));
                reported_holders.extend((is_same_position && member.holds_saved_version).then_some(member.member_id));
            }
        }
        for removal in &mut self.removals {
            let Removal { proposal, targets, awaits_copies, .. } = removal;
            // The founders can supply a dataset again, so their removals do not wait for a copy that may fit no disk.
            let is_revocation = matches!(proposal.terms.action, FounderAction::RevokeMachine { .. });
            // The machine may be lost or stolen, so its copies are given up after the eviction timeout.
            *awaits_copies = targets.iter().any(|id| !membership.has_contact_expired(ledger, *now, *id))
                && (describe_copy_shortage(ledger, targets, &leavers, &reported_holders).is_some()
                    || (is_revocation && describe_dataset_shortage(ledger, targets, &leavers).is_some()));
            leavers.extend(targets.iter().filter(|_| !*awaits_copies));
        }
    }

    /// Returns one removal that may follow the commands of `entry`, and lets the targets of the others leave.
    pub fn take_safe_removal(
        &mut self,
        context: &mut Context,
        membership: &mut Membership,
        entry: &[Submission],
    ) -> Option<Command> {
        if self.removals.is_empty() {
            membership.removal_targets.clear();
            return None;
        }
        let Context { ledger, now, .. } = *context;
        self.check_copies(context, membership);
        let ready = self.removals.iter().filter(|removal| !removal.awaits_copies);
        let ready_targets = BTreeSet::from_iter(ready.flat_map(|removal| &removal.targets).copied());
        membership.removal_targets.retain(|id| ready_targets.contains(id));
        let needs_no_votes = |removal: &Removal| !removal.awaits_copies && removal.get_stage_index(ledger) != Some(0);
        if let Some(index) = self.removals.iter().position(needs_no_votes) {
            return Some(self.removals.remove(index).into_command());
        }
        self.voter_survey.send_due_request(context);
        let settled = self.voter_survey.get_result(now)?;
        let (_, received) = membership.get_reports(now).find(|(stage_index, _)| *stage_index == 0)?;
        let members = received.report.members.iter();
        let members = members.filter(|member| !member.health.is_leaving && !member.health.has_storage_failed);
        let successors =
            members.clone().filter(|member| member.health.is_current || ledger.is_replica(member.member_id));
        let successors = BTreeSet::from_iter(successors.map(|member| member.member_id));
        let running: BTreeSet<_> =
            members.map(|member| member.member_id).filter(|id| !ledger.admission.is_removed(*id)).collect();
        let timeout = HANDOVER_TIMEOUT + context.environment.timeout_margin;
        let index = self.removals.iter_mut().position(|Removal { targets, majority_time, awaits_copies, .. }| {
            let spare_count = count_spare_votes(ledger, settled, entry, &running, targets);
            let Some(spare_count) = spare_count.filter(|_| !*awaits_copies) else { return false };
            let staying = &(&successors & &running) - targets;
            // Without a spare vote, one crash before the voters have changed would stop a stage that can tolerate it.
            let awaits_handover = (spare_count == 0 || has_evicted_witness(ledger, targets))
                && ledger.count_votes(&staying, &staying).0 >= MINIMUM_VOTER_COUNT;
            !awaits_handover || now - *majority_time.get_or_insert(now) >= timeout
        });
        let removal = index.map(|index| self.removals.remove(index));
        // A report lists a crashed voter until its timeout, and an eviction would count that voter as a successor.
        let silent_voters = settled.voters.difference(&settled.responders);
        if !silent_voters.filter_map(|key| ledger.find_member_id(key)).any(|id| running.contains(&id)) {
            membership.removal_targets = &ready_targets - removal.as_ref().map_or(&BTreeSet::new(), |it| &it.targets);
        }
        removal.map(Removal::into_command)
    }
}

/// Whether one of `targets` belongs to a replaced set of stage 0 that has yet to confirm its replacement.
fn has_evicted_witness(ledger: &Ledger, targets: &BTreeSet<MemberId>) -> bool {
    let sets = ledger.get_witness_sets();
    targets.iter().any(|id| !ledger.is_replica(*id) && sets.list_members(0).contains(id))
}

/// Returns by how many votes the `running` members other than `targets` exceed a majority of the voters in consensus, in
/// the ledger, and in the replica set that `entry` proposes. Returns `None` if they lack one of these majorities.
fn count_spare_votes(
    ledger: &Ledger,
    settled: &SettledVoters,
    entry: &[Submission],
    running: &BTreeSet<MemberId>,
    targets: &BTreeSet<MemberId>,
) -> Option<usize> {
    if !targets.iter().any(|id| ledger.is_replica(*id) || settled.contains_member(ledger, *id)) {
        return Some(usize::MAX);
    }
    let remaining = running - targets;
    let proposed_sets = entry.iter().filter_map(|submission| match &submission.command {
        Command::SetReplicas { stage_index: 0, replicas, .. } => Some(replicas),
        _ => None,
    });
    let vote_counts =
        proposed_sets.chain([&ledger.replicas[0]]).map(|replicas| ledger.count_votes(&remaining, replicas));
    let vote_counts = vote_counts.chain([settled.count_remaining_votes(ledger, |id| remaining.contains(&id))]);
    vote_counts.map(|(vote_count, majority_size)| vote_count.checked_sub(majority_size)).min().flatten()
}
