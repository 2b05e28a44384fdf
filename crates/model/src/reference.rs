//! Training of a whole model in one process: the reference against which a cluster's loss is judged.

use std::collections::VecDeque;
use std::sync::Arc;

use rayon::prelude::*;
use serde::Deserialize;

use crate::compute::{CpuDevice, Device, JobError, StageConfig};
use crate::reference_reduction::reduce_sums;
use crate::{
    Buffer, CodecConfig, FoldKind, ModelConfig, ModelError, OptimizerConfig, Residual, RowCodec, Seed, StageInput,
    StageState, StaleMicrobatches, compute_stage_lag,
};

/// The approximate number of tokens in a microbatch.
const MICROBATCH_TOKEN_COUNT: usize = 512;
/// The approximate bound on the tapes of the microbatches that run at the same time.
const MAX_TAPE_BYTE_COUNT: usize = 4 << 30;

/// The gradient of each replica of one stage.
type Contributions<D> = Vec<<D as Device>::GradientSum>;

/// The numerical effects of a cluster, for convergence experiments. The default has none.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterEmulation {
    /// The quantization of every link.
    pub codec: CodecConfig,
    /// The number of separately quantized contributions to each stage's reduction.
    pub replica_count: usize,
    /// The tokens in one message, whose whitened rows share one basis. `None` selects a fast size.
    pub microbatch_tokens: Option<usize>,
    /// The number of steps between rotations; 0 disables them.
    pub rotation_step_count: u64,
    /// The number of leading stages that lag with two steps in flight; 0 makes all steps synchronous.
    pub stale_stage_count: usize,
    /// See [`StaleMicrobatches::new`].
    pub stale_microbatch_fraction: Option<f32>,
    /// See [`compute_stage_lag`].
    pub steps_in_flight: u64,
}

impl Default for ClusterEmulation {
    fn default() -> Self {
        Self {
            codec: CodecConfig::UNCOMPRESSED,
            replica_count: 1,
            microbatch_tokens: None,
            rotation_step_count: 0,
            stale_stage_count: 0,
            stale_microbatch_fraction: None,
            steps_in_flight: 2,
        }
    }
}

/// Trains all stages on the current rayon pool. Results do not depend on the number of threads.
pub struct ReferenceTrainer {
    stages: Vec<Arc<StageState>>,
    /// What the stale stages use instead of `stages` for the next step's stale microbatches.
    stale_stages: Vec<Arc<StageState>>,
    /// By stage, the earlier versions that stale weights need, newest first.
    ancestors: Vec<VecDeque<Arc<StageState>>>,
    optimizer: OptimizerConfig,
    emulation: ClusterEmulation,
    /// By stage, then by emulated replica.
    residuals: Vec<Vec<Residual>>,
    step: u64,
    total_steps: u64,
}

impl ReferenceTrainer {
    /// Starts from the weights and data seed that a cluster has with `--seed user_seed`.
    pub fn new(
        model: &ModelConfig,
        optimizer: &OptimizerConfig,
        user_seed: u64,
        total_steps: u64,
    ) -> Result<Self, ModelError> {
        model.validate()?;
        let stages = (0..model.stage_count)
            .into_par_iter()
            .map(|index| StageState::initialize(model, index, &Seed::derive_stage_seed(user_seed, index)));
        Self::from_stages(stages.map(Arc::new).collect(), optimizer, 0, total_steps)
    }

    /// Starts from the given pipeline, which has finished `step` steps.
    pub fn from_stages(
        stages: Vec<Arc<StageState>>,
        optimizer: &OptimizerConfig,
        step: u64,
        total_steps: u64,
    ) -> Result<Self, ModelError> {
        optimizer.validate()?;
        let stage_count = stages.first().map_or(1, |stage| stage.get_weights().get_config().stage_count);
        ModelError::check_length("stages", stages.len(), stage_count)?;
        Ok(Self {
            stages,
            stale_stages: Vec::new(),
            ancestors: vec![VecDeque::new(); stage_count],
            optimizer: optimizer.clone(),
            emulation: ClusterEmulation::default(),
            residuals: vec![Vec::new(); stage_count],
            step,
            total_steps,
        })
    }

