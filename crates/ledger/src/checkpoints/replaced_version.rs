//! The checkpoint of the saved version, without which a pending rollback could not be undone.

use super::{Checkpoint, CheckpointKind};
use crate::version::Position;
use crate::{Ledger, MemberId};

impl Ledger {
    fn find_replaced_checkpoint(&self) -> Option<&Checkpoint> {
        let last = self.checkpoints.list_ancestors().next_back();
        last.filter(|checkpoint| checkpoint.saved.position.step == self.get_saved_step())
    }

    /// Whether a replica of the stage follows the saved version. A second machine gets the vote after an eviction.
    pub(super) fn holds_saved_version(&self, stage_index: usize) -> bool {
        self.count_available_quorum_replicas(stage_index) > 0
            || self.get_available_replicas(stage_index).any(|member_id| self.is_quorum_member(member_id))
    }

    /// A stage that has just lost its last available replica needs only one prepared member, who may have failed since
    /// its report. So all of its members must report again.
    pub(crate) fn void_stale_preparations(&mut self, stage_index: usize) {
        if !self.holds_saved_version(stage_index)
            && let Some(rollback) = &mut self.checkpoints.rollback
        {
            let is_in_stage =
                |id: &MemberId| self.members.get(id).is_some_and(|member| member.stage_index == stage_index);
            rollback.prepared_members.retain(|id| !is_in_stage(id));
        }
    }

    /// Returns the checkpoint of the saved version while fewer than two members of the stage have written it.
    pub fn find_unwritten_replaced_checkpoint(&self, stage_index: usize) -> Option<&Checkpoint> {
        self.find_replaced_checkpoint()
            .filter(|checkpoint| self.count_quorum_members(self.get_checkpoint_holders(checkpoint, stage_index)) < 2)
    }

    /// Whether the stage holds the saved version, but fewer than two of its members have written that checkpoint.
    pub fn lacks_replaced_checkpoint(&self, stage_index: usize) -> bool {
        self.holds_saved_version(stage_index) && self.find_unwritten_replaced_checkpoint(stage_index).is_some()
    }

    /// Whether `position` is the target of the pending rollback, or the checkpoint that undoes it.
    pub fn is_rollback_checkpoint(&self, position: Position) -> bool {
        let rollback = self.checkpoints.rollback.as_ref();
        let is_replaced = position.step == self.get_saved_step()
            && self.find_replaced_checkpoint().is_none_or(|checkpoint| checkpoint.saved.position == position);
        rollback.is_some_and(|rollback| rollback.position == position || is_replaced)
    }

    /// Whether the pending rollback has yet to record that `member_id` lacks the replaced checkpoint at `position`.
    pub(super) fn awaits_replaced_loss_report(&self, position: Position, member_id: MemberId) -> bool {
        let Some(rollback) = &self.checkpoints.rollback else { return false };
        let stage_index = self.get_member_stage(member_id).filter(|_| self.is_replica(member_id));
        let unwritten = stage_index.and_then(|stage_index| self.find_unwritten_replaced_checkpoint(stage_index));
        self.get_saved_position() != Some(position)
            && unwritten.is_some_and(|checkpoint| checkpoint.saved.position == position)
            && !rollback.loss_reports.contains(&(position, member_id))
    }

    pub(super) fn record_lost_replaced_checkpoint(&mut self, position: Position, member_id: MemberId) {
        if self.awaits_replaced_loss_report(position, member_id)
            && let Some(rollback) = &mut self.checkpoints.rollback
        {
            rollback.loss_reports.retain(|(reported_position, _)| *reported_position == position);
            rollback.loss_reports.insert((position, member_id));
        }
    }

    /// A pending rollback may have relied on a pinned or periodic checkpoint that was dropped since. This runs directly after
    /// each drop, because a later command of the same entry can complete the rollback.
    pub(super) fn add_missing_replaced_checkpoint(&mut self) {
        if self.checkpoints.rollback.is_some() && self.find_replaced_checkpoint().is_none() {
            self.add_checkpoint(CheckpointKind::Superseded);
        }
    }

    /// Takes the checkpoint again once a fold has replaced its version, and some stage can no longer write or fetch it.
    pub(super) fn renew_replaced_checkpoint(&mut self) {
        let Some((rollback, checkpoint)) = self.checkpoints.rollback.as_ref().zip(self.find_replaced_checkpoint())
        else {
            return;
        };
        let has_lost_version = |member_id: MemberId| {
            self.members[&member_id].incarnation_index > self.checkpoints.last_checkpoint_index
                || rollback.loss_reports.contains(&(checkpoint.saved.position, member_id))
        };
        // An unavailable holder is worth waiting for only if some stage could not write a new checkpoint.
        let ignores_unavailable_holders =
            (0..self.get_stage_count()).all(|stage_index| self.holds_saved_version(stage_index));
        let is_source = |member_id: &MemberId| self.is_available(*member_id) || !ignores_unavailable_holders;
        let is_lost = |stage_index| {
            let mut writers = self.get_available_replicas(stage_index).filter(|id| self.is_quorum_member(*id));
            self.lacks_replaced_checkpoint(stage_index)
                && !self.get_checkpoint_holders(checkpoint, stage_index).any(is_source)
                && (checkpoint.is_complete || writers.all(has_lost_version))
        };
        if Some(checkpoint.saved.position) != self.get_saved_position() && (0..self.get_stage_count()).any(is_lost) {
            self.drop_unused_superseded_checkpoint(Some(rollback.position));
            self.add_checkpoint(CheckpointKind::Superseded);
        }
    }
}
