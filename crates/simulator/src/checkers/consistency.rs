//! P2, judged by its outcome: each saved version is what one process would compute from the previous one.
//!
//! A tensor from another epoch, a lost or repeated microbatch, or a boundary that only one side folded changes the
//! result by far more than rounding does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shapeshift_model::{
    ClusterEmulation, CodecConfig, ReferenceTrainer, RowCoding, Seed, StageState, compute_log_probabilities,
};
use shapeshift_protocol::ledger::{Genesis, Ledger, StaleSource};
use shapeshift_protocol::version::{Position, Version, VersionRecord};

use super::Promise;
use super::gradients::compute_gradient_error;
use crate::world::World;

/// The largest distance from the exact update, relative to that update's length.
const UPDATE_TOLERANCE: f64 = 0.02;
/// The same with the default codecs. The optimizer amplifies the rounding of a tiny model's weak directions, so this
/// shows only that the update has the right direction (`journal/vetted-quorums.md`).
const QUANTIZED_UPDATE_TOLERANCE: f64 = 0.8;
/// The largest relative distance from the exact gradient, with any codec (`journal/simulator.md`).
const GRADIENT_TOLERANCE: f64 = 0.05;
/// The probe tolerance across epochs.
pub(super) const PROBE_TOLERANCE: f32 = 1e-3;

/// What a ledger prescribes for the step after its saved one.
#[derive(Clone)]
pub(crate) struct StepSchedule {
    total_steps: u64,
    genesis: Arc<Genesis>,
    first_sequence_index: u64,
    learning_rate_factor: f32,
    /// By stage.
    stale_sources: Vec<Option<StaleSource>>,
}

impl StepSchedule {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            total_steps: ledger.total_steps,
            learning_rate_factor: ledger.get_learning_rate_factor(ledger.get_saved_step() + 1),
            genesis: ledger.genesis.clone(),
            first_sequence_index: ledger.locate_microbatch(ledger.get_saved_step() + 1, 0)[0].1.start,
            stale_sources: (0..ledger.get_stage_count())
                .map(|index| ledger.get_stale_source(index, ledger.get_saved_step() + 1))
                .collect(),
        }
    }
}

#[derive(Default)]
pub(super) struct FoldSeeds {
    /// By epoch and boundary.
    pub commitments: BTreeMap<(u64, usize), [u8; 32]>,
    /// Every seed that was sent, by its commitment.
    pub seeds: BTreeMap<[u8; 32], Seed>,
}

impl FoldSeeds {
    fn find_seed(&self, epoch: u64, boundary_index: usize) -> Option<&Seed> {
        self.seeds.get(self.commitments.get(&(epoch, boundary_index))?)
    }
}

#[derive(Default)]
pub(super) struct ComputedVersions {
    /// By parent and attempt.
    successors: BTreeMap<(Option<Version>, u64), Version>,
    /// The attempts in which replicas have finished a step under different revisions.
    diverged_attempts: BTreeSet<u64>,
    /// By position and attempt.
    checksums: BTreeMap<(Position, u64), u32>,
}

impl ComputedVersions {
    /// Returns false if the checksum of `record` would abort an attempt in which no version was replaced.
    pub fn add_record(&mut self, record: &VersionRecord) -> bool {
        if *self.successors.entry((record.parent, record.attempt)).or_insert(record.version) != record.version {
            self.diverged_attempts.insert(record.attempt);
        }
        let expected = self.checksums.entry((record.version.position, record.attempt));
        record.checksum.is_none_or(|checksum| checksum == *expected.or_insert(checksum))
            || self.diverged_attempts.contains(&record.attempt)
    }
}

fn compute_distance(first: &StageState, second: &StageState) -> f64 {
    let pairs = first.get_weights().as_slice().iter().zip(second.get_weights().as_slice());
    pairs.map(|(first, second)| f64::from(first - second).powi(2)).sum::<f64>().sqrt()
}

pub(super) fn compute_max_difference(first: &[f32], second: &[f32]) -> f32 {
    first.iter().zip(second).map(|(first, second)| (first - second).abs()).fold(0.0, f32::max)
}

impl World {
    pub(super) fn check_consistency(&mut self, position: Position, schedule: StepSchedule, stages: &[Arc<StageState>]) {
        let Some((parent_position, parents)) = self.checkers.saved_models.last_key_value() else { return };
        let result = if (position.step, position.epoch) == (parent_position.step + 1, parent_position.epoch) {
            self.statistics.saved_step_count += 1;
            let follows_fold =
                self.checkers.saved_models.keys().nth_back(1).is_some_and(|old| old.epoch < position.epoch);
            self.statistics.overlapped_rotation_count += u64::from(follows_fold && schedule.stale_sources[0].is_some());
            self.check_update(position, schedule, parents, stages)
        } else if position.step == parent_position.step && position.epoch > parent_position.epoch {
            self.statistics.rotation_count += 1;
            self.check_fold(parents, stages)
        } else {
            Err(format!("it does not follow {parent_position:?}"))
        };
        if let Err(reason) = result {
            self.report_violation(Promise::Consistency, format!("{position:?} is wrong: {reason}"));
        }
    }

    /// Returns the weights on which the stale stage `stage_index` must have run a step of `epoch`.
    fn get_stale_state(&self, source: StaleSource, epoch: u64, stage_index: usize) -> Result<Arc<StageState>, String> {
        let state = self.fold_saved_state(source.step, epoch, stage_index)?;
        let Some(factor) = source.extrapolation_factor else { return Ok(state) };
        let previous = self.fold_saved_state(source.step - 1, epoch, stage_index)?;
        Ok(Arc::new(state.extrapolate_weights(&previous, factor)))
    }

