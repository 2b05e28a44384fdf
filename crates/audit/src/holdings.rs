//! The union of what a coalition's nodes have recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shapeshift_model::{ModelConfig, ModelError, Seed, StageState, StageWeights, decode_rows};
use shapeshift_node::Record;
use shapeshift_protocol::Message;
use shapeshift_protocol::message::{OutputKind, SeedMessage, ServingMessage};

use crate::matrix::{Matrix, convert_to_matrix, create_stage};

/// The epoch of the version that a copy uses, for each held stage index.
pub type Selection = BTreeMap<usize, u64>;
/// The activations of prompts at one boundary in one epoch, by stream capacity and row count. The audit's prompts
/// differ in length, so the capacity identifies a prompt.
pub(crate) type PromptActivations = BTreeMap<(u32, u32), Matrix>;

/// Everything that a coalition has recorded of a frozen model. Boundary `b` is the input of stage `b`.
pub struct Holdings {
    pub(crate) config: ModelConfig,
    /// By stage index and epoch.
    pub(crate) versions: BTreeMap<usize, BTreeMap<u64, Arc<StageState>>>,
    /// By commitment.
    pub(crate) seeds: BTreeMap<[u8; 32], Seed>,
    /// The parent epoch and the commitment of each fold, by boundary index and epoch.
    pub(crate) folds: BTreeMap<(usize, u64), (u64, [u8; 32])>,
    /// By boundary index and epoch.
    pub(crate) prompts: BTreeMap<(usize, u64), PromptActivations>,
}

impl Holdings {
    /// Returns the holdings of a coalition without nodes.
    pub fn new(config: &ModelConfig) -> Self {
        let (versions, seeds, folds, prompts) = Default::default();
        Self { config: config.clone(), versions, seeds, folds, prompts }
    }

    /// Adds the recording of a node of `stage_index`.
    pub fn add_recording(&mut self, stage_index: usize, records: Vec<Record>) -> Result<(), ModelError> {
        for record in records {
            match record {
                Record::Weights { position, values } => {
                    let stage = create_stage(StageWeights::new(&self.config, stage_index, values)?);
                    self.versions.entry(stage_index).or_default().insert(position.epoch, stage);
                }
                Record::Fold(record) => {
                    let Some(parent) = record.parent else { continue };
                    for (boundary_index, commitment) in (stage_index..).zip(record.seed_commitments) {
                        // A replica that has missed a rotation tries the next fold on an older parent, and discards it.
                        let fold = self.folds.entry((boundary_index, record.version.position.epoch)).or_default();
                        *fold = (parent.position.epoch, commitment.0).max(*fold);
                    }
                }
                Record::Message { is_sent, message } => {
                    self.add_message(stage_index + usize::from(is_sent), message)?
                }
            }
        }
        Ok(())
    }

    fn add_message(&mut self, boundary_index: usize, message: Message) -> Result<(), ModelError> {
        match message {
            Message::Seed(SeedMessage::Seed { seed, .. }) => drop(self.seeds.insert(seed.get_commitment(), seed)),
            Message::Serving(ServingMessage::Batch(batch)) if boundary_index > 0 => {
                let width = self.config.get_activation_width();
                for chunk in batch.chunks.iter().filter(|it| it.index == 0 && it.output != OutputKind::Scores) {
                    let row_count = chunk.token_count as usize;
                    let values =
                        decode_rows(&chunk.payload, row_count + chunk.draft_parents.len(), width, u32::BITS as u8)?;
                    let rows = convert_to_matrix(
                        &self.config.remove_token_column(&values[..row_count * width]),
                        self.config.get_boundary_width(),
                    );
                    let prompts = self.prompts.entry((boundary_index, batch.position.epoch)).or_default();
                    prompts.insert((chunk.capacity, chunk.token_count), rows);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the indices of the stages of which the coalition has a version.
    pub fn list_stages(&self) -> BTreeSet<usize> {
        self.versions.keys().copied().collect()
    }

    fn count_stages_by_epoch(&self) -> BTreeMap<u64, usize> {
        let mut counts = BTreeMap::new();
        self.versions.values().flat_map(BTreeMap::keys).for_each(|epoch| *counts.entry(*epoch).or_default() += 1);
        counts
    }

    /// Returns the largest number of stages that the coalition has from one epoch.
    pub fn count_epoch_stages(&self) -> usize {
        self.count_stages_by_epoch().into_values().max().unwrap_or(0)
    }

    /// Selects for each stage the epoch that the most other stages share.
    pub fn select_common_epochs(&self) -> Selection {
        let counts = self.count_stages_by_epoch();
        let select_epoch = |versions: &BTreeMap<u64, _>| versions.keys().copied().max_by_key(|epoch| counts[epoch]);
        self.versions.iter().filter_map(|(index, versions)| Some((*index, select_epoch(versions)?))).collect()
    }

    /// Selects a different epoch for each stage, preferring epochs with many recorded prompts. This is a control.
    pub fn select_distinct_epochs(&self) -> Selection {
        let mut prompt_counts = BTreeMap::<u64, usize>::new();
        self.prompts
            .iter()
            .for_each(|((_, epoch), prompts)| *prompt_counts.entry(*epoch).or_default() += prompts.len());
        let mut selection = Selection::new();
        for (stage_index, versions) in &self.versions {
            let unused = versions.keys().copied().filter(|epoch| selection.values().all(|used| used != epoch));
            let epoch = unused.max_by_key(|epoch| prompt_counts.get(epoch));
            selection.extend(epoch.map(|epoch| (*stage_index, epoch)));
        }
        selection
    }
}
