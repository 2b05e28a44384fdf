//! The saved versions before a chain's base, and the seeds that fold them forward, as far as stale weights need them.

use std::collections::{BTreeMap, VecDeque};

use shapeshift_model::Seed;
use shapeshift_model::compute::StateId;

use crate::version::{Position, Version};

#[derive(Default)]
pub(super) struct Ancestors {
    /// The parents of consecutive updates, oldest first. The last one is that of the base's step.
    parents: VecDeque<(Version, StateId)>,
    /// By the position that each fold produced.
    saved_folds: BTreeMap<Position, Vec<Seed>>,
    /// The agreed seeds of the oldest rotations in progress, without a gap, which the chain may not have reached.
    pub pending_folds: BTreeMap<Position, Vec<Seed>>,
}

impl Ancestors {
    pub fn record_update(&mut self, parent: Version, state: StateId) {
        self.parents.push_back((parent, state));
    }

    pub fn record_fold(&mut self, position: Position, seeds: Vec<Seed>) {
        self.saved_folds.insert(position, seeds);
    }

    /// Drops the versions of the steps before `oldest_step`, and the seeds that only they need.
    pub fn release_before(&mut self, oldest_step: u64) {
        self.parents.retain(|(version, _)| version.position.step >= oldest_step);
        let oldest = self.parents.front();
        self.saved_folds.retain(|position, _| oldest.is_some_and(|(version, _)| version.position < *position));
    }

    pub fn find_version(&self, step: u64) -> Option<&(Version, StateId)> {
        self.parents.iter().find(|(version, _)| version.position.step == step)
    }

    /// The seeds of each fold from `source` to `epoch`, or `None` while those of the last one are missing.
    pub fn list_folds(&self, source: Position, epoch: u64) -> Option<Vec<Vec<Seed>>> {
        let mut folds = BTreeMap::from_iter(self.saved_folds.iter().chain(&self.pending_folds));
        folds.retain(|position, _| (source.epoch + 1..=epoch).contains(&position.epoch));
        let last_epoch = folds.last_key_value().map_or(source.epoch, |(position, _)| position.epoch);
        (last_epoch == epoch).then(|| folds.into_values().cloned().collect())
    }
}
