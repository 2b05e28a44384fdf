//! Which checkpoints a version descends from, and with which batches its timeline continued after each.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Checkpoint, CheckpointKind, CheckpointState};
use crate::MAX_COUNTER;
use crate::amendments::DataPosition;
use crate::version::Position;

/// Locates the batch of the step after a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DataCursor {
    pub skipped_step_count: u64,
    pub data_position: Option<DataPosition>,
}

/// The checkpoints that were retained ancestors when a checkpoint was taken. Some may have expired since.
pub(crate) type Ancestors = BTreeMap<Position, DataCursor>;

impl DataCursor {
    pub(super) fn is_well_formed(&self) -> bool {
        self.skipped_step_count < MAX_COUNTER && self.data_position.iter().all(DataPosition::is_well_formed)
    }
}

impl Checkpoint {
    pub(super) fn get_data_cursor(&self) -> DataCursor {
        DataCursor { skipped_step_count: self.skipped_step_count, data_position: self.data_position.clone() }
    }

    fn set_data_cursor(&mut self, cursor: DataCursor) {
        (self.skipped_step_count, self.data_position) = (cursor.skipped_step_count, cursor.data_position);
    }
}

fn collect_ancestors<'a>(checkpoints: impl Iterator<Item = &'a Checkpoint>) -> Ancestors {
    checkpoints.map(|checkpoint| (checkpoint.saved.position, checkpoint.get_data_cursor())).collect()
}

impl CheckpointState {
    /// The checkpoints that the saved version descends from or equals, oldest first.
    pub(super) fn list_ancestors(&self) -> impl DoubleEndedIterator<Item = &Checkpoint> {
        self.retained.iter().filter(|checkpoint| !checkpoint.is_abandoned)
    }

    /// The target of the last rollback, or its newest retained ancestor once it has expired.
    pub(super) fn find_rollback_target(&self) -> Option<&Checkpoint> {
        self.list_ancestors().rfind(|checkpoint| checkpoint.saved.position.epoch < self.timeline_epoch)
    }

    pub(super) fn collect_saved_ancestors(&self) -> Ancestors {
        collect_ancestors(self.list_ancestors())
    }

    /// Makes `target` and its ancestors the present timeline, and abandons every other checkpoint.
    pub(super) fn select_timeline(&mut self, target: &Checkpoint) {
        for checkpoint in &mut self.retained {
            let cursor = target.ancestors.get(&checkpoint.saved.position);
            checkpoint.is_abandoned = cursor.is_none() && checkpoint.saved.position != target.saved.position;
            cursor.into_iter().for_each(|cursor| checkpoint.set_data_cursor(cursor.clone()));
        }
        self.sort_checkpoints();
    }

    fn sort_checkpoints(&mut self) {
        self.retained.sort_by_key(|checkpoint| (!checkpoint.is_abandoned, checkpoint.saved.position));
    }

    /// Makes the skipped batches part of the checkpoint of `saved_step`, so that a rollback to it continues after them.
    pub(super) fn record_skipped_batches(&mut self, saved_step: u64) {
        let cursor =
            DataCursor { skipped_step_count: self.skipped_step_count, data_position: self.data_position.clone() };
        for checkpoint in &mut self.retained {
            if !checkpoint.is_abandoned && checkpoint.saved.position.step == saved_step {
                checkpoint.unattributed_skip_count = 0;
                checkpoint.set_data_cursor(cursor.clone());
            }
        }
    }

    /// Makes the batches that the last rollback has skipped part of its target, as [`Self::record_skipped_batches`] does for
    /// later rollbacks. A `data_position` cannot be converted, because the schedule of the skipped steps is not recorded.
    /// Every other skip becomes an `unattributed_skip_count`.
    pub(crate) fn convert_last_skip(&mut self, periodic_count: usize) {
        let mut later_skip_count = self.skipped_step_count;
        for checkpoint in self.retained.iter_mut().rev().filter(|checkpoint| !checkpoint.is_abandoned) {
            checkpoint.unattributed_skip_count = later_skip_count.saturating_sub(checkpoint.skipped_step_count);
            later_skip_count = checkpoint.skipped_step_count;
        }
        let is_earlier = |checkpoint: &&Checkpoint| checkpoint.saved.position.epoch < self.timeline_epoch;
        let later_count = self.list_ancestors().filter(|checkpoint| !is_earlier(checkpoint)).count();
        // The target may have expired, which leaves no older periodic checkpoint either.
        let target = self.list_ancestors().rfind(is_earlier).filter(|target| {
            target.data_position.is_none() && (target.kind == CheckpointKind::Periodic || later_count < periodic_count)
        });
        let Some(position) = target.map(|target| target.saved.position) else { return };
        let cursor = DataCursor { skipped_step_count: self.skipped_step_count, data_position: None };
        for checkpoint in self.retained.iter_mut().filter(|checkpoint| !checkpoint.is_abandoned) {
            checkpoint.ancestors.entry(position).and_modify(|recorded| *recorded = cursor.clone());
            if checkpoint.saved.position == position {
                checkpoint.unattributed_skip_count = 0;
                checkpoint.set_data_cursor(cursor.clone());
            }
        }
    }

    /// Converts checkpoints from before 0.4.0. Their `is_abandoned` is reliable
    /// only if it is false, so the other relations are inferred from the positions.
    pub(super) fn infer_ancestors(&mut self) {
        // An epoch belongs to one timeline.
        let present_positions = Vec::from_iter(self.list_ancestors().map(|checkpoint| checkpoint.saved.position));
        for Checkpoint { saved, is_abandoned, .. } in &mut self.retained {
            let is_descendant = |other: &Position| other.epoch == saved.position.epoch && *other > saved.position;
            *is_abandoned &= !present_positions.iter().any(is_descendant);
        }
        self.sort_checkpoints();
        let mut newest_first = self.retained.clone();
        newest_first.sort_by_key(|checkpoint| std::cmp::Reverse(checkpoint.saved.position));
        for checkpoint in &mut self.retained {
            let (position, is_abandoned) = (checkpoint.saved.position, checkpoint.is_abandoned);
            let mut min_step = position.step;
            let is_ancestor = |other: &&Checkpoint| {
                // A newer checkpoint whose step is not higher shows a rollback that has abandoned `other`.
                let is_lower = other.saved.position.step < min_step;
                min_step = min_step.min(other.saved.position.step);
                if is_abandoned { is_lower } else { !other.is_abandoned }
            };
            let older = newest_first.iter().filter(|other| other.saved.position < position);
            checkpoint.ancestors = collect_ancestors(older.filter(is_ancestor));
        }
    }
}
