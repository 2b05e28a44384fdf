//! The saved versions before a chain's base, and the seeds that fold them forward, as far as stale weights need them.

use std::collections::{BTreeMap, VecDeque};

use shapeshift_model::Seed;
use shapeshift_model::compute::StateId;

use super::chain::Operation;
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
    /// Records that the base has moved from `parent` to `position`.
    pub fn record_operation(&mut self, parent: (Version, StateId), position: Position, operation: Option<&Operation>) {
        match operation {
            Some(Operation::Update { .. }) => self.parents.push_back(parent),
            Some(Operation::Fold { seeds }) => drop(self.saved_folds.insert(position, seeds.clone())),
            // Initial weights do not descend from those of an aborted attempt, which a slow job may have delivered.
            None => {}
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blob::Blob;
    use crate::version::Digest;

    #[test]
    fn aborted_initial_weights_are_no_source_of_stale_weights() {
        let [aborted, initial, updated] = [(0, 0), (0, 2), (1, 2)]
            .map(|(step, epoch)| Version { position: Position { step, epoch }, digest: Digest([0; 32]) });
        let gradient = Blob::new(updated, bytes::Bytes::new());
        let update = Operation::Update { learning_rate_scale: 1.0, gradient, setting_changes: Default::default() };
        let mut ancestors = Ancestors::default();
        ancestors.record_operation((aborted, StateId::default()), initial.position, None);
        ancestors.record_operation((initial, StateId::default()), updated.position, Some(&update));
        assert_eq!(ancestors.find_version(0).map(|(version, _)| *version), Some(initial));
    }
}