    /// Applies `emulation` to all later steps.
    pub fn with_emulation(self, emulation: ClusterEmulation) -> Result<Self, ModelError> {
        emulation.codec.validate()?;
        ModelError::check_config(emulation.replica_count > 0, "emulation.replica_count", 0, "must be positive")?;
        Ok(Self { emulation, ..self })
    }

    /// Runs the next step's stale microbatches of the leading stages on `stale_stages`.
    pub fn with_stale_stages(self, stale_stages: Vec<Arc<StageState>>) -> Self {
        Self { stale_stages, ..self }
    }

    /// Returns the current pipeline, for [`crate::compute_mean_loss`] and [`crate::compute_log_probabilities`].
    pub fn get_stages(&self) -> &[Arc<StageState>] {
        &self.stages
    }

    /// Returns the seed with which a cluster orders its training sequences.
    pub fn get_data_seed(&self) -> [u8; 32] {
        self.get_stages()[0].get_data_seed()
    }

    /// Runs the next step on a batch of whole sequences, and returns its mean loss in nats per token.
    pub fn train_step(&mut self, inputs: &[u32], targets: &[u32]) -> Result<f64, JobError> {
        self.train_step_on(&CpuDevice, inputs, targets)
    }

    /// Like [`Self::train_step`], on `device`. After an error the trainer is unchanged.
    pub fn train_step_on<D: Device<State = Arc<StageState>>>(
        &mut self,
        device: &D,
        inputs: &[u32],
        targets: &[u32],
    ) -> Result<f64, JobError> {
        ModelError::check_config(!inputs.is_empty(), "batch_tokens", 0, "must be positive")?;
        ModelError::check_length("targets", targets.len(), inputs.len())?;
        let (loss, contributions) = self.compute_contributions(device, inputs, targets)?;
        let stages = (self.get_stages(), contributions, &self.residuals).into_par_iter();
        let stages = stages.map(|(stage, mut sums, residuals)| {
            let (weights, codec) = (stage.get_weights(), &self.emulation.codec);
            let value_count = weights.get_layout().get_trainable_value_count();
            let values: Vec<_> =
                sums.iter_mut().map(|sum| device.complete_values(sum, 0..value_count)).collect::<Result<_, _>>()?;
            let (gradient, residuals) = reduce_sums(stage, codec, &values, residuals)?;
            drop(sums);
            let learning_rate_scale = self.optimizer.get_learning_rate_scale(self.step + 1, self.total_steps);
            let (model, stage_index) = (weights.get_config(), weights.get_stage_index());
            let config = StageConfig {
                model,
                optimizer: &self.optimizer,
                codec,
                containment: &Default::default(),
                batch_tokens: inputs.len(),
                stage_index,
                is_stale: stage_index < self.emulation.stale_stage_count,
            };
            let update = device.start_update(config, stage, learning_rate_scale)?;
            Ok((device.finish_update(update, &gradient)?, residuals))
        });
        let (stages, residuals) = stages.collect::<Result<_, JobError>>()?;
        self.residuals = residuals;
        let parents = std::mem::replace(&mut self.stages, stages);
        for (stage_index, parent) in parents.into_iter().enumerate() {
            let lag = self.get_stage_lag(stage_index);
            self.ancestors[stage_index].push_front(parent);
            self.ancestors[stage_index].truncate(lag + usize::from(lag > 0 && self.optimizer.extrapolation_gain > 0.0));
        }
        self.step += 1;
        if self.step.is_multiple_of(self.emulation.rotation_step_count) {
            let seed = Seed::derive_stage_seed(self.step, usize::MAX);
            self.fold_residuals(&seed);
            let states = self.stages.par_iter_mut().chain(self.ancestors.par_iter_mut().flatten());
            states.for_each(|state| *state = rotate_stage(state, &seed, FoldKind::Boundary));
        }
        self.stale_stages = (0..self.stages.len()).into_par_iter().map(|index| self.create_pass_state(index)).collect();
        Ok(crate::LossSum::new(loss, targets).compute_mean(targets.len()))
    }

