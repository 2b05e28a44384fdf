//! Which sequences of which datasets a step trains on.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::AmendmentRefusal;
use crate::checkpoints::Checkpoint;
use crate::version::Digest;
use crate::{Ledger, MAX_COUNTER};

/// A member of stage 0 holds the manifest of each dataset in memory.
pub(crate) const MAX_DATASET_COUNT: usize = 16;
/// Locating a batch takes time in proportion to its distance from the saved step.
const MAX_STEP_DISTANCE: u64 = 1024;
/// A rollback skips to no higher position of a dataset, so that training cannot reach `MAX_COUNTER` from there.
pub(crate) const MAX_SKIPPED_POSITION: u64 = MAX_COUNTER / 2;
/// Bounds the time of a rollback. Further skipped steps are divided among the datasets at once, with other rounding.
const MAX_EXACT_SKIP_COUNT: u64 = 1 << 16;
/// 2^64 over the golden ratio, whose multiples cover the unit interval most evenly.
const GOLDEN_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;

/// The digest of a dataset's manifest, and indices in that dataset's order of sequences.
pub type DatasetSequences = (Digest, Range<u64>);

/// The digests of the manifests of some datasets, each with its relative share of a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mixture(pub Vec<(Digest, u32)>);

/// How much data the steps up to a version have used.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DataPosition {
    /// By dataset, including the sequences that a rollback has skipped.
    sequence_counts: BTreeMap<Digest, u64>,
    token_count: u64,
}

impl Mixture {
    pub fn from_dataset(digest: Digest) -> Self {
        Self(vec![(digest, 1)])
    }

    pub fn list_digests(&self) -> impl Iterator<Item = Digest> + '_ {
        self.0.iter().map(|(digest, _)| *digest)
    }

    /// Returns each dataset's fraction of the tokens.
    pub fn list_fractions(&self) -> impl Iterator<Item = (Digest, f64)> + '_ {
        self.0.iter().map(|(digest, weight)| (*digest, f64::from(*weight) / self.sum_weights() as f64))
    }

    fn sum_weights(&self) -> u128 {
        self.0.iter().map(|(_, weight)| u128::from(*weight)).sum()
    }

    pub fn validate(&self) -> Result<(), AmendmentRefusal> {
        let dataset_count = self.0.len();
        let reason = if !(1..=MAX_DATASET_COUNT).contains(&dataset_count) {
            format!("the mixture has {dataset_count} datasets, but must have 1 to {MAX_DATASET_COUNT}")
        } else if BTreeSet::from_iter(self.list_digests()).len() < dataset_count {
            "the mixture names a dataset more than once".to_owned()
        } else if self.0.iter().any(|(_, weight)| *weight == 0) {
            "the weight of a dataset is 0, but must be positive".to_owned()
        } else {
            return Ok(());
        };
        Err(AmendmentRefusal::InvalidValue(reason))
    }

    /// Divides `sequence_count` for a validation: one sequence for each dataset, and the others by the weights.
    pub fn divide_validation(&self, sequence_count: usize) -> impl Iterator<Item = usize> + '_ {
        let other_count = sequence_count.saturating_sub(self.0.len()) as u64;
        self.divide_sequences(other_count, 0).map(|(_, count)| count as usize + 1)
    }

    /// Divides `sequence_count` by the weights. `step` varies the rounding, so that the mean of each part is exact.
    fn divide_sequences(&self, sequence_count: u64, step: u64) -> impl Iterator<Item = (Digest, u64)> + '_ {
        let total_weight = self.sum_weights();
        let offset = (u128::from(step.wrapping_mul(GOLDEN_FRACTION)) * total_weight) >> 64;
        self.0.iter().scan((0, 0), move |(cumulative_weight, start), (digest, weight)| {
            *cumulative_weight += u128::from(*weight);
            let end = ((u128::from(sequence_count) * *cumulative_weight + offset) / total_weight) as u64;
            Some((*digest, end - std::mem::replace(start, end)))
        })
    }
}

