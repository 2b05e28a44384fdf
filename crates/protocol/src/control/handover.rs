//! Keeps the access of the members whose copies a departure or a rollback still needs.

use std::collections::BTreeSet;
use std::time::Instant;

use super::membership::Membership;
use crate::held_copies::{count_checkpoint_holders, get_required_holder_count};
use crate::ledger::checkpoints::{Checkpoint, CheckpointCommand};
use crate::ledger::{Command, Ledger, MemberId};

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