    fn get_stage_lag(&self, stage_index: usize) -> usize {
        compute_stage_lag(self.emulation.steps_in_flight, self.emulation.stale_stage_count, stage_index) as usize
    }

    /// Returns the weights of the next step's passes in stage `stage_index`.
    fn create_pass_state(&self, stage_index: usize) -> Arc<StageState> {
        let ancestors = &self.ancestors[stage_index];
        let lag = self.get_stage_lag(stage_index).min(ancestors.len());
        let Some(source) = lag.checked_sub(1).map(|index| &ancestors[index]) else {
            return self.stages[stage_index].clone();
        };
        let factor = self.optimizer.extrapolation_gain * lag as f32;
        ancestors
            .get(lag)
            .map_or_else(|| source.clone(), |previous| Arc::new(source.extrapolate_weights(previous, factor)))
    }

    /// Follows [`rotate_stages`] with the same `seed`.
    fn fold_residuals(&mut self, seed: &Seed) {
        for (stage, residuals) in self.stages.iter().zip(&mut self.residuals) {
            if stage.get_weights().get_bases().is_some() {
                continue;
            }
            let (incoming, outgoing) = derive_boundary_seeds(seed, stage);
            let transforms = stage.create_interior_transforms(&incoming, outgoing.as_ref(), FoldKind::Boundary);
            residuals.iter_mut().for_each(|residual| *residual = residual.fold(&transforms));
        }
    }

    /// Returns the weights with which each stage computes one microbatch of this step.
    fn select_weights(&self, microbatch_index: usize) -> Vec<&Arc<StageState>> {
        let ClusterEmulation { stale_microbatch_fraction, stale_stage_count, .. } = self.emulation;
        let stages = self.stages.iter().enumerate().map(|(stage_index, parent)| {
            let microbatches = StaleMicrobatches::new(stale_microbatch_fraction, stale_stage_count, stage_index);
            self.stale_stages
                .get(stage_index)
                .filter(|_| microbatches.contains(microbatch_index as u32))
                .unwrap_or(parent)
        });
        stages.collect()
    }

    /// Returns the summed loss and the contributions of each stage.
    fn compute_contributions<D: Device<State = Arc<StageState>>>(
        &self,
        device: &D,
        inputs: &[u32],
        targets: &[u32],
    ) -> Result<(f64, Vec<Contributions<D>>), JobError> {
        let stages = self.select_weights(0);
        let config = stages[0].get_weights().get_config();
        let replica_count = self.emulation.replica_count;
        let default_length = MICROBATCH_TOKEN_COUNT.min(inputs.len().div_ceil(replica_count));
        let microbatch_length =
            self.emulation.microbatch_tokens.unwrap_or(default_length).next_multiple_of(config.sequence_length);
        let microbatches = Vec::from_iter(inputs.chunks(microbatch_length).zip(targets.chunks(microbatch_length)));
        let tape_byte_count =
            4 * microbatch_length * config.get_block_count() * (10 * config.width + 4 * config.ffn_width);
        let wave_length = (MAX_TAPE_BYTE_COUNT / tape_byte_count).clamp(1, rayon::current_num_threads());

        let mut loss = 0.0;
        let create_sums = |state| (0..replica_count).map(|_| device.create_sum(state, 0)).collect();
        let mut sums: Vec<Contributions<D>> =
            stages.iter().copied().map(create_sums).collect::<Result<_, JobError>>()?;
        for (wave_index, wave) in microbatches.chunks(wave_length).enumerate() {
            let token_weight = 1.0 / inputs.len() as f32;
            let results = wave.par_iter().enumerate().map(|(offset, (inputs, targets))| {
                let stages = self.select_weights(wave_index * wave_length + offset);
                run_microbatch(device, &stages, &self.emulation.codec, inputs, targets, token_weight)
            });
            let mut stage_tapes: Vec<Vec<_>> = stages.iter().map(|_| Vec::new()).collect();
            for (microbatch_loss, tapes) in results.collect::<Result<Vec<_>, _>>()? {
                loss += microbatch_loss;
                stage_tapes.iter_mut().rev().zip(tapes).for_each(|(stage_tapes, tape)| stage_tapes.push(tape));
            }
            // Accumulating in microbatch order makes the sums independent of `wave_length`.
            (stage_tapes, &mut sums).into_par_iter().try_for_each(|(tapes, sums)| {
                for (microbatch_index, tape) in (wave_index * wave_length..).zip(tapes) {
                    device.add_microbatch(&mut sums[microbatch_index % replica_count], tape)?;
                }
                Ok::<_, JobError>(())
            })?;
        }
        Ok((loss, sums))
    }
}

