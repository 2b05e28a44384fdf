//! Withholds a removal or a revocation while the run needs its target, which exits at the entry.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::absences::ContactLevel;
use super::departure_rule::{DepartureCheck, DepartureKind, list_successors};
use super::membership::Membership;
use crate::context::{Context, SurveyStart};
use crate::held_copies::HeldCopies;
use crate::ledger::admission::{AdmissionCommand, FounderAction, Proposal};
use crate::ledger::checkpoints::Checkpoint;
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, Ledger, MemberId};

/// Submitters repeat the proposals beyond this count.
const MAX_REMOVAL_COUNT: usize = 256;
/// A check reads every report for each removal, so it is not repeated on every input.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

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

/// Returns the copies that `targets` may hold. `lacks_saved_version` says that a member is known not to have it.
fn list_target_copies<'a>(
    ledger: &'a Ledger,
    targets: &BTreeSet<MemberId>,
    lacks_saved_version: impl Fn(MemberId) -> bool,
) -> HeldCopies<'a> {
    let is_held = |checkpoint: &&Checkpoint| {
        let mut stages = targets.iter().map(|id| (id, ledger.members[id].stage_index));
        stages.any(|(id, stage_index)| ledger.get_checkpoint_holders(checkpoint, stage_index).any(|it| it == id))
    };
    HeldCopies {
        may_hold_saved_version: targets.iter().any(|id| ledger.is_quorum_member(*id) && !lacks_saved_version(*id)),
        checkpoints: ledger.checkpoints.retained.iter().filter(is_held).collect(),
        datasets: BTreeSet::new(),
    }
}

/// Says why the removal of `targets` is withheld, if the ledger shows it.
pub(crate) fn describe_removal_wait(ledger: &Ledger, targets: &BTreeSet<MemberId>) -> Option<String> {
    let key = ledger.members[targets.iter().find(|id| ledger.admission.is_active(**id))?].public_key;
    let shortage = describe_recorded_shortage(ledger, targets, &|_| false)?;
    Some(format!("the removal of member {key} waits, because without it {shortage}"))
}

/// Says what the run would lack without `targets`, as far as `ledger` shows. See [`DepartureCheck::is_lost`].
pub(crate) fn describe_recorded_shortage(
    ledger: &Ledger,
    targets: &BTreeSet<MemberId>,
    is_lost: &dyn Fn(MemberId) -> bool,
) -> Option<String> {
    describe_shortage(ledger, targets, &|member_id| ledger.is_live(member_id), is_lost)
}

/// Like [`describe_recorded_shortage`], for a validator. It counts the peers that vote, whatever a coordinator has recorded.
pub(super) fn describe_observed_shortage(context: &Context, targets: &BTreeSet<MemberId>) -> Option<String> {
    let Context { ledger, now, member_id: own_id, .. } = *context;
    let is_signer = |id| match ledger.is_validator(id) {
        true => id == own_id || context.environment.vote_monitor.protects_member(ledger, id, now),
        false => ledger.is_live(id),
    };
    describe_shortage(ledger, targets, &is_signer, &|_| false)
}

fn describe_shortage(
    ledger: &Ledger,
    targets: &BTreeSet<MemberId>,
    is_signer: &dyn Fn(MemberId) -> bool,
    is_lost: &dyn Fn(MemberId) -> bool,
) -> Option<String> {
    let is_live = |member_id| ledger.is_live(member_id);
    // The ledger records only a quorum of the holders.
    let reported_holders = &ledger.replicas.iter().flatten().copied().filter(|id| is_live(*id)).collect();
    let check = DepartureCheck {
        ledger,
        kind: DepartureKind::Removal { reported_holders },
        member_ids: targets,
        copies: list_target_copies(ledger, targets, |_| false),
        is_source: &is_live,
        has_intact_copy: &|_, _| true,
        is_signer,
        is_lost,
    };
    check.describe_shortage()
}

struct Removal {
    proposal: Box<Proposal>,
    unix_time: u64,
    targets: BTreeSet<MemberId>,
    survey_start: SurveyStart,
}

impl Removal {
    /// Whether the run can do without the targets, as the reports and the survey show.
    fn is_permitted(&self, context: &Context, membership: &Membership) -> bool {
        let (Context { ledger, now, .. }, targets, start) = (context, &self.targets, self.survey_start);
        let reports = membership.get_reports(*now).map(|(_, received)| &received.report);
        let reports = reports.filter(|report| report.saved_position == ledger.get_saved_position());
        let members = Vec::from_iter(reports.flat_map(|report| &report.members));
        let reported_holders = &members.iter().filter(|it| it.holds_saved_version).map(|it| it.member_id).collect();
        // A member that is silent, restarts or reads its disk may hold the saved version without reporting it.
        let lacks_saved_version = |id| {
            !ledger.is_recorded_holder(ledger.members[&id].stage_index, id)
                && members.iter().any(|it| {
                    it.member_id == id
                        && !(it.holds_saved_version || it.health.is_restoring || it.health.follows_saved_version())
                })
        };
        let check = DepartureCheck {
            ledger,
            kind: DepartureKind::Removal { reported_holders },
            member_ids: targets,
            copies: list_target_copies(ledger, targets, lacks_saved_version),
            is_source: &|id| context.find_presence(start, id).is_some_and(|it| it.is_source()),
            has_intact_copy: &|id, copy| context.has_intact_copy(start, id, copy),
            is_signer: &|id| context.find_voting_presence(start, id).is_some_and(|it| !it.is_leaving),
            is_lost: &|id| {
                ledger.admission.is_removed(id)
                    || (membership.has_contact_expired(ledger, *now, id, ContactLevel::WorkingDisk)
                        && context.find_presence(start, id).is_none())
            },
        };
        // The machines may be lost or stolen, so the run gives up their copies and signatures after the eviction timeout.
        match targets.iter().all(|id| membership.has_contact_expired(ledger, *now, *id, ContactLevel::Heartbeat)) {
            true => check.describe_quorum_shortage().is_none(),
            false => check.describe_shortage().is_none(),
        }
    }

    fn into_command(self) -> Command {
        AdmissionCommand::Execute { proposal: self.proposal, unix_time: self.unix_time }.into()
    }
}

#[derive(Default)]
pub(super) struct PendingRemovals {
    removals: Vec<Removal>,
    /// When the last check has permitted none of them.
    refusal_time: Option<Instant>,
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
                survey_start: SurveyStart::new(ledger, now),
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

    /// Returns one removal that may follow the commands of `entry`.
    pub fn take_safe_removal(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        entry: &[Submission],
    ) -> Option<Command> {
        let Context { ledger, now, .. } = *context;
        // The rule reads the replica sets that the ledger has before this entry.
        let changes_replicas =
            entry.iter().any(|it| matches!(it.command, Command::SetReplicas { .. } | Command::ShrinkStage(_)));
        let is_checked = self.refusal_time.is_some_and(|time| now - time < CHECK_INTERVAL);
        if self.removals.is_empty() || changes_replicas || is_checked {
            return None;
        }
        let index = self.removals.iter().position(|removal| removal.is_permitted(context, membership));
        self.refusal_time = index.is_none().then_some(now);
        for Removal { targets, survey_start, .. } in self.removals.iter().rev().filter(|_| index.is_none()) {
            context.request_presence(*survey_start, list_successors(ledger, targets));
            let is_source = |id| context.may_be_source(*survey_start, id);
            let copies =
                list_target_copies(ledger, targets, |_| false).list_scarce_copies(ledger, targets, false, &is_source);
            context.request_copy_checks(*survey_start, copies);
        }
        Some(self.removals.remove(index?).into_command())
    }
}
