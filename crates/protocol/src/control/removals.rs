//! Withholds a removal or a revocation while it would take the validators' quorum, or the last copies of the saved version or
//! a checkpoint. A revocation also waits for another source of each dataset. Its target exits at the entry.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::handover::{describe_copy_shortage, describe_dataset_shortage};
use super::membership::{Membership, ReceivedReport};
use crate::context::Context;
use crate::ledger::admission::{AdmissionCommand, FounderAction, Proposal};
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, Ledger, MemberId};

/// Submitters repeat the proposals beyond this count.
const MAX_REMOVAL_COUNT: usize = 256;
/// A validator's removal waits at most this long for the ratification of the previous change of the committee.
const RATIFICATION_TIMEOUT: Duration = Duration::from_secs(10);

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
    describe_quorum_wait(ledger, targets).or_else(|| {
        let key = ledger.members[targets.iter().find(|id| ledger.admission.is_active(**id))?].public_key;
        if let Some(shortage) = describe_copy_shortage(ledger, targets, &BTreeSet::new(), &BTreeSet::new()) {
            return Some(format!("the removal of member {key} waits, because without it {shortage}"));
        }
        let shortage = describe_dataset_shortage(ledger, targets, &BTreeSet::new())?;
        Some(format!("only the founders can remove member {key} now, because without it {shortage}"))
    })
}

fn describe_quorum_wait(ledger: &Ledger, targets: &BTreeSet<MemberId>) -> Option<String> {
    let validator = ledger.list_validators().find(|member_id| targets.contains(member_id))?;
    let (vote_count, quorum) = ledger.count_votes_after_removal(targets, |id| ledger.is_live(id));
    (vote_count < quorum).then(|| {
        format!(
            "the removal of validator {} waits, because the ledger would keep {vote_count} of the {quorum} reachable \
             validators that it needs",
            ledger.members[&validator].public_key
        )
    })
}

struct Removal {
    proposal: Box<Proposal>,
    unix_time: u64,
    targets: BTreeSet<MemberId>,
    submission_time: Instant,
    /// Since when the removal would keep a quorum.
    quorum_time: Option<Instant>,
    /// Whether the stage still needs a copy that one of `targets` holds.
    awaits_copies: bool,
}

impl Removal {
    fn into_command(self) -> Command {
        AdmissionCommand::Execute { proposal: self.proposal, unix_time: self.unix_time }.into()
    }
}

#[derive(Default)]
pub(super) struct PendingRemovals {
    removals: Vec<Removal>,
}

impl PendingRemovals {
    pub fn list_targets(&self) -> impl Iterator<Item = &BTreeSet<MemberId>> {
        self.removals.iter().map(|removal| &removal.targets)
    }

    /// Keeps `command` if it removes a member, and returns whether it does.
    pub fn withhold_command(&mut self, ledger: &Ledger, now: Instant, command: &Command) -> bool {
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
                submission_time: now,
                quorum_time: None,
                awaits_copies: false,
            });
        }
        true
    }

    /// An operator may have added a machine since the submission.
    pub fn handle_ledger_change(&mut self, context: &Context) {
        let unix_time = context.environment.get_ledger_time().as_secs();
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

    /// Returns one removal that may follow the commands of `entry`.
    pub fn take_safe_removal(
        &mut self,
        context: &Context,
        membership: &Membership,
        entry: &[Submission],
    ) -> Option<Command> {
        if self.removals.is_empty() {
            return None;
        }
        let Context { ledger, now, .. } = *context;
        self.check_copies(context, membership);
        let members = membership.get_reports(now).flat_map(|(_, received)| &received.report.members);
        let leavers = BTreeSet::from_iter(members.filter(|it| it.health.is_leaving).map(|it| it.member_id));
        let changes_replicas =
            entry.iter().any(|it| matches!(it.command, Command::SetReplicas { .. } | Command::ShrinkStage(_)));
        let timeout = RATIFICATION_TIMEOUT + context.environment.timeout_margin;
        let index = self.removals.iter_mut().position(
            |Removal { targets, submission_time, quorum_time, awaits_copies, .. }| {
                if *awaits_copies || !targets.iter().any(|id| ledger.is_validator(*id)) {
                    return !*awaits_copies;
                }
                // A report lists a crashed validator until its timeout.
                let has_voted = |id: MemberId| {
                    id == context.member_id
                        || context
                            .environment
                            .vote_monitor
                            .has_voted_since(&ledger.members[&id].public_key, *submission_time)
                };
                let (vote_count, quorum) =
                    ledger.count_votes_after_removal(targets, |id| !leavers.contains(&id) && has_voted(id));
                // A removed validator signs nothing, so several removals at once could stop all ratifications.
                !changes_replicas
                    && vote_count >= quorum
                    && (ledger.ratifications.get_pending_index().is_none()
                        || now - *quorum_time.get_or_insert(now) >= timeout)
            },
        )?;
        Some(self.removals.remove(index).into_command())
    }
}