/// Runs the forward and backward passes. Returns the summed loss and the tapes from the last stage to the first.
fn run_microbatch<D: Device<State = Arc<StageState>>>(
    device: &D,
    stages: &[&Arc<StageState>],
    codec: &CodecConfig,
    inputs: &[u32],
    targets: &[u32],
    token_weight: f32,
) -> Result<(f64, Vec<D::WeightTape>), JobError> {
    let (last_stage, earlier_stages) = stages.split_last().expect("a trainer has at least one stage");
    let model = last_stage.get_weights().get_config();
    let transmit_rows = |values: &[f32], codec: RowCodec| codec.decode(&codec.encode(values), inputs.len());
    let (mut activations, mut input) = (Buffer::allocate(0), StageInput::Tokens(inputs));
    let mut tapes = Vec::new();
    for stage in earlier_stages {
        let (output, tape) = device.run_forward(stage, input)?;
        tapes.push(tape);
        activations = transmit_rows(&output, RowCodec::for_activations(model, codec))?;
        input = StageInput::Activations(&activations);
    }
    let (loss, mut gradient, last_tape) = device.compute_loss(last_stage, input, targets, token_weight)?;
    drop(activations);
    let mut weight_tapes = vec![last_tape];
    for (stage, tape) in earlier_stages.iter().zip(tapes).rev() {
        let (input_gradient, weight_tape) =
            device.run_backward(stage, tape, &transmit_rows(&gradient, RowCodec::for_gradients(model, codec))?)?;
        gradient = input_gradient;
        weight_tapes.push(weight_tape);
    }
    Ok((loss, weight_tapes))
}

/// Returns the incoming and the outgoing seed of `stage`.
fn derive_boundary_seeds(seed: &Seed, stage: &StageState) -> (Seed, Option<Seed>) {
    let stage_index = stage.get_weights().get_stage_index();
    let [incoming, outgoing] = [stage_index, stage_index + 1].map(|index| seed.derive_child("boundary", index as u64));
    (incoming, (!stage.get_weights().is_last_stage()).then_some(outgoing))
}

/// Rotates every boundary of a whole pipeline with seeds derived from `seed`, for tests and experiments. A cluster
/// draws each boundary's seed independently.
pub fn rotate_stages(stages: &[Arc<StageState>], seed: &Seed, kind: FoldKind) -> Vec<Arc<StageState>> {
    stages.par_iter().map(|stage| rotate_stage(stage, seed, kind)).collect()
}

fn rotate_stage(stage: &StageState, seed: &Seed, kind: FoldKind) -> Arc<StageState> {
    let (incoming, outgoing) = derive_boundary_seeds(seed, stage);
    Arc::new(stage.fold(&incoming, outgoing.as_ref(), kind))
}
