//! The arithmetic of a [`crate::ReferenceTrainer`].

use std::sync::Arc;

use crate::{Buffer, GradientSum, ModelError, PartialUpdate, StageInput, StageState, Tape, WeightTape};

/// Runs the methods of [`crate::StageWeights`] that have the same names.
pub trait ReferenceDevice: Sync {
    type Error: From<ModelError> + Send;
    type Tape;
    type WeightTape: Send;
    type Sum: Send;

    fn forward(&self, state: &Arc<StageState>, input: StageInput) -> Result<(Buffer, Self::Tape), Self::Error>;

    fn backward(
        &self,
        state: &Arc<StageState>,
        tape: Self::Tape,
        output_gradient: &[f32],
    ) -> Result<(Buffer, Self::WeightTape), Self::Error>;

    fn compute_loss(
        &self,
        state: &Arc<StageState>,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
    ) -> Result<(f64, Buffer, Self::WeightTape), Self::Error>;

    /// Returns a zero gradient.
    fn create_sum(&self, state: &Arc<StageState>) -> Self::Sum;

    fn accumulate_gradient(
        &self,
        state: &Arc<StageState>,
        tape: Self::WeightTape,
        sum: &mut Self::Sum,
    ) -> Result<(), Self::Error>;

    /// Moves `sum` to host memory.
    fn read_sum(&self, sum: Self::Sum) -> Result<GradientSum, Self::Error>;

    /// See [`PartialUpdate::finish`].
    fn finish_update(
        &self,
        parent: &StageState,
        update: PartialUpdate,
        encoded_gradient: &[u8],
    ) -> Result<StageState, Self::Error>;
}

pub(crate) struct HostDevice;

impl ReferenceDevice for HostDevice {
    type Error = ModelError;
    type Tape = Tape;
    type WeightTape = WeightTape;
    type Sum = GradientSum;

    fn forward(&self, state: &Arc<StageState>, input: StageInput) -> Result<(Buffer, Tape), ModelError> {
        state.get_weights().forward(input)
    }

    fn backward(
        &self,
        state: &Arc<StageState>,
        tape: Tape,
        gradient: &[f32],
    ) -> Result<(Buffer, WeightTape), ModelError> {
        state.get_weights().backward(tape, gradient)
    }

    fn compute_loss(
        &self,
        state: &Arc<StageState>,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
    ) -> Result<(f64, Buffer, WeightTape), ModelError> {
        state.get_weights().compute_loss(input, targets, token_weight)
    }

    fn create_sum(&self, state: &Arc<StageState>) -> GradientSum {
        GradientSum::new(state.get_weights())
    }

    fn accumulate_gradient(
        &self,
        state: &Arc<StageState>,
        tape: WeightTape,
        sum: &mut GradientSum,
    ) -> Result<(), ModelError> {
        state.get_weights().accumulate_gradient(tape, sum);
        Ok(())
    }

    fn read_sum(&self, sum: GradientSum) -> Result<GradientSum, ModelError> {
        Ok(sum)
    }

    fn finish_update(
        &self,
        _: &StageState,
        update: PartialUpdate,
        encoded_gradient: &[u8],
    ) -> Result<StageState, ModelError> {
        update.finish(encoded_gradient)
    }
}
