//! Executes a stage's jobs on the CPU, with the threads of the caller's Rayon pool.

use std::ops::Range;
use std::sync::Arc;

use super::{Device, Executor, JobError, StageConfig, WarmUpJob};
use crate::{
    Buffer, FoldKind, GradientAccumulator, GradientSum, InferenceRequest, KeyValueCache, PartialUpdate, Seed,
    StageInput, StageState, Tape, WeightTape,
};

/// The backend that every machine can run.
pub type CpuBackend = Executor<CpuDevice>;

/// Keeps every resource in host memory.
#[derive(Default)]
pub struct CpuDevice;

impl Device for CpuDevice {
    type State = Arc<StageState>;
    type Update = PartialUpdate;
    type Tape = Tape;
    type WeightTape = WeightTape;
    type GradientSum = GradientAccumulator;
    type Cache = KeyValueCache;

    fn create_state(&self, state: StageState) -> Self::State {
        Arc::new(state)
    }

    fn get_host_state(state: &Self::State) -> &Arc<StageState> {
        state
    }

    fn fold_state(
        &self,
        parent: &Self::State,
        incoming: &Seed,
        outgoing: Option<&Seed>,
    ) -> Result<Self::State, JobError> {
        Ok(Arc::new(parent.fold(incoming, outgoing, FoldKind::Boundary)))
    }

    fn start_update(
        &self,
        config: StageConfig,
        parent: &Self::State,
        learning_rate_scale: f32,
    ) -> Result<PartialUpdate, JobError> {
        Ok(PartialUpdate::new(parent, &config.get_stage_optimizer(), config.codec, learning_rate_scale)?)
    }

    fn apply_prefix(&self, update: &mut PartialUpdate, encoded_prefix: &[u8]) -> Result<(), JobError> {
        Ok(update.apply_prefix(encoded_prefix)?)
    }

    fn finish_update(&self, update: PartialUpdate, encoded_gradient: &[u8]) -> Result<Self::State, JobError> {
        Ok(Arc::new(update.finish(encoded_gradient)?))
    }

    /// Where the process retains the tapes' memory, this also touches that of the other microbatches.
    fn warm_up_passes(&self, state: &Self::State, job: &WarmUpJob) -> Result<(), JobError> {
        let (weights, &WarmUpJob { token_count, microbatch_count, tape_byte_limit, .. }) = (state.get_weights(), job);
        let (tokens, values) =
            (vec![0; token_count], vec![1.0; token_count * weights.get_config().get_activation_width()]);
        let input =
            if weights.get_stage_index() == 0 { StageInput::Tokens(&tokens) } else { StageInput::Activations(&values) };
        let mut copy_count = 0;
        let weight_tape = if weights.is_last_stage() {
            weights.compute_loss(input, &tokens, 1.0)?.2
        } else {
            let (_, tape) = weights.forward(input)?;
            if weights.retains_step_memory() {
                copy_count = microbatch_count.min(tape_byte_limit / tape.get_byte_count().max(1)).saturating_sub(1);
            }
            drop(vec![tape.clone(); copy_count]);
            weights.backward(tape, &values[..token_count * weights.get_config().get_boundary_width()])?.1
        };
        drop(vec![weight_tape.clone(); copy_count]);
        weights.accumulate_gradient(weight_tape, &mut GradientSum::new(weights));
        Ok(())
    }

    fn prepare_weights(&self, state: &Self::State) -> Result<(), JobError> {
        state.get_weights().pack_training_matrices();
        Ok(())
    }

    fn run_forward(&self, state: &Self::State, input: StageInput) -> Result<(Buffer, Tape), JobError> {
        Ok(state.get_weights().forward(input)?)
    }

    fn get_tape_byte_count(tape: &Tape) -> usize {
        tape.get_byte_count()
    }

    fn run_backward(
        &self,
        state: &Self::State,
        tape: Tape,
        output_gradient: &[f32],
    ) -> Result<(Buffer, WeightTape), JobError> {
        Ok(state.get_weights().backward(tape, output_gradient)?)
    }

    fn compute_loss(
        &self,
        state: &Self::State,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
    ) -> Result<(f64, Buffer, WeightTape), JobError> {
        Ok(state.get_weights().compute_loss(input, targets, token_weight)?)
    }

    fn create_sum(&self, state: &Self::State, max_deferred_byte_count: usize) -> Result<GradientAccumulator, JobError> {
        Ok(GradientAccumulator::new(state.clone(), max_deferred_byte_count))
    }

    fn add_microbatch(&self, sum: &mut GradientAccumulator, tape: WeightTape) -> Result<(), JobError> {
        sum.add_microbatch(tape);
        Ok(())
    }

    fn complete_values<'a>(
        &self,
        sum: &'a mut GradientAccumulator,
        value_indices: Range<usize>,
    ) -> Result<&'a GradientSum, JobError> {
        Ok(sum.complete_values(value_indices))
    }

    fn create_cache(&self, state: &Self::State) -> KeyValueCache {
        KeyValueCache::new(state.get_weights())
    }

    fn retain_prefix(&self, cache: &mut KeyValueCache, rows: &[u32], max_length: usize) -> Result<usize, JobError> {
        Ok(cache.retain_prefix(rows, max_length)?)
    }

    fn run_inference(&self, state: &Self::State, requests: &mut [InferenceRequest]) -> Result<Vec<Vec<f32>>, JobError> {
        Ok(state.get_weights().infer(requests)?)
    }
}
