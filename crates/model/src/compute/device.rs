//! The arithmetic that a CPU or a GPU supplies to an [`super::Executor`].

use std::ops::Range;
use std::sync::Arc;

use super::{JobError, StageConfig, WarmUpJob};
use crate::{Buffer, GradientSum, InferenceRequest, Seed, StageInput, StageState};

/// The associated types may live in device memory. Only boundary tensors, logits and gradient sums are returned.
///
/// Any method may return [`JobError::DeviceFailed`] or [`JobError::DeviceLost`], after which its mutable arguments are
/// discarded. The executor then computes an update or a fold on the host, so a device that cannot reproduce the host's
/// bits fails those calls.
pub trait Device: Send + Sync {
    /// A [`StageState`] in host memory, with any copies on the device. It must restore them after a device loss.
    type State: Clone + Send + Sync + 'static;
    type Update: Send + 'static;
    type Tape: Send + 'static;
    type WeightTape: Send + 'static;
    type GradientSum: Send + 'static;
    type Cache: Send + 'static;

    /// Wraps `state`. Copies to the device wait until a method that can fail needs them.
    fn create_state(&self, state: StageState) -> Self::State;

    fn get_host_state(state: &Self::State) -> &Arc<StageState>;

    /// See [`StageState::fold`].
    fn fold_state(
        &self,
        parent: &Self::State,
        incoming: &Seed,
        outgoing: Option<&Seed>,
    ) -> Result<Self::State, JobError>;

    /// See [`crate::PartialUpdate::new`].
    fn start_update(
        &self,
        config: StageConfig,
        parent: &Self::State,
        learning_rate_scale: f32,
    ) -> Result<Self::Update, JobError>;

    /// See [`crate::PartialUpdate::apply_prefix`].
    fn apply_prefix(&self, update: &mut Self::Update, encoded_prefix: &[u8]) -> Result<(), JobError>;

    /// See [`crate::PartialUpdate::finish`].
    fn finish_update(&self, update: Self::Update, encoded_gradient: &[u8]) -> Result<Self::State, JobError>;

    /// Pays the one-time costs of the passes.
    fn warm_up_passes(&self, state: &Self::State, job: &WarmUpJob) -> Result<(), JobError>;

    /// Converts the weights to the form that the passes read.
    fn prepare_weights(&self, state: &Self::State) -> Result<(), JobError>;

    /// See [`crate::StageWeights::forward`].
    fn run_forward(&self, state: &Self::State, input: StageInput) -> Result<(Buffer, Self::Tape), JobError>;

    fn get_tape_byte_count(tape: &Self::Tape) -> usize;

    /// Returns whether `tape` holds activations. Otherwise it holds only its input, of which the caller has a smaller copy.
    fn is_tape_recorded(_tape: &Self::Tape) -> bool {
        true
    }

    /// Returns a tape of `input` for a backward pass that follows at once. It may leave the forward pass to that.
    fn recreate_tape(&self, state: &Self::State, input: StageInput) -> Result<Self::Tape, JobError> {
        Ok(self.run_forward(state, input)?.1)
    }

    /// See [`crate::StageWeights::backward`].
    fn run_backward(
        &self,
        state: &Self::State,
        tape: Self::Tape,
        output_gradient: &[f32],
    ) -> Result<(Buffer, Self::WeightTape), JobError>;

    /// See [`crate::StageWeights::compute_loss`].
    fn compute_loss(
        &self,
        state: &Self::State,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
    ) -> Result<(f64, Buffer, Self::WeightTape), JobError>;

    /// See [`crate::GradientAccumulator::new`].
    fn create_sum(&self, state: &Self::State, max_deferred_byte_count: usize) -> Result<Self::GradientSum, JobError>;

    fn add_microbatch(&self, sum: &mut Self::GradientSum, tape: Self::WeightTape) -> Result<(), JobError>;

    /// May drop the products of `tape` for the matrices outside `value_indices`, so that adding it takes less time.
    fn restrict_weight_tape(&self, _state: &Self::State, _tape: &mut Self::WeightTape, _value_indices: Range<usize>) {}

    /// Returns the values of `sum` at `value_indices` in host memory. Other values may be incomplete or absent.
    fn complete_values<'a>(
        &self,
        sum: &'a mut Self::GradientSum,
        value_indices: Range<usize>,
    ) -> Result<&'a GradientSum, JobError>;

    /// Returns a cache without positions.
    fn create_cache(&self, state: &Self::State) -> Self::Cache;

    /// See [`crate::KeyValueCache::retain_prefix`].
    fn retain_prefix(&self, cache: &mut Self::Cache, rows: &[u32], max_length: usize) -> Result<usize, JobError>;

    /// See [`crate::StageWeights::infer`].
    fn run_inference(
        &self,
        state: &Self::State,
        requests: &mut [InferenceRequest<Self::Cache>],
    ) -> Result<Vec<Vec<f32>>, JobError>;
}
