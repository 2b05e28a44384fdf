//! Lets the single-process reference train on a GPU.

use std::sync::Arc;

use shapeshift_model::compute::{Device, JobError};
use shapeshift_model::{Buffer, GradientSum, PartialUpdate, ReferenceDevice, ReferenceTrainer, StageInput, StageState};

use crate::GpuDevice;
use crate::device::SplitSum;
use crate::placement::Placed;

impl GpuDevice {
    /// Runs the next step of `trainer`. It repeats the step while the GPU fails, which ends on the CPU at the latest.
    pub fn train_step(&self, trainer: &mut ReferenceTrainer, inputs: &[u32], targets: &[u32]) -> Result<f64, JobError> {
        loop {
            match trainer.train_step_on(self, inputs, targets) {
                Err(JobError::DeviceFailed(_)) => {}
                result => return result,
            }
        }
    }
}

impl ReferenceDevice for GpuDevice {
    type Error = JobError;
    type Tape = <Self as Device>::Tape;
    type WeightTape = <Self as Device>::WeightTape;
    type Sum = SplitSum<GradientSum>;

    fn forward(&self, state: &Arc<StageState>, input: StageInput) -> Result<(Buffer, Self::Tape), JobError> {
        self.run_forward(state, input)
    }

    fn backward(
        &self,
        state: &Arc<StageState>,
        tape: Self::Tape,
        gradient: &[f32],
    ) -> Result<(Buffer, Self::WeightTape), JobError> {
        self.run_backward(state, tape, gradient)
    }

    fn compute_loss(
        &self,
        state: &Arc<StageState>,
        input: StageInput,
        targets: &[u32],
        token_weight: f32,
    ) -> Result<(f64, Buffer, Self::WeightTape), JobError> {
        Device::compute_loss(self, state, input, targets, token_weight)
    }

    fn create_sum(&self, state: &Arc<StageState>) -> Self::Sum {
        SplitSum { state: state.clone(), host: GradientSum::new(state.get_weights()), device: Default::default() }
    }

    fn accumulate_gradient(
        &self,
        state: &Arc<StageState>,
        tape: Self::WeightTape,
        sum: &mut Self::Sum,
    ) -> Result<(), JobError> {
        match tape {
            Placed::Host(tape) => state.get_weights().accumulate_gradient(tape, &mut sum.host),
            Placed::Device(tape) => self.add_to_sum(state, &mut sum.device, tape)?,
        }
        Ok(())
    }

    fn read_sum(&self, mut sum: Self::Sum) -> Result<GradientSum, JobError> {
        self.move_sum(&sum.state, &mut sum.device, 0..usize::MAX, &mut sum.host).map(|()| sum.host)
    }

    fn finish_update(
        &self,
        parent: &StageState,
        mut update: PartialUpdate,
        encoded_gradient: &[u8],
    ) -> Result<StageState, JobError> {
        update.apply_prefix_with(encoded_gradient, |matrix_update| self.update_matrix(parent, matrix_update))?;
        Ok(update.finish(encoded_gradient)?)
    }
}