impl fmt::Display for Mixture {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_part =
            |(digest, fraction): (Digest, f64)| format!("dataset {} ({:.2}%)", hex::encode(digest.0), 100.0 * fraction);
        formatter.write_str(&Vec::from_iter(self.list_fractions().map(describe_part)).join(", "))
    }
}

impl DataPosition {
    pub fn is_well_formed(&self) -> bool {
        self.sequence_counts.values().chain([&self.token_count]).all(|count| *count < MAX_COUNTER)
    }

    fn add_sequences(&mut self, counts: impl Iterator<Item = (Digest, u64)>) {
        counts.for_each(|(digest, count)| *self.sequence_counts.entry(digest).or_default() += count);
    }
}

impl Ledger {
    /// The position after `step` in a run without scheduled changes.
    fn derive_data_position(&self, step: u64, skipped_step_count: u64) -> DataPosition {
        let config = self.get_config();
        let sequence_count = (step + skipped_step_count).saturating_mul(config.get_sequences_per_step() as u64);
        DataPosition {
            sequence_counts: self.get_mixture().divide_sequences(sequence_count, step).collect(),
            token_count: step * config.training.batch_tokens as u64,
        }
    }

    fn get_data_position(&self) -> DataPosition {
        let derive_position = || self.derive_data_position(self.get_saved_step(), self.checkpoints.skipped_step_count);
        self.checkpoints.data_position.clone().unwrap_or_else(derive_position)
    }

    /// The datasets on which the saved version has trained, including those that a proposal has since replaced.
    pub fn list_trained_datasets(&self) -> Vec<Digest> {
        self.get_data_position().sequence_counts.into_keys().collect()
    }

    /// Runs before a change is scheduled, after which a position no longer follows from its step.
    pub(super) fn record_data_positions(&mut self) {
        if self.checkpoints.data_position.is_some() {
            return;
        }
        self.checkpoints.data_position = Some(self.get_data_position());
        let mut retained = std::mem::take(&mut self.checkpoints.retained);
        for checkpoint in &mut retained {
            checkpoint.data_position =
                Some(self.derive_data_position(checkpoint.saved.position.step, checkpoint.skipped_step_count));
            for (position, cursor) in &mut checkpoint.ancestors {
                cursor.data_position = Some(self.derive_data_position(position.step, cursor.skipped_step_count));
            }
        }
        self.checkpoints.retained = retained;
    }

    /// Runs before the next step is saved.
    pub(crate) fn advance_data_position(&mut self) {
        self.skip_batches(1);
        if let Some(position) = &mut self.checkpoints.data_position {
            position.token_count += self.genesis.config.training.batch_tokens as u64;
        }
    }

    /// Moves a recorded position past `step_count` batches of the present size and mixture.
    pub(crate) fn skip_batches(&mut self, step_count: u64) {
        let (mixture, next_step) = (self.get_mixture(), self.get_saved_step() + 1);
        let sequence_count = step_count * self.get_config().get_sequences_per_step() as u64;
        if let Some(position) = &mut self.checkpoints.data_position {
            position.add_sequences(mixture.divide_sequences(sequence_count, next_step));
        }
    }

    /// Counts the sequences of the `step_count` batches after `step`, each with its scheduled size and mixture.
    fn count_scheduled_sequences(&self, step: u64, step_count: u64) -> BTreeMap<Digest, u64> {
        let mut totals = BTreeMap::<Digest, u64>::new();
        for (steps, config, mixture) in self.list_schedule_segments(step + 1..step + 1 + step_count) {
            let exact_end = (step + 1 + MAX_EXACT_SKIP_COUNT).clamp(steps.start, steps.end);
            let batches = (steps.start..exact_end).map(|step| (step, 1)).chain([(exact_end, steps.end - exact_end)]);
            for (first_step, batch_count) in batches.filter(|(_, batch_count)| *batch_count > 0) {
                let sequence_count = batch_count.saturating_mul(config.get_sequences_per_step() as u64);
                for (digest, count) in mixture.divide_sequences(sequence_count, first_step) {
                    let total = totals.entry(digest).or_default();
                    *total = total.saturating_add(count);
                }
            }
        }
        totals
    }

