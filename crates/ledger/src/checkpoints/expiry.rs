//! When a checkpoint is complete, and when it is dropped.

use std::collections::BTreeSet;

use super::{Checkpoint, CheckpointKind, CheckpointState};
use crate::Ledger;
use crate::version::Position;

impl CheckpointState {
    /// Whether `successor` is later than `checkpoint`. An abandoned checkpoint replaces no ancestor of the saved
    /// version, and only the checkpoints after the last rollback replace the version that it has superseded.
    fn is_successor(&self, successor: &Checkpoint, checkpoint: &Checkpoint) -> bool {
        let (position, successor_position) = (checkpoint.saved.position, successor.saved.position);
        let is_replaced = checkpoint.kind == CheckpointKind::Superseded || self.replaced_position == Some(position);
        successor_position > position
            && (checkpoint.is_abandoned || !successor.is_abandoned)
            && (!is_replaced || successor_position.epoch >= self.timeline_epoch)
    }
}

impl Ledger {
    /// Whether the periodic checkpoint at `position` takes disk space only until it is complete: another one of the node then
    /// expires, and the node has no incomplete one.
    pub fn replaces_held_checkpoint(&self, position: Position, has_file: impl Fn(&Checkpoint) -> bool) -> bool {
        let state = &self.checkpoints;
        let is_incomplete = |checkpoint: &&Checkpoint| state.counts_as_periodic(checkpoint) && !checkpoint.is_complete;
        let Some(successor) = state.find_checkpoint(position).filter(|other| state.counts_as_periodic(other)) else {
            return false;
        };
        let is_replaced = |(index, checkpoint): (usize, &Checkpoint)| {
            checkpoint.kind != CheckpointKind::Pinned
                && has_file(checkpoint)
                && state.is_successor(successor, checkpoint)
                && !self.is_checkpoint_in_use(index)
                && self.list_successor_indices(index).count() + usize::from(!successor.is_complete)
                    >= self.count_required_successors(index)
        };
        !state.retained.iter().filter(is_incomplete).any(&has_file)
            && state.retained.iter().enumerate().any(is_replaced)
    }

    /// Call this before a rollback keeps the checkpoint at `target`. An incomplete one that would have replaced it may
    /// already have its disk space, so that one is dropped. If it is pinned, the next periodic one is dropped instead.
    pub(super) fn drop_replacements_of_target(&mut self, target: Position) {
        let (retained, current_index) = (&self.checkpoints.retained, self.find_current_checkpoint());
        let Some(target_index) = retained.iter().position(|other| other.saved.position == target) else { return };
        let is_droppable = |index: &usize| {
            retained[*index].kind == CheckpointKind::Periodic
                && Some(*index) != current_index
                && !self.is_checkpoint_in_use(*index)
        };
        // The saved version's own checkpoint takes the space of a superseded one.
        let replacements = (0..retained.len()).filter(|index| {
            Some(*index) != current_index
                && !retained[*index].is_complete
                && self.replaces_held_checkpoint(retained[*index].saved.position, |it| it.saved.position == target)
        });
        let dropped_indices = BTreeSet::from_iter(replacements.filter_map(|index| {
            std::iter::once(index).chain(self.list_successor_indices(target_index)).find(is_droppable)
        }));
        for index in dropped_indices.into_iter().rev() {
            self.checkpoints.retained.remove(index);
        }
    }

    /// Drops a checkpoint only once enough later ones are complete.
    pub(super) fn expire_checkpoints(&mut self) {
        for index in 0..self.checkpoints.retained.len() {
            let checkpoint = &self.checkpoints.retained[index];
            let is_complete = checkpoint.is_complete || self.find_min_holder_count(checkpoint).0 >= 2;
            self.checkpoints.retained[index].is_complete = is_complete;
        }
        while let Some(index) = self.find_holderless_successor() {
            self.checkpoints.retained.remove(index);
        }
        let indices = 0..self.checkpoints.retained.len();
        for index in Vec::from_iter(indices.rev().filter(|index| self.is_checkpoint_expired(*index))) {
            self.checkpoints.retained.remove(index);
        }
        self.settle_pins();
        self.checkpoints.settle_publications();
        self.add_missing_replaced_checkpoint();
    }

    /// Returns the indices of the complete periodic checkpoints that count toward the expiry of the one at `index`.
    fn list_successor_indices(&self, index: usize) -> impl Iterator<Item = usize> + Clone {
        let (state, checkpoint) = (&self.checkpoints, &self.checkpoints.retained[index]);
        let is_later = move |(_, other): &(usize, &Checkpoint)| state.is_successor(other, checkpoint);
        let later = state.retained.iter().enumerate().filter(is_later);
        later.filter(|(_, other)| other.is_complete && state.counts_as_periodic(other)).map(|(index, _)| index)
    }

    /// The checkpoints that remain whatever follows them: the best one, and the last healthy one if `periodic_count`
    /// leaves room for it and the newest.
    fn list_protected_positions(&self) -> BTreeSet<Position> {
        // Releases up to 0.4.0 protected none, so their nodes have deleted those files and kept the later ones.
        if self.has_raft_rules() {
            return BTreeSet::new();
        }
        let has_room = self.get_config().checkpoints.periodic_count >= 3;
        self.find_best_checkpoint()
            .into_iter()
            .chain(self.find_last_healthy_checkpoint().filter(|_| has_room))
            .collect()
    }

    /// The successors with which the checkpoint at `index` expires. Earlier protected checkpoints count toward
    /// `periodic_count`, so that they need no further disk space.
    fn count_required_successors(&self, index: usize) -> usize {
        let state = &self.checkpoints;
        let protected = self.list_protected_positions().into_iter().filter_map(|other| state.find_checkpoint(other));
        let earlier = protected.filter(|other| {
            other.kind == CheckpointKind::Periodic && state.is_successor(&state.retained[index], other)
        });
        self.get_config().checkpoints.periodic_count.saturating_sub(earlier.count()).max(1)
    }

    fn is_checkpoint_in_use(&self, index: usize) -> bool {
        let (state, position) = (&self.checkpoints, self.checkpoints.retained[index].saved.position);
        state.rollback.as_ref().is_some_and(|rollback| rollback.position == position)
            || state.get_served_checkpoint().is_some_and(|served| served.saved.position == position)
            || self.list_protected_positions().contains(&position)
    }

    fn is_checkpoint_expired(&self, index: usize) -> bool {
        self.checkpoints.retained[index].kind != CheckpointKind::Pinned
            && self.list_successor_indices(index).count() >= self.count_required_successors(index)
            && !self.is_checkpoint_in_use(index)
    }

    /// Returns the index of a checkpoint without a holder in some stage, if an earlier one with holders would expire only
    /// because of it. Dropping it instead keeps the number of checkpoints, and so the bound on disk space.
    fn find_holderless_successor(&self) -> Option<usize> {
        let retained = &self.checkpoints.retained;
        let has_holders = |index: &usize| {
            (0..self.get_stage_count())
                .all(|stage_index| self.get_checkpoint_holders(&retained[*index], stage_index).next().is_some())
        };
        (0..retained.len()).filter(|index| self.is_checkpoint_expired(*index) && has_holders(index)).find_map(|index| {
            let mut successors = self.list_successor_indices(index);
            let is_replaced = successors.clone().filter(has_holders).count() >= self.count_required_successors(index);
            successors
                .find(|successor| !is_replaced && !has_holders(successor) && !self.is_checkpoint_in_use(*successor))
        })
    }
}
