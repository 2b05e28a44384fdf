//! Decides whether a departure, a removal or a rollback may complete without endangering the saved version, a checkpoint or a dataset.

use std::collections::BTreeSet;
use std::time::Instant;

use super::membership::Membership;
use crate::held_copies::{
    HeldCopies, count_checkpoint_holders, describe_sourceless_dataset, get_required_holder_count,
};
use crate::ledger::checkpoints::{Checkpoint, CheckpointCommand};
use crate::ledger::{Command, Ledger, MemberId};

/// Says why the stage of `member_id` may still need one of its `copies`, or returns `None` if enough other reachable
/// members hold them. `is_ledger_current` is false while the node has no contact with the coordinator.
pub(crate) fn describe_handover_wait(
    ledger: &Ledger,
    member_id: MemberId,
    copies: &HeldCopies,
    is_ledger_current: bool,
) -> Option<String> {
    let (saved, stage_index) = (ledger.saved.as_ref()?, ledger.get_member_stage(member_id)?);
    let (step, is_vetted) = (saved.position.step, ledger.is_quorum_member(member_id));
    let is_holder = ledger.is_quorum_replica(member_id) || (is_vetted && copies.may_hold_saved_version);
    if is_vetted && !is_ledger_current && (is_holder || !copies.checkpoints.is_empty()) {
        return Some(format!("no coordinator confirms that other replicas hold step {step} of stage {stage_index}"));
    }
    let holders = saved.stages[stage_index].holders.iter().filter(|id| **id != member_id && ledger.is_live(**id));
    let (holder_count, required_count) = (ledger.count_quorum_members(holders), ledger.get_quorum_size(stage_index));
    let shortage = describe_shortage(format!("step {step}"), stage_index, holder_count, required_count);
    let shortage = shortage.filter(|_| is_holder).or_else(|| {
        copies.checkpoints.iter().find_map(|checkpoint| {
            describe_checkpoint_shortage(ledger, checkpoint, stage_index, |id| id != member_id, usize::MAX)
        })
    });
    let shortage = shortage.or_else(|| describe_dataset_shortage(ledger, &[member_id].into(), &BTreeSet::new()));
    shortage.map(|shortage| format!("without this node, {shortage}"))
}

/// Says which dataset would lack a source without `targets` and `leavers`, if one of `targets` may hold it.
pub(super) fn describe_dataset_shortage(
    ledger: &Ledger,
    targets: &BTreeSet<MemberId>,
    leavers: &BTreeSet<MemberId>,
) -> Option<String> {
    let digests = ledger.list_sourceless_datasets(|id| !targets.contains(&id) && !leavers.contains(&id));
    let digest = digests.into_iter().find(|digest| targets.iter().any(|id| ledger.may_hold_dataset(*id, *digest)))?;
    Some(describe_sourceless_dataset(digest))
}

/// Says which copy the stage would lack without `targets` and `leavers`, if one of `targets` holds it. `reported_holders`
/// hold the saved version, whether or not the ledger records that.
pub(super) fn describe_copy_shortage(
    ledger: &Ledger,
    targets: &BTreeSet<MemberId>,
    leavers: &BTreeSet<MemberId>,
    reported_holders: &BTreeSet<MemberId>,
) -> Option<String> {
    let (saved, stage_index) = (ledger.saved.as_ref()?, ledger.get_member_stage(*targets.first()?)?);
    let remains = |id: MemberId| !targets.contains(&id) && !leavers.contains(&id);
    let holders = saved.stages[stage_index].holders.union(reported_holders).copied();
    let mut holders = holders.filter(|id| ledger.is_active_quorum_member(*id));
    if holders.clone().any(|id| targets.contains(&id)) && !holders.any(|id| remains(id) && ledger.is_live(id)) {
        return describe_shortage(format!("step {}", saved.position.step), stage_index, 0, 1);
    }
    // Only available replicas download a checkpoint, so a removal does not wait for more copies than they can make.
    let recipients =
        ledger.get_available_replicas(stage_index).filter(|id| remains(*id) && ledger.is_quorum_member(*id));
    let max_required_count = BTreeSet::from_iter(recipients.map(|id| ledger.get_operator(id))).len().max(1);
    let is_held = |checkpoint: &&Checkpoint| {
        ledger.get_checkpoint_holders(checkpoint, stage_index).any(|id| targets.contains(id))
    };
    let mut checkpoints = ledger.checkpoints.retained.iter().filter(is_held);
    checkpoints.find_map(|checkpoint| {
        describe_checkpoint_shortage(ledger, checkpoint, stage_index, remains, max_required_count)
    })
}

