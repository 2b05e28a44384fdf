//! When a checkpoint is complete, and when it is dropped.

use super::{Checkpoint, CheckpointKind, CheckpointState};
use crate::Ledger;
use crate::feature::Feature;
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
    /// Whether the periodic checkpoint at `position` takes disk space only until an earlier one expires: the node has
    /// `periodic_count` earlier ones, and no incomplete one.
    pub fn replaces_held_checkpoint(&self, position: Position, has_file: impl Fn(&Checkpoint) -> bool) -> bool {
        let state = &self.checkpoints;
        let periodic = state.retained.iter().filter(|checkpoint| checkpoint.kind == CheckpointKind::Periodic);
        let mut held = periodic.clone().filter(|checkpoint| has_file(checkpoint));
        let successor = periodic.clone().find(|checkpoint| checkpoint.saved.position == position);
        successor.is_some_and(|successor| {
            let earlier_count = held.clone().filter(|checkpoint| state.is_successor(successor, checkpoint)).count();
            earlier_count >= self.get_config().checkpoints.periodic_count && held.all(|other| other.is_complete)
        })
    }

    /// Drops a checkpoint only once enough later ones are complete.
    pub(super) fn expire_checkpoints(&mut self) {
        for index in 0..self.checkpoints.retained.len() {
            let checkpoint = &self.checkpoints.retained[index];
            let is_complete = checkpoint.is_complete || self.find_min_holder_count(checkpoint).0 >= 2;
            self.checkpoints.retained[index].is_complete = is_complete;
        }
        let state = &self.checkpoints;
        let positions_in_use = [
            state.rollback.as_ref().map(|rollback| rollback.position),
            state.get_served_checkpoint().map(|served| served.saved.position),
        ];
        let is_expired = |(index, checkpoint): &(usize, &Checkpoint)| {
            let is_later = |(other_index, other): &(usize, &Checkpoint)| {
                if self.is_active(Feature::SafetyRules) {
                    return state.is_successor(other, checkpoint);
                }
                other_index > index
                    && (checkpoint.kind == CheckpointKind::Periodic || other.saved.position > checkpoint.saved.position)
            };
            let later = state.retained.iter().enumerate().filter(is_later);
            let later = later.filter(|(_, other)| other.is_complete && other.kind == CheckpointKind::Periodic);
            checkpoint.kind != CheckpointKind::Pinned
                && later.count() >= self.get_config().checkpoints.periodic_count
                && !positions_in_use.contains(&Some(checkpoint.saved.position))
        };
        let expired_indices = Vec::from_iter(state.retained.iter().enumerate().filter(is_expired).map(|pair| pair.0));
        for index in expired_indices.into_iter().rev() {
            self.checkpoints.retained.remove(index);
        }
    }
}