    /// Whether the `step_count` batches after `checkpoint` end within `MAX_SKIPPED_POSITION`.
    pub(crate) fn can_skip_batches(&self, checkpoint: &Checkpoint, step_count: u64) -> bool {
        let step = checkpoint.saved.position.step;
        let derive_position = || self.derive_data_position(step, checkpoint.skipped_step_count);
        let start = checkpoint.data_position.clone().unwrap_or_else(derive_position).sequence_counts;
        self.count_scheduled_sequences(step, step_count)
            .iter()
            .all(|(digest, count)| count.saturating_add(*start.get(digest).unwrap_or(&0)) <= MAX_SKIPPED_POSITION)
    }

    /// Moves a recorded position past the batches of the `step_count` steps after the saved one.
    pub(crate) fn skip_scheduled_batches(&mut self, step_count: u64) {
        let counts = self.count_scheduled_sequences(self.get_saved_step(), step_count);
        let Some(position) = &mut self.checkpoints.data_position else { return };
        for (digest, count) in counts {
            let total = position.sequence_counts.entry(digest).or_default();
            // The batch size may have risen since `can_skip_batches`.
            *total += count.min(MAX_SKIPPED_POSITION.saturating_sub(*total));
        }
    }

    /// The number of tokens on which the saved version was trained.
    pub fn count_saved_tokens(&self) -> u64 {
        self.get_data_position().token_count
    }

    /// Returns the sequences of `step`, or none if it is far from the saved step or has other settings.
    pub fn locate_batch(&self, step: u64) -> Vec<DatasetSequences> {
        if !self.has_settings_of(step) || step.abs_diff(self.get_saved_step()) > MAX_STEP_DISTANCE {
            return Vec::new();
        }
        let (config, mixture, next_step) = (self.get_config(), self.get_mixture(), self.get_saved_step() + 1);
        let divide_batch = |step| mixture.divide_sequences(config.get_sequences_per_step() as u64, step);
        let mut position = self.get_data_position();
        position.add_sequences((next_step..step).flat_map(divide_batch));
        for (digest, count) in (step..next_step).flat_map(divide_batch) {
            position.sequence_counts.entry(digest).and_modify(|total| *total = total.saturating_sub(count));
        }
        let locate_part = |(digest, count)| {
            let first_index = position.sequence_counts.get(&digest).copied().unwrap_or(0);
            (digest, first_index..first_index + count)
        };
        divide_batch(step).map(locate_part).collect()
    }

    /// Returns one microbatch's part of [`Self::locate_batch`].
    pub fn locate_microbatch(&self, step: u64, microbatch_index: u32) -> Vec<DatasetSequences> {
        let rows = self.get_config().get_microbatch_sequences(1, microbatch_index);
        let (mut first_row, mut parts) = (0, Vec::new());
        for (digest, sequences) in self.locate_batch(step) {
            let (first_index, count) = (sequences.start, sequences.end - sequences.start);
            let [start, end] = [rows.start, rows.end].map(|row| first_index + row.saturating_sub(first_row).min(count));
            parts.extend((start < end).then_some((digest, start..end)));
            first_row += count;
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_below_one_sequence_a_step_are_met_on_average() {
        let mixture = Mixture(vec![(Digest([0; 32]), 1), (Digest([1; 32]), 290), (Digest([2; 32]), 709)]);
        let mut totals = [0; 3];
        for step in 1..=1000 {
            let counts = Vec::from_iter(mixture.divide_sequences(8, step).map(|(_, count)| count));
            assert_eq!(counts.iter().sum::<u64>(), 8);
            totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
        }
        assert!(
            totals.iter().zip([8, 2320, 5672]).all(|(total, expected)| total.abs_diff(expected) <= 3),
            "{totals:?}"
        );
    }
}