fn describe_checkpoint_shortage(
    ledger: &Ledger,
    checkpoint: &Checkpoint,
    stage_index: usize,
    remains: impl Fn(MemberId) -> bool,
    max_required_count: usize,
) -> Option<String> {
    let holder_count = count_checkpoint_holders(ledger, checkpoint, stage_index, remains);
    let subject = format!("the checkpoint of step {}", checkpoint.saved.position.step);
    describe_shortage(subject, stage_index, holder_count, get_required_holder_count(checkpoint).min(max_required_count))
}

fn describe_shortage(
    subject: String,
    stage_index: usize,
    holder_count: usize,
    required_count: usize,
) -> Option<String> {
    (holder_count < required_count).then(|| {
        format!(
            "{subject} of stage {stage_index} has {holder_count} of the {required_count} reachable vetted holders that it needs"
        )
    })
}

/// Returns one of `leavers` for each checkpoint that no other reachable member holds. An eviction would end the access
/// that it needs to upload the checkpoint.
pub(super) fn select_checkpoint_sources(
    ledger: &Ledger,
    stage_index: usize,
    leavers: &BTreeSet<MemberId>,
) -> BTreeSet<MemberId> {
    let lacks_source = |checkpoint: &&Checkpoint| {
        get_required_holder_count(checkpoint) > 0
            && count_checkpoint_holders(ledger, checkpoint, stage_index, |id| !leavers.contains(&id)) == 0
    };
    let checkpoints = ledger.checkpoints.retained.iter().filter(|_| !leavers.is_empty()).filter(lacks_source);
    let find_source =
        |checkpoint| ledger.get_checkpoint_holders(checkpoint, stage_index).find(|id| leavers.contains(id));
    checkpoints.filter_map(find_source).copied().collect()
}

/// Selects one of `leavers` for each dataset that only they can supply, because an evicted member supplies none. A selected
/// replica may exit, so one with a partial copy, or a second one, is selected only if the others keep a majority.
pub(super) fn select_dataset_sources(ledger: &Ledger, leavers: &BTreeSet<MemberId>) -> BTreeSet<MemberId> {
    if leavers.is_empty() {
        return BTreeSet::new();
    }
    let staying = ledger.get_voter_ids().filter(|id| !leavers.contains(id) && ledger.is_live(*id)).collect();
    let (vote_count, majority_size) = ledger.count_votes(&staying, &ledger.replicas[0]);
    let select_source = |digest| {
        let mut holders =
            leavers.iter().filter(|id| ledger.admission.is_active(**id) && ledger.may_hold_dataset(**id, digest));
        let source = holders.clone().find(|id| ledger.is_dataset_source(**id, digest));
        source.or(holders.next().filter(|_| vote_count >= majority_size)).copied()
    };
    let sourceless_digests = ledger.list_sourceless_datasets(|id| !leavers.contains(&id));
    let digests = ledger.list_usable_datasets().into_iter().filter(|digest| sourceless_digests.contains(digest));
    let (mut selected, mut replicas) = (BTreeSet::new(), &ledger.replicas[0] - leavers);
    for source in digests.filter_map(select_source) {
        if ledger.is_replica(source) && replicas.insert(source) && !selected.is_disjoint(&replicas) {
            let (vote_count, majority_size) = ledger.count_votes(&staying, &replicas);
            if vote_count < majority_size {
                replicas.remove(&source);
                continue;
            }
        }
        selected.insert(source);
    }
    selected
}

/// Whether `command` would complete a rollback although a running holder of the saved version has yet to write its
/// checkpoint. A full disk makes that holder unavailable, so only the reports distinguish it from an absent one.
pub(super) fn is_premature_rollback(ledger: &Ledger, membership: &Membership, now: Instant, command: &Command) -> bool {
    let awaits_holder = |stage_index: usize| {
        let Some(checkpoint) = ledger.find_unwritten_replaced_checkpoint(stage_index) else { return false };
        membership.get_reports(now).find(|(index, _)| *index == stage_index).is_none_or(|(_, received)| {
            received.report.members.iter().any(|member| {
                member.holds_saved_version
                    && ledger.is_active_quorum_member(member.member_id)
                    && !checkpoint.saved.stages[stage_index].holders.contains(&member.member_id)
            })
        })
    };
    matches!(command, Command::Checkpoint(CheckpointCommand::CompleteRollback { .. }))
        && (0..ledger.get_stage_count()).any(awaits_holder)
}