    /// Returns the last saved version of `step`, after all later folds up to `epoch`.
    fn fold_saved_state(&self, step: u64, epoch: u64, stage_index: usize) -> Result<Arc<StageState>, String> {
        let models = &self.checkers.saved_models;
        let (source, stages) =
            models.iter().rfind(|(position, _)| position.step <= step).ok_or("a stale source was never saved")?;
        let mut epochs = BTreeSet::from_iter(models.range(source..).map(|(position, _)| position.epoch));
        epochs.retain(|later_epoch| (source.epoch + 1..=epoch).contains(later_epoch));
        let kind = shapeshift_model::FoldKind::Boundary;
        epochs.into_iter().try_fold(stages[stage_index].clone(), |state, epoch| {
            let [incoming, outgoing] =
                [stage_index, stage_index + 1].map(|index| self.checkers.fold_seeds.find_seed(epoch, index));
            Ok(Arc::new(state.fold(incoming.ok_or("an agreed seed was never sent")?, outgoing, kind)))
        })
    }

    fn check_update(
        &self,
        position @ Position { step, .. }: Position,
        StepSchedule { total_steps, genesis, first_sequence_index, learning_rate_factor, stale_sources }: StepSchedule,
        parents: &[Arc<StageState>],
        stages: &[Arc<StageState>],
    ) -> Result<(), String> {
        let config = &genesis.config;
        let set_length = |state: &Arc<StageState>| Arc::new(state.with_sequence_length(config.model.sequence_length));
        let step_size = config.get_sequences_per_step() as u64;
        let (data_seed, sequences) =
            (parents[0].get_data_seed(), first_sequence_index..first_sequence_index + step_size);
        let batch = self.scenario.dataset.read_training_sequences(&data_seed, sequences, config.model.sequence_length);
        let batch = batch.map_err(|error| error.to_string())?;
        let stale_stages = stale_sources.iter().enumerate().map(|(index, source)| {
            source.map_or_else(
                || Ok(set_length(&parents[index])),
                |source| self.get_stale_state(source, position.epoch, index).map(|state| set_length(&state)),
            )
        });
        // Rows are rounded alike on every route, so the reference does the same. Reductions depend on the plan.
        let CodecConfig { activation_bits, gradient_bits, row_coding, .. } = config.codec;
        let codec = CodecConfig { activation_bits, gradient_bits, row_coding, ..CodecConfig::UNCOMPRESSED };
        let replica_count = if row_coding == RowCoding::Whitened { config.get_sequences_per_step() } else { 1 };
        let emulation = ClusterEmulation {
            codec,
            replica_count,
            microbatch_tokens: Some(config.get_microbatch_tokens()),
            stale_stage_count: config.get_stale_stage_count(),
            stale_microbatch_fraction: config.training.stale_microbatch_fraction,
            ..Default::default()
        };
        let mut optimizer = config.optimizer.clone();
        optimizer.muon_learning_rate *= learning_rate_factor;
        optimizer.boundary_learning_rate *= learning_rate_factor;
        optimizer.embedding_learning_rate *= learning_rate_factor;
        optimizer.head_learning_rate *= learning_rate_factor;
        let mut reference =
            ReferenceTrainer::from_stages(parents.iter().map(set_length).collect(), &optimizer, step - 1, total_steps)
                .and_then(|reference| reference.with_emulation(emulation))
                .map_err(|error| error.to_string())?
                .with_stale_stages(stale_stages.collect::<Result<_, _>>()?);
        reference.train_step(&batch.inputs, &batch.targets).map_err(|error| error.to_string())?;
        let tolerance =
            if config.codec == CodecConfig::UNCOMPRESSED { UPDATE_TOLERANCE } else { QUANTIZED_UPDATE_TOLERANCE };
        for (stage_index, expected) in reference.get_stages().iter().enumerate() {
            let (parent, mut actual) = (&parents[stage_index], stages[stage_index].clone());
            if self.scenario.has_coarse_reduction() {
                let sums = self.checkers.unrounded_sums.lock().unwrap();
                actual = Arc::new(sums.repeat_update(config.get_stage_config(stage_index), parent, &actual)?);
            }
            let error = compute_gradient_error(&config.optimizer, [parent, expected, &actual]);
            self.trace(0, format_args!("the gradient of step {step} at stage {stage_index} has error {error:.4}"));
            if error.is_nan() || error > GRADIENT_TOLERANCE {
                return Err(format!("the gradient of stage {stage_index} has a relative error of {error}"));
            }
            let error = compute_distance(expected, &actual);
            let update_length = compute_distance(expected, parent);
            if error.is_nan() || error > tolerance * update_length {
                return Err(format!("stage {stage_index} is {error} from the exact update, of length {update_length}"));
            }
        }
        Ok(())
    }

    fn check_fold(&self, parents: &[Arc<StageState>], stages: &[Arc<StageState>]) -> Result<(), String> {
        let sequence_length = self.scenario.genesis.config.model.sequence_length;
        let probe =
            self.scenario.dataset.read_validation_sequences(2, sequence_length).map_err(|error| error.to_string())?;
        let evaluate = |stages| {
            compute_log_probabilities(stages, &probe.inputs, &probe.targets).map_err(|error| error.to_string())
        };
        let difference = compute_max_difference(&evaluate(parents)?, &evaluate(stages)?);
        if difference > PROBE_TOLERANCE {
            return Err(format!("the fold moved a probe output by {difference}"));
        }
        let [parents, stages] = [parents, stages].map(|states| states.iter().cloned().map(StageState::merge_bases));
        match parents.zip(stages).position(|(parent, stage)| compute_distance(&parent, &stage) < 1.0) {
            Some(stage_index) => Err(format!("the fold did not rotate stage {stage_index}")),
            None => Ok(()),
        }
    }
}
